package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RequestArrival.Terms;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.sim.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes without tickets that wait on a server, with nobody hanging up. */
class ArrivalOrderTest {
    private static final Sensor DOCK = Sensor.of("dock", TestCluster.KIND, "north", 51.5, -0.12);

    private final TestCluster cluster = new TestCluster(1, 5);
    private final Machine slow = cluster.machine("s4");

    @ParameterizedTest
    @ValueSource(ints = {-3_600, -5, 0, 5, 3_600})
    void shouldOrderWritesWhateverTheServersClocksSay(int secondsAhead) {
        slow.crash();
        slow.clock().jump(Duration.ofSeconds(secondsAhead));
        cluster.start("s4");
        cluster.settle();

        slow.pause();
        CompletableFuture<?> earlier = cluster.node("s4").registry().delete(DOCK.id());
        cluster.runSeconds(1);
        cluster.await(cluster.registry().put(DOCK));
        slow.resume();
        assertThat(cluster.refusal(earlier)).hasMessageContaining("arrived later");

        slow.pause();
        cluster.await(cluster.registry().put(DOCK));
        CompletableFuture<Boolean> later = cluster.node("s4").registry().delete(DOCK.id());
        cluster.runSeconds(2);
        slow.resume();
        assertThat(cluster.await(later)).isTrue();
    }

    /** Three writes arrive 30 ms apart, and are carried out last first. Only the first and the last are not simultaneous. */
    @ParameterizedTest
    @CsvSource({"s4, false", "s3, false", "s4, true", "s3, true"})
    void shouldNotUndoAWriteByWayOfOneBetween(String lastServer, boolean toTheMetadata) {
        cluster.settle();
        List<Supplier<CompletableFuture<?>>> writes = new ArrayList<>();
        for (String server : List.of("s4", "s4", lastServer)) {
            IndexNode node = cluster.node(server);
            RequestArrival arrival = new RequestArrival(cluster.clock(server), 0, null, Terms.NONE);
            int number = writes.size() + 1;
            writes.add(() -> arrival.during(() -> toTheMetadata
                    ? node.admin().putKey(new ApiKey("app", "secret", number))
                    : node.registry().put(DOCK.withAttributes(Map.of("n", "" + number)))));
            cluster.sim.runFor(Duration.ofMillis(30));
        }

        cluster.await(writes.get(2).get());
        cluster.await(writes.get(1).get().handle((_, _) -> 0));

        assertThat(cluster.refusal(writes.get(0).get())).hasMessageContaining("arrived later");
    }

