package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Positions;
import org.harbinger.api.RouteArea;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.shard.Contents;
import org.harbinger.index.shard.ReplacedReadings;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.runtime.Clock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A part reads its shard's table and then its movers. A sensor may move again in between, as while a large part waits its turn. */
@Tag("fast")
class QuickMovesTest {
    private static final String ID = "mover";
    private static final Area.Box TOWN = new Area.Box(-0.3, 51.4, 0, 51.6);

    private final TestCluster cluster = new TestCluster(3, 3);
    private final List<Sensor> sensors = cluster.register(200);

    private Sensor inFirst;
    private Sensor inLast;
    private long startedNanos;

    @BeforeEach
    void settle() {
        cluster.runSeconds(30);
        cluster.settle();
        List<Sensor> byCell = sensors.stream()
                .sorted(Comparator.comparingLong(QuickMovesTest::cellOf))
                .toList();
        inFirst = byCell.getFirst();
        inLast = byCell.getLast();
        moveTo(inFirst.lat(), inFirst.lon());
        cluster.runSeconds(15);
        startedNanos = cluster.sim.nowNanos();
    }

    @Test
    void aSensorThatTwoPartsListIsNamedThoughItHasLeftTheArea() {
        ShardPart source = part(inFirst, () -> {});
        moveTo(inLast.lat(), inLast.lon());
        double outOfTownLat = DoubleStream.of(51.3, 51.7, 60, 40)
                .filter(lat -> Cells.of(lat, inLast.lon()) > cellOf(inLast))
                .findFirst()
                .orElseThrow();
        ShardPart target = part(inLast, () -> moveTo(outOfTownLat, inLast.lon()));

        assertThat(List.of(source, target)).allMatch(QuickMovesTest::listsIt);
        assertThat(new Parts(List.of(source, target)).movers(roundNanos())).contains(ID);
    }

    @Test
    void aSensorThatNoPartListsIsMissedThoughItCameBackAndLeftAgain() {
        ShardPart target = part(inLast, () -> {});
        moveTo(inLast.lat(), inLast.lon());
        ShardPart source = part(inFirst, () -> {
            moveTo(inFirst.lat(), inFirst.lon());
            cluster.registry().put(Sensor.of(ID, KIND, "north", inLast.lat(), inLast.lon()));
            cluster.sim.runUntil(this::isFrozenInFirst, Duration.ofSeconds(1));
        });

        assertThat(isFrozenInFirst()).isTrue();
        assertThat(List.of(source, target)).noneMatch(QuickMovesTest::listsIt);
        assertThat(new Parts(List.of(source, target)).movesInDoubt(TOWN, roundNanos()))
                .isNotEmpty();
    }

    @Test
    void aSensorThatLeavesALongRouteIsMissedOnlyIfItJoinsItElsewhere() {
        Area past = routeTo(inLast.lat() + 0.001);
        Area through = routeTo(inLast.lat());
        ShardPart pastTarget = part(past, inLast, () -> {});
        ShardPart throughTarget = part(through, inLast, () -> {});
        moveTo(inLast.lat(), inLast.lon());

        assertThat(Shape.around(past).contains(inLast.lat(), inLast.lon())).isTrue();
        assertThat(new Parts(List.of(part(past, inFirst, () -> {}), pastTarget)).movesInDoubt(past, roundNanos()))
                .isEmpty();
        assertThat(new Parts(List.of(part(through, inFirst, () -> {}), throughTarget))
                        .movesInDoubt(through, roundNanos()))
                .isNotEmpty();
    }

