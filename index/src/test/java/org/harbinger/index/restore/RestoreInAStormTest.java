package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a few sensors have shown of a storm is kept by their shard, and no backup has that. */
class RestoreInAStormTest {
    private static final int MONITORS = 60;
    private static final Query BAD_AIR = Query.of("air-monitor", Area.EVERYWHERE, Range.atLeast(75), Mode.RELIABLE)
            .withWaitMillis(0);
    private static final Query READ_ALL = BAD_AIR.withThresholds(1, 0).withWaitMillis(2_000);

    private final TestCluster old = new TestCluster(1, 1);
    private TestCluster heir = new TestCluster(2, 1);

    @Test
    void aSensorThatOnlyItsNeighboursSpokeForIsUncheckedUntilItIsRead() {
        readAThirdAt(150);
        assertThat(old.search("s0", BAD_AIR).counts().rejected()).isZero();

        restore();

        assertThat(heir.search("s0", BAD_AIR).counts().rejected()).isZero();
        heir.machine("s0").crash();
        heir.start("s0");
        heir.settle();
        assertThat(heir.search("s0", BAD_AIR).counts().rejected()).isZero();

        heir.reply = Radio.Reply.fresh(150);
        heir.runSeconds(300);
        heir.search("s0", READ_ALL);
        heir.runSeconds(10);
        assertThat(heir.search("s0", BAD_AIR).counts().unchecked()).isZero();
    }

    @Test
    void soIsOneThatWasImportedFirst() {
        readAThirdAt(150);
        importAll();

        restore();

        assertThat(heir.search("s0", BAD_AIR).counts().rejected()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCalmBackupForecastsAtOnce(boolean importedFirst) {
        readAThirdAt(20);
        if (importedFirst) {
            importAll();
        }

        restore();

        assertThat(heir.search("s0", BAD_AIR).counts()).isEqualTo(new Counts(0, 0, 0, MONITORS));
    }

    @Test
    @KnownBug(
            value = "a backup is the same whether or not a storm follows it, and no restored sensor may be read yet",
            failsWith = "^expected: 0 but was: [1-9]")
    void aStormJustAfterTheBackupLeavesNoMatchRejected() {
        readAThirdAt(20);
        heir.reply = Radio.Reply.fresh(150);

        restore();

        assertThat(heir.search("s0", BAD_AIR).counts().rejected()).isZero();
    }

    /** The first read waits 260 s, and a patrol finds a storm within five minutes. The readings would last for half an hour. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4, 5, 12, 15, 17})
    void thatStormIsFoundOnceSensorsMayBeRead(int seed) {
        heir = new TestCluster(seed, 1);
        readAThirdAt(20);
        heir.reply = Radio.Reply.fresh(150);

        restore();
        heir.runSeconds(260 + 300);

        assertThat(heir.search("s0", BAD_AIR).counts().rejected()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 5, 12, 15, 17})
    void soItIsWhereTheSensorsWereImportedFirst(int seed) {
        heir = new TestCluster(seed, 1);
        readAThirdAt(20);
        importAll();
        heir.reply = Radio.Reply.fresh(150);

        restore();
        heir.startGateway("north");
        heir.runSeconds(260 + 300);

        assertThat(heir.search("s0", BAD_AIR).counts().rejected()).isZero();
    }

    @Test
    void inCalmThePatrolReadsOnlyAFew() {
        readAThirdAt(20);
        heir.reply = Radio.Reply.fresh(20);

        restore();
        heir.runSeconds(260 + 900);

        assertThat(heir.transmissions.size()).isBetween(1, MONITORS / 4);
    }

    private void readAThirdAt(double value) {
        Random random = new Random(1);
        old.await(old.registry()
                .putAll(IntStream.range(0, MONITORS)
                        .mapToObj(n -> Sensor.of(
                                        "m" + n,
                                        "air-monitor",
                                        "north",
                                        51.5 + random.nextDouble(0.01),
                                        -0.12 + random.nextDouble(0.01))
                                .withAttributes(Map.of("third", String.valueOf(n % 3))))
                        .toList()));
        for (int round = 0; round < 12; round++) {
            old.reply = Radio.Reply.fresh(20 + round % 2 * 0.5);
            old.search("s0", READ_ALL);
            old.runSeconds(140);
        }
        old.reply = Radio.Reply.fresh(value);
        old.search("s0", READ_ALL.withWhere(Map.of("third", "0")));
    }

    /** Into a cluster that cannot read them yet. */
    private void importAll() {
        heir.gateway("north").crash();
        heir.await(heir.registry()
                .putAll(old.listAll().stream().map(Registered::sensor).toList()));
    }

    /** The steps of {@code harbinger restore}. */
    private void restore() {
        List<BackedUp> backup = old.listAll().stream()
                .map(one -> new BackedUp(
                        one.sensor(),
                        one.reading(),
                        0,
                        false,
                        one.model(),
                        one.modelOutdated(),
                        one.liabilities(),
                        one.stay()))
                .toList();
        heir.sim.runFor(
                Duration.ofNanos(old.sim.nowNanos() - heir.sim.nowNanos()).plusSeconds(10));
        heir.await(heir.admin().markRestore(true));
        heir.await(heir.admin().beginRestore(1_000));
        assertThat(heir.await(heir.admin().restoreSensors(backup)).refused()).isEmpty();
        heir.await(heir.admin().markRestore(false));
    }
}
