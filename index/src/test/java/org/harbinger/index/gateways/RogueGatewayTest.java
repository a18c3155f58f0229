package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.harbinger.index.calls.Futures;
import org.harbinger.protocol.Relay;
import org.harbinger.protocol.wire.Outcome;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Request;
import org.harbinger.protocol.wire.Result;
import org.harbinger.protocol.wire.WakeUp;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Network;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North and south each have a sensor in one shard, and one of them does not keep to the protocol, or to all of it. */
class RogueGatewayTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final ArmedDocks docks = new ArmedDocks(cluster.sim);
    private final Sensor northern = Sensor.of("n", TestCluster.KIND, "north", 51.5, -0.12);
    private final Sensor southern = Sensor.of("s", TestCluster.KIND, "south", 51.51, -0.12);
    private final List<Request> requests = new ArrayList<>();

    @BeforeEach
    void register() {
        cluster.await(cluster.registry().putAll(List.of(northern, southern)));
        cluster.settle();
    }

    @Test
    void shouldTakeAnOutcomeOnlyFromTheGatewayThatWasAsked() {
        restartAltering("north", report -> {
            if (report.getOutcomesCount() > 0) {
                report.setGateway("south");
            }
        });
        cluster.runSeconds(15);

        assertThat(cluster.demand(northern).rows().label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(cluster.transmissions).containsKey("n");
    }

    /** Field 9 of 0.4.0's reports held what armed sensors had sent. */
    @Test
    void shouldTakeNoCrossing() {
        Outcome.Builder crossing = Outcome.newBuilder()
                .setSensor("s")
                .setSeq(2)
                .setResult(Result.RESULT_STALE_READING)
                .setValue(3)
                .setAgeMs(0);
        UnknownFieldSet.Field.Builder crossings = UnknownFieldSet.Field.newBuilder();
        Collections.nCopies(5_000, crossing.build().toByteString()).forEach(crossings::addLengthDelimited);
        UnknownFieldSet old =
                UnknownFieldSet.newBuilder().addField(9, crossings.build()).build();
        cluster.demand(southern);
        restartAltering("south", report -> report.setUnknownFields(old));
        cluster.runSeconds(60);

        assertThat(cluster.await(cluster.registry().get("s")).reading().value()).isEqualTo(7);
        assertThat(cluster.demand(northern).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @Test
    void shouldGiveTheWholeBudgetBackAfterARestore() {
        Sensor plain = Sensor.of("p", TestCluster.KIND, "south", 52, 0);
        cluster.await(cluster.registry().put(plain));
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().markRestore(false));
        for (int step = 0; step < 120; step++) {
            cluster.demand(plain);
            cluster.runSeconds(30);
        }

        assertThat(cluster.transmissions.get("p")).hasSizeBetween(20, 30);
    }

    /** Numbers at their extremes in any field, also in answers to real probes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void shouldServeTheOtherGatewayWhateverNumbersOneReports(int seed) {
        Random random = new Random(seed);
        List<Sensor> own = IntStream.range(0, 30)
                .mapToObj(n -> Sensor.of("s" + n, TestCluster.KIND, "south", 51.5 + n * 1e-4, -0.121))
                .toList();
        cluster.await(cluster.registry().putAll(own));
        cluster.radios = _ -> docks;
        restartAltering("south", report -> {
            report.getOutcomesBuilderList().forEach(outcome -> spoil(outcome, 0.1, random));
            report.addWakeUps(spoil(WakeUp.newBuilder().setSensor(northern.id()), 0.3, random));
            spoil(report, 0.003 * (seed % 3), random);
        });
        for (int second = 0; second < 900; second += 5) {
            docks.dock("s" + random.nextInt(own.size())).set(random.nextInt(10));
            cluster.search("s0", TestCluster.nearby().withWaitMillis(random.nextInt(2) * 500));
            cluster.runSeconds(5);
        }
        cluster.machine("s1").crash();
        cluster.start("s1");
        cluster.runSeconds(30);
        Sensor unspent = Sensor.of("u", TestCluster.KIND, "north", 51.5, -0.122);
        cluster.await(cluster.registry().put(unspent));
        cluster.runSeconds(10);

        assertThat(requests.stream().flatMap(request -> request.getProbesList().stream()))
                .anyMatch(probe -> probe.getSensor().startsWith("s"));
        assertThat(cluster.running()).hasSize(3);
        Rows rows = cluster.demand(unspent).rows();
        assertThat(rows.label(0)).isEqualTo(Label.VERIFIED_MATCH);
        assertThat(rows.value(0)).isEqualTo(7);
        assertThat(cluster.status().problems())
                .noneMatch(problem -> problem.what().matches(".*\\bn\\b.*"));
    }

    @Test
    void shouldIgnoreAReportOfEndlessNesting() {
        byte[] groupsThatNeverEnd = new byte[Network.MAX_GATEWAY_FRAME_BYTES];
        Arrays.fill(groupsThatNeverEnd, (byte) (15 << 3 | WireFormat.WIRETYPE_START_GROUP));
        cluster.gateway("south").crash();
        cluster.gateway("south").boot().network().listen("south:1", (server, frame) -> {
            requests.add(parse(Request.parser(), frame));
            server.send(groupsThatNeverEnd);
        });
        cluster.runSeconds(15);

        assertThat(requests).isNotEmpty();
        assertThat(cluster.demand(northern).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    private static <B extends Message.Builder> B spoil(B message, double chance, Random random) {
        long[] wholes = {0, 1, 2, -1, 3_599_999, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE};
        double[] reals = {Double.NaN, Double.POSITIVE_INFINITY, -Double.MAX_VALUE, Double.MIN_VALUE, -0.0, 1_000};
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (random.nextDouble() < chance) {
                long whole = wholes[random.nextInt(wholes.length)];
                switch (field.getJavaType()) {
                    case LONG -> message.setField(field, whole);
                    case INT -> message.setField(field, (int) whole);
                    case DOUBLE -> message.setField(field, reals[random.nextInt(reals.length)]);
                    case BOOLEAN -> message.setField(field, random.nextBoolean());
                    case ENUM ->
                        message.setField(
                                field, field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(9)));
                    default -> {}
                }
            }
        }
        return message;
    }

    private void restartAltering(String gateway, Consumer<Report.Builder> alter) {
        cluster.gateway(gateway).crash();
        Host host = cluster.gateway(gateway).boot();
        Relay relay = new Relay(
                gateway,
                1_000,
                cluster.radios.apply(host),
                host.clock(),
                host.loops().getFirst(),
                host.newRandom());
        host.network().listen(gateway + ":1", (server, frame) -> {
            requests.add(parse(Request.parser(), frame));
            relay.receive(new Altering(server, alter), frame);
        });
    }

    private record Altering(Peer server, Consumer<Report.Builder> alter) implements Peer {
        @Override
        public Role role() {
            return server.role();
        }

        @Override
        public void send(byte[] frame) {
            Report.Builder report = parse(Report.parser(), frame).toBuilder();
            alter.accept(report);
            server.send(report.build().toByteArray());
        }
    }

    private static <T> T parse(Parser<T> parser, byte[] frame) {
        return Futures.parse(parser, UnsafeByteOperations.unsafeWrap(frame));
    }
}