    /** The donor of a merge answers before it, and the lower shard after it. That may even have been split again by then. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSensorThatMovesIntoTheRangeOfADonorWhichHasAnsweredIsMissed(boolean splitsAgain) {
        List<ShardRange> shards = cluster.node().topology().shardsOf(KIND);
        ShardRange donor = shards.get(1);
        Sensor inDonor = lastIn(donor);
        ShardPart early = part(inDonor, () -> {});
        merge(donor);
        moveTo(inDonor.lat(), inDonor.lon());
        if (splitsAgain) {
            cluster.runSeconds(2);
            assertThat(cluster.await(cluster.admin().splitBusiest(shards.size())))
                    .isEqualTo(shards.size() - 1);
            cluster.runSeconds(1);
            assertThat(contentsAt(inFirst).toCell()).isLessThan(donor.toCell());
        }
        ShardPart late = half(donor, false);

        assertThat(List.of(late, early)).noneMatch(QuickMovesTest::listsIt);
        assertThat(new Parts(List.of(late, early)).movesInDoubt(TOWN, roundNanos()))
                .isNotEmpty();
    }

    /** Metadata from before a merge has the merged shard asked twice, once for each half. Either half may be read first. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aSensorThatMovesBetweenTwoPartsOfOneShardIsNamedAsBetweenTwoShards(boolean upwards, boolean sourceFirst) {
        ShardRange donor = cluster.node().topology().shardsOf(KIND).get(1);
        Sensor inDonor = lastIn(donor);
        merge(donor);
        Sensor from = upwards ? inFirst : inDonor;
        Sensor to = upwards ? inDonor : inFirst;
        moveTo(from.lat(), from.lon());
        cluster.runSeconds(15);
        startedNanos = cluster.sim.nowNanos();

        ShardPart early = half(donor, sourceFirst != upwards);
        moveTo(to.lat(), to.lon());
        ShardPart late = half(donor, sourceFirst == upwards);

        Parts parts = new Parts(sourceFirst == upwards ? List.of(early, late) : List.of(late, early));
        assertThat(contentsAt(inDonor)).isSameAs(contentsAt(inFirst));
        assertThat(List.of(early, late)).allMatch(part -> listsIt(part) == sourceFirst);
        if (sourceFirst) {
            assertThat(parts.movers(roundNanos())).contains(ID);
        } else {
            assertThat(parts.movesInDoubt(TOWN, roundNanos())).isNotEmpty();
        }
    }

    private Sensor lastIn(ShardRange shard) {
        return sensors.stream()
                .filter(sensor -> cellOf(sensor) < shard.toCell())
                .max(Comparator.comparingLong(QuickMovesTest::cellOf))
                .orElseThrow();
    }

    private void merge(ShardRange donor) {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(1_000)));
        cluster.await(cluster.admin().beginMerge(donor.group()));
        cluster.runSeconds(3);
        assertThat(contentsAt(inFirst).toCell()).isEqualTo(donor.toCell());
    }

    /** The merged shard's part for the donor's cells, or for those that it had before. */
    private ShardPart half(ShardRange donor, boolean upper) {
        return upper
                ? part(TOWN, inFirst, donor.fromCell(), donor.toCell(), () -> {})
                : part(TOWN, inFirst, 0, donor.fromCell(), () -> {});
    }

    /** From the first sensor out of town, and then right across it at a latitude. */
    private Area routeTo(double lat) {
        List<Area.Point> line =
                new ArrayList<>(List.of(new Area.Point(inFirst.lat(), inFirst.lon()), new Area.Point(51.4, -0.3)));
        IntStream.range(0, 200).forEach(n -> line.add(new Area.Point(lat, -0.3 + n * 0.0015)));
        return RouteArea.of(Positions.of(line), 20);
    }

    private boolean isFrozenInFirst() {
        SensorTable table = contentsAt(inFirst).table();
        int slot = table.slotOf(ID);
        return slot != SensorTable.NO_SLOT && table.has(slot, SensorTable.FROZEN);
    }

    private long roundNanos() {
        return cluster.sim.nowNanos() - startedNanos;
    }

    private void moveTo(double lat, double lon) {
        cluster.await(cluster.registry().put(Sensor.of(ID, KIND, "north", lat, lon)));
        cluster.sim.runFor(Duration.ofMillis(400));
    }

    /** The part of the shard that holds a sensor, whose thread is held up once it has chosen the change to show. */
    private ShardPart part(Sensor held, Runnable meanwhile) {
        return part(TOWN, held, meanwhile);
    }

    private ShardPart part(Area area, Sensor held, Runnable meanwhile) {
        return part(area, held, contentsAt(held).fromCell(), contentsAt(held).toCell(), meanwhile);
    }

    private ShardPart part(Area area, Sensor held, long fromCell, long toCell, Runnable meanwhile) {
        Clock real = cluster.clock("s0");
        Clock stalling = new Clock() {
            @Override
            public long monotonicNanos() {
                return real.monotonicNanos();
            }

            @Override
            public long wallMillis() {
                meanwhile.run();
                return real.wallMillis();
            }
        };
        Contents contents = contentsAt(held);
        PartRequest request = new PartRequest(
                TestCluster.everything().withArea(area),
                0,
                fromCell,
                toCell,
                1_000,
                PartRequest.NOW,
                null,
                0,
                0,
                ApiKey.ANONYMOUS,
                RecentRefusals.NO_ASKER,
                0,
                List.of(),
                PartRequest.NO_WATCH);
        return Objects.requireNonNull(
                new PartMaker(request, contents, null, stalling, new RecentRefusals(real), new ReplacedReadings())
                        .step(""));
    }

    private Contents contentsAt(Sensor sensor) {
        return ShardReplicas.docks(cluster, "s0").stream()
                .map(ShardMachine::contents)
                .filter(contents -> contents.fromCell() <= cellOf(sensor) && cellOf(sensor) < contents.toCell())
                .findFirst()
                .orElseThrow();
    }

    private static boolean listsIt(ShardPart part) {
        return IntStream.range(0, part.rows().size()).mapToObj(part.rows()::id).anyMatch(ID::equals);
    }

    private static long cellOf(Sensor sensor) {
        return Cells.of(sensor.lat(), sensor.lon());
    }
}
