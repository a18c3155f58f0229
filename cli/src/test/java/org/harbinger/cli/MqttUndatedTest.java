package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.mqtt.MqttBridge.Undated;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.runtime.RealHost;
import org.harbinger.wire.BulkReport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@Tag("fast")
class MqttUndatedTest {
    private final BlockingQueue<String> warnings = new LinkedBlockingQueue<>();
    private final BlockingQueue<PushedReading> pushed = new LinkedBlockingQueue<>();
    private final Set<String> doubted = new HashSet<>();

    @Test
    void aMessageWithNoTimeCountsOnlyIfItWasJustPublished(@TempDir Path folder) throws Exception {
        Uploader uploader = new Uploader(this::push, RealHost.CLOCK, warnings::add);
        try (Mosquitto broker = new Mosquitto(folder, "allow_anonymous true")) {
            new RunningBridge(broker, true, uploader).close();
            broker.close();
            broker.start();
            broker.publish("docks/1", List.of("{\"id\": \"queued\", \"value\": 1}"));
            broker.publish("docks/2", List.of("{\"id\": \"retained\", \"value\": 2}"), "--retain");

            try (var _ = new RunningBridge(broker, true, uploader)) {
                broker.publish("docks/3", List.of("{damaged", "{\"id\": \"live\", \"value\": 3}"));

                assertThat(takeValue().id()).isEqualTo("live");
                assertThat(warnings.take()).isEqualTo("The message on docks/3 is neither a number nor valid JSON");
                while (!doubted.containsAll(List.of("queued", "retained"))) {
                    PushedReading next = pushed.take();
                    assertThat(next.isUnknown()).isTrue();
                    doubted.add(next.id());
                }
            }
        }
    }

    /** Another broker that forwards its queue, or its retained messages, publishes them just so. */
    @ParameterizedTest
    @CsvSource({"true, --retain", "false, --retain", "true, --quiet", "false, --quiet"})
    void aMessageWithNoTimeGivesNoReadingUnlessItMayBeDatedByItsArrival(
            boolean version5, String how, @TempDir Path folder) throws Exception {
        Uploader uploader = new Uploader(this::push, RealHost.CLOCK, warnings::add);
        try (Mosquitto broker = new Mosquitto(folder, "allow_anonymous true");
                var _ = new RunningBridge(broker, version5, uploader, new MqttOptions().undated(false), "")) {
            broker.publish("docks/1", List.of("{\"id\": \"held\", \"value\": 1}"), how);
            broker.publish("docks/2", List.of("{\"id\": \"dated\", \"value\": 2, \"time\": 1700000000}"));

            assertThat(takeValue().id()).isEqualTo("dated");
            assertThat(doubted).containsExactly("held");
            assertThat(warnings.take()).contains("docks/1 has no time", "--date-by-arrival");
        }
    }

    @Test
    void aMessageThatIsDatedByItsArrivalHasBothEndsOfItsTime(@TempDir Path folder) throws Exception {
        try (Mosquitto broker = new Mosquitto(folder, "allow_anonymous true");
                var _ = new RunningBridge(broker, true, new Uploader(this::push, RealHost.CLOCK))) {
            long beforeMillis = System.currentTimeMillis();
            broker.publish("docks/1", List.of("{\"id\": \"live\", \"value\": 1}"), "--retain");

            PushedReading reading = takeValue();
            assertThat(reading.takenUntilMillis())
                    .isGreaterThanOrEqualTo(Math.max(beforeMillis, reading.takenAtMillis()));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestartPutsNoTrustedRetainedValueInDoubt(boolean version5, @TempDir Path folder) throws Exception {
        Uploader uploader = new Uploader(this::push, RealHost.CLOCK, warnings::add);
        try (Mosquitto broker = new Mosquitto(folder, "allow_anonymous true")) {
            broker.publish("docks/1", List.of("{\"id\": \"quiet\", \"value\": 1}"), "--retain");
            // This session has had the retained message, and has acknowledged it.
            Mosquitto.run(new ProcessBuilder(
                    ("mosquitto_sub -h 127.0.0.1 -c -i bridge -q 1 -t docks/# -C 1 -p " + broker.port).split(" ")));

            try (var _ = new RunningBridge(broker, version5, uploader, Undated.BY_ARRIVAL, "")) {
                broker.publish(
                        "docks/2",
                        List.of(
                                "{\"id\": \"live\", \"value\": 2}",
                                "{\"id\": \"dated\", \"value\": 3, \"time\": 1700000000}"));

                assertThat(List.of(takeValue().id(), takeValue().id())).containsOnly("live", "dated");
                assertThat(doubted).doesNotContain("quiet");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBrokerThatReplacesClientIdsIsRefusedAndKeepsItsBacklog(boolean version5, @TempDir Path folder)
            throws Exception {
        Uploader stuck = new Uploader(_ -> new CompletableFuture<>(), RealHost.CLOCK, warnings::add);
        try (Mosquitto broker = new Mosquitto(folder, "allow_anonymous true\nuse_username_as_clientid true")) {
            new RunningBridge(broker, version5, stuck, Undated.REFUSED, "search").close();
            broker.publish("docks/1", List.of("{\"id\": \"kept\", \"value\": 1, \"time\": 1800000000}"), "-u", "dock");

            assertThatThrownBy(() -> new RunningBridge(broker, version5, stuck, Undated.BY_ARRIVAL, "search"))
                    .hasMessageContainingAll("one client id", "--date-by-arrival");

            Uploader uploader = new Uploader(this::push, RealHost.CLOCK, warnings::add);
            try (var _ = new RunningBridge(broker, version5, uploader, Undated.REFUSED, "search")) {
                assertThat(takeValue().id()).isEqualTo("kept");
            }
        }
    }

    @Test
    void aSessionThatIsLeftUnderTheLiveIdIsNoReasonToRefuse(@TempDir Path folder) throws Exception {
        try (Mosquitto broker = new Mosquitto(folder, "allow_anonymous true")) {
            broker.publish("other", List.of("1"), "-c", "-i", "bridge-live");

            try (var _ = new RunningBridge(broker, true, new Uploader(this::push, RealHost.CLOCK))) {
                broker.publish("docks/1", List.of("{\"id\": \"live\", \"value\": 3}"));
                assertThat(takeValue().id()).isEqualTo("live");
            }
        }
    }

    private PushedReading takeValue() throws InterruptedException {
        PushedReading next = pushed.take();
        for (; next.isUnknown(); next = pushed.take()) {
            doubted.add(next.id());
        }
        return next;
    }

    private CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        pushed.addAll(readings);
        return CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of()));
    }
}
