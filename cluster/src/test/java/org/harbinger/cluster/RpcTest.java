package org.harbinger.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.wire.Frame;
import org.harbinger.runtime.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class RpcTest {
    private static final int SERVICE = Rpc.FIRST_FREE_SERVICE;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final RegisterCluster cluster = new RegisterCluster(2);

    private CompletableFuture<ByteString> call(String from, String to) {
        return cluster.rpc(from).call(to, SERVICE, ByteString.copyFromUtf8("hello "), TIMEOUT);
    }

    @Test
    void aHandlerAnswersOtherServersAndItsOwn() {
        cluster.rpc("a")
                .register(
                        SERVICE,
                        (from, request) ->
                                CompletableFuture.completedFuture(request.concat(ByteString.copyFromUtf8(from))));

        assertThat(cluster.await(call("b", "a")).toStringUtf8()).isEqualTo("hello b");
        assertThat(cluster.await(call("a", "a")).toStringUtf8()).isEqualTo("hello a");
    }

    @Test
    void aRefusalKeepsItsReason() {
        cluster.rpc("a").register(SERVICE, (_, _) -> {
            throw new ClusterException(Reason.BUSY, "later");
        });

        assertThat(cluster.failureOf(call("b", "a"))).isEqualTo(Reason.BUSY);
    }

    @Test
    void aSilentServerTimesOutAndADeadOrUnknownOneFailsAtOnce() {
        cluster.machine("a").pause();
        assertThat(cluster.failureOf(call("b", "a"))).isEqualTo(Reason.TIMEOUT);

        cluster.crash("a");
        assertThat(cluster.failureOf(call("b", "a"))).isEqualTo(Reason.UNAVAILABLE);
        assertThat(cluster.failureOf(call("b", "nobody"))).isEqualTo(Reason.UNAVAILABLE);
    }

    @Test
    void aServerOfTheReleaseBeforeIsNotHeard() {
        List<String> heard = new ArrayList<>();
        cluster.rpc("a").register(SERVICE, (from, request) -> {
            heard.add(from);
            return CompletableFuture.completedFuture(request);
        });
        long firstMark = UUID.nameUUIDFromBytes("test".getBytes(UTF_8)).getLeastSignificantBits();
        Frame.Builder frame =
                Frame.newBuilder().setTo("a").setFromAddress("b:1").setService(SERVICE);
        Endpoint endpoint = cluster.host("b").network().dial((_, _) -> {});

        endpoint.send(
                "a:1", frame.setFrom("old").setCluster(firstMark + 5).build().toByteArray());
        endpoint.send(
                "a:1", frame.setFrom("new").setCluster(firstMark + 6).build().toByteArray());
        cluster.simulation.runFor(TIMEOUT);

        assertThat(heard).containsExactly("new");
    }

    @Test
    void theAddressBookSurvivesALossOfPower() {
        cluster.rpc("a").learnAddresses(Map.of("far", "far:9"));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.machine("a").losePower();
        cluster.boot("a");

        assertThat(cluster.rpc("a").addresses()).containsEntry("far", "far:9");
    }
}