    @Test
    void shouldCountASuspendAsTimeWaited() {
        cluster.settle();
        CompletableFuture<?> earlier = cluster.node("s4").registry().put(DOCK);
        slow.suspend();
        cluster.runSeconds(60);
        cluster.await(cluster.registry().delete(DOCK.id()));
        slow.resume();

        assertThat(cluster.refusal(earlier).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(cluster.listAll()).isEmpty();
    }

    @Test
    void shouldGiveWayToAWriteWhoseServerHasDied() {
        cluster.settle();
        slow.pause();
        CompletableFuture<?> earlier = cluster.node("s4").registry().put(DOCK);
        cluster.runSeconds(1);
        cluster.await(cluster.node("s3").registry().delete(DOCK.id()));
        cluster.machine("s3").crash();
        slow.resume();

        assertThat(cluster.refusal(earlier).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(cluster.listAll()).isEmpty();
    }

    @Test
    void shouldNotGiveALateModelToASensorThatWasRemovedAndRegisteredSince() {
        cluster.await(cluster.registry().put(DOCK));
        cluster.settle();
        ByteString model = cluster.await(cluster.registry().get(DOCK.id())).model();
        for (int moment = 0; moment < 40; moment++) {
            CompletableFuture<?> late = cluster.node("s4").registry().putModel(new ModelUpload(DOCK.id(), model));
            cluster.sim.runFor(Duration.ofNanos(200_000L * moment));
            slow.pauseAtNextSend();
            cluster.runSeconds(1);
            cluster.await(cluster.registry().delete(DOCK.id()));
            cluster.await(cluster.registry().put(DOCK));
            slow.resume();
            cluster.await(late.handle((_, _) -> 0));

            assertThat(cluster.await(cluster.registry().get(DOCK.id())).modelVersion())
                    .as("at moment %d", moment)
                    .isZero();
        }
    }

    /** Each write is judged, and its server pauses just as it sends what would commit it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCommitNothingUnderATokenThatWasReplacedMeanwhile(boolean toTheMetadata) {
        cluster.settle();
        String token = "hash";
        for (int moment = 0; moment < 30; moment++) {
            Sensor dock = Sensor.of("d" + moment, TestCluster.KIND, "north", 51.5, -0.12);
            ApiKey key = new ApiKey("app" + moment, "secret" + moment, 1);
            IndexNode node = cluster.node("s4");
            CompletableFuture<?> write = withToken(
                    token,
                    () -> toTheMetadata
                            ? node.admin().putKey(key)
                            : node.registry().put(dock));
            cluster.sim.runFor(Duration.ofNanos(200_000L * moment));
            slow.pauseAtNextSend();
            cluster.runSeconds(1);

            token = "hash" + moment;
            cluster.await(cluster.admin().setOperatorTokenHash(token));
            List<Object> saved = everything();
            slow.resume();
            cluster.await(write.handle((_, _) -> 0));

            assertThat(everything()).as("at moment %d", moment).isEqualTo(saved);
        }
    }

    @Test
    void shouldLetOnlyOneOfTwoRequestsThatCameTogetherReplaceTheToken() {
        cluster.settle();
        Admin admin = cluster.node("s4").admin();
        List<CompletableFuture<Void>> writes = List.of(
                withToken("hash", () -> admin.setOperatorTokenHash("one")),
                withToken("hash", () -> admin.setOperatorTokenHash("other")));
        cluster.runSeconds(5);

        assertThat(writes)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(1);
    }

    /** Either may have been sent long before the other, so whichever is slower could undo a later write. */
    @Test
    void shouldSaveOnlyOneOfTwoWritesThatWereReadTogetherAfterAStall() {
        cluster.settle();
        IndexNode node = cluster.node("s4");
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (Sensor sensor : List.of(DOCK, TestCluster.named(DOCK, "changed"))) {
            writes.add(new RequestArrival(node.clock(), 600_000_000, null, Terms.NONE)
                    .during(() -> node.registry().put(sensor)));
        }
        cluster.runSeconds(5);

        assertThat(writes)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(1);
    }

    /** After a stall, the first removal's stamp may be of a later write than the second, for all that the server knows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepARemovalThatChangesNothingAfterAStall(boolean toTheMetadata) {
        cluster.settle();
        IndexNode woken = cluster.node("s3");
        IndexNode node = cluster.node("s4");
        List<Object> nothing = everything();
        for (int moment = 0; moment < 30; moment++) {
            Supplier<CompletableFuture<Boolean>> remove = () -> toTheMetadata
                    ? woken.admin().deleteKey("app")
                    : woken.registry().delete(DOCK.id());
            cluster.await(remove.get());
            // Each has its own secret, since one that had ended would be refused however the writes were ordered.
            CompletableFuture<?> earlier = toTheMetadata
                    ? node.admin().putKey(new ApiKey("app", "secret" + moment, 1))
                    : node.registry().put(DOCK);
            cluster.sim.runFor(Duration.ofNanos(200_000L * moment));
            slow.pauseAtNextSend();
            cluster.runSeconds(1);

            cluster.await(new RequestArrival(woken.clock(), 2_000_000_000, null, Terms.NONE)
                    .during(remove)
                    .exceptionallyCompose(_ -> remove.get()));
            slow.resume();
            cluster.await(earlier.handle((_, _) -> 0));

            assertThat(everything()).as("at moment %d", moment).isEqualTo(nothing);
        }
    }

    /** Each takes 2 ms of stamps. One that is saved ahead of the clock refuses later writes, and a minute ahead stops none. */
    @Test
    void shouldSaveNoStampAheadOfTheClockWhenManyUncertainWritesComeAtOnce() {
        cluster.settle();
        IndexNode node = cluster.node("s4");
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (int n = 0; n < 1_000; n++) {
            String id = "d" + n;
            writes.add(new RequestArrival(node.clock(), 1_000_000, null, Terms.NONE)
                    .during(() -> node.registry().delete(id)));
        }
        writes.forEach(cluster::await);
        cluster.sim.runFor(Duration.ofMillis(100));

        for (int n = 900; n < 1_000; n++) {
            String id = "d" + n;
            CompletableFuture<Boolean> later = new RequestArrival(node.clock(), 50_000_000, null, Terms.NONE)
                    .during(() -> node.registry().delete(id));
            assertThat(cluster.await(later)).isFalse();
        }
    }

    private List<Object> everything() {
        return List.of(
                cluster.listAll().stream().map(one -> one.sensor().id()).toList(),
                List.copyOf(cluster.await(cluster.admin().currentTopology()).keys()));
    }

    private <T> T withToken(String given, Supplier<T> calls) {
        RequestArrival arrival = new RequestArrival(
                cluster.node("s4").clock(),
                0,
                hash -> {
                    if (!hash.equals(given)) {
                        throw new Refusal(Refusal.Code.UNAUTHORIZED, "replaced");
                    }
                },
                Terms.NONE);
        return arrival.during(calls);
    }
}
