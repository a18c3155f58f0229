package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One server dies for good, and another is disturbed before the group has dropped the first. At first a leads. */
@Tag("fast")
class DeadThenRestartTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(3);

    @BeforeEach
    void write() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @CsvSource({"a, b", "a, c", "b, a", "c, a", "b, c", "c, b"})
    void anOrderlyStopFirstHasTheDeadServerDropped(String dead, String stopped) {
        for (int millis = 0; millis < 5_000; millis += 50 + millis / 2) {
            RegisterCluster each = new RegisterCluster(millis, 3, 4_096);
            each.create(GROUP, "a", "b", "c");
            each.write("a", GROUP, 7);
            each.simulation.runFor(Duration.ofSeconds(1));
            each.machine(dead).losePower();
            each.simulation.runFor(Duration.ofMillis(millis));
            each.await(each.on(stopped).leave());
            each.crash(stopped);
            each.boot(stopped);

            assertThat(each.read(stopped, GROUP)).isEqualTo(7);
        }
    }

    @ParameterizedTest
    @CsvSource({"a, b", "c, a", "c, a b"})
    void aRecoveryFromTheOtherTwoLosesNoWrite(String dead, String restarted) {
        List<String> others =
                cluster.names.stream().filter(name -> !name.equals(dead)).toList();
        cluster.machine(dead).losePower();
        cluster.crash(restarted.split(" "));
        List.of(restarted.split(" ")).forEach(cluster::boot);
        cluster.assertStuck(GROUP);

        String survivor = cluster.await(cluster.on("b").recover(GROUP, others, ByteString.EMPTY));

        assertThat(cluster.read(survivor, GROUP)).isEqualTo(7);
    }

    @Test
    @KnownBug(
            value = "three replicas cannot tell this from a run in which only a has a write: journal/restart-gate.md",
            failsWith = "no answer from a, which may hold the latest writes")
    void aCrashJustAfterADeathNeedsNoOperator() {
        cluster.machine("a").losePower();
        cluster.crash("b");
        cluster.boot("b");

        cluster.runUntil(() -> cluster.leader(GROUP).isPresent());
    }

    @Test
    @KnownBug(
            value = "two voters need each other, and the dropped server has no vote until they take it back",
            failsWith = "voters=.a, b., .*no answer from a,")
    void aDeathWhileAPausedServerIsDroppedNeedsNoOperator() {
        cluster.machine("c").pause();
        cluster.simulation.runFor(Duration.ofSeconds(7));
        cluster.machine("a").losePower();
        cluster.machine("c").resume();

        cluster.runUntil(() -> cluster.leader(GROUP).isPresent());
    }
}
