package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.calls.Precondition;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.junit.jupiter.api.Test;

/** A refused write changes nothing, and a dry run foretells each refusal. */
class RefusedWritesTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final Registry registry = cluster.registry();

    @Test
    void aShareThatIsRefusedUsesUpNoVersion() {
        cluster.await(registry.putAll(List.of(dock("a", "one"), dock("b", "two"))));

        assertThat(cluster.refusal(registry.put(dock("a", "two"))).code()).isEqualTo(Refusal.Code.CONFLICT);
        cluster.runSeconds(90);

        assertThat(cluster.await(registry.get("a")).version()).isEqualTo(1);
    }

    @Test
    void aModelThatIsRefusedOvertakesNoWrite() {
        cluster.await(registry.put(dock("a", "")));
        List<String> tickets = cluster.await(registry.tickets(2));
        cluster.await(registry.put(Sensor.of("air", "air-monitor", "north", 51.5, -0.12)));
        ByteString model = cluster.await(registry.get("air")).model();

        assertThat(cluster.refusal(with(tickets.getLast(), () -> registry.putModel(new ModelUpload("a", model))))
                        .code())
                .isEqualTo(Refusal.Code.INVALID);
        assertThat(cluster.refusal(with(tickets.getLast(), () -> registry.putKindModel(TestCluster.KIND, model)))
                        .code())
                .isEqualTo(Refusal.Code.INVALID);

        assertThat(cluster.await(with(tickets.getFirst(), () -> registry.delete("a"))))
                .isTrue();
        assertThat(cluster.await(with(
                        tickets.getFirst(),
                        () -> cluster.admin().changeKind(TestCluster.KIND, old -> old.withMaxAgeSeconds(900)))))
                .returns(900, Kind::maxAgeSeconds);
    }

    @Test
    void aDryRunAddsUpTheSharesOfRowsThatAreFarApart() {
        int devices = 2_500;
        List<Sensor> rows = IntStream.range(0, 2 * devices)
                .mapToObj(n -> dock("d" + n, "post" + n % devices))
                .toList();

        assertThat(cluster.await(registry.checkAll(rows)).refused()).hasSize(devices);
    }

    private <T> CompletableFuture<T> with(String ticket, Supplier<CompletableFuture<T>> write) {
        return new RequestArrival(
                        cluster.node().clock(), 0, null, new RequestArrival.Terms(ticket, 1, Precondition.NONE))
                .during(write);
    }

    private static Sensor dock(String id, String device) {
        return Sensor.of(id, TestCluster.KIND, "north", 51.5, -0.12).withDevice(device, 20);
    }
}
