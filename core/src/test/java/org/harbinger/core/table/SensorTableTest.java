package org.harbinger.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.api.Area;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Shape;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class SensorTableTest {
    @Property(seed = "4", tries = 40)
    void findsWhatAPlainScanFindsAsOfAnyChange(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SensorTable table = new SensorTable(0);
        List<Map<String, Sensor>> history = new ArrayList<>(List.of(Map.of()));
        for (int change = 1; change <= 20; change++) {
            Map<String, Sensor> live = new HashMap<>(history.getLast());
            for (int i = random.nextInt(150); i > 0; i--) {
                String id = "s" + random.nextInt(900);
                if (live.remove(id) != null) {
                    table.remove(table.slotOf(id), change);
                }
                if (random.nextInt(5) > 0) {
                    live.put(id, Sensor.of(id, "k", "g", 51 + random.nextDouble(0.1), random.nextDouble(-0.1, 0.1)));
                    table.add(live.get(id), change);
                }
            }
            table.publish();
            history.add(live);
            assertThat(table.size()).isEqualTo(live.size());
        }
        for (int change = 0; change < history.size(); change++) {
            Shape shape = Shape.of(new Area.Circle(51 + random.nextDouble(0.1), 0, random.nextDouble(8000)));
            List<String> found = new ArrayList<>();
            table.find(shape, change, (slot, _) -> found.add(table.id(slot)));
            List<String> unmeasured = new ArrayList<>();
            table.findUnmeasured(shape, change, (slot, _) -> unmeasured.add(table.id(slot)));
            assertThat(unmeasured).isEqualTo(found);
            assertThat(found.stream().sorted())
                    .isEqualTo(history.get(change).values().stream()
                            .filter(sensor -> shape.contains(sensor.lat(), sensor.lon()))
                            .map(Sensor::id)
                            .sorted()
                            .toList());
        }
        assertThat(Arrays.stream(table.slotsInCellOrder())
                        .mapToLong(table::cell)
                        .toArray())
                .isSorted();
    }

    @Property(seed = "5", tries = 20)
    void aHoleHidesMostSensorsInsideItAndNoOthers(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        double lat = random.nextDouble(-85, 85);
        SensorTable table = new SensorTable(0);
        for (int i = 0; i < 3000; i++) {
            table.add(Sensor.of("s" + i, "k", "g", lat + random.nextDouble(0.1), random.nextDouble(0.1)), 1);
        }
        table.publish();
        Area.Circle circle = new Area.Circle(lat, 0, 30_000);
        double holeMeters = random.nextDouble(7_000, 11_000);
        Map<Integer, Double> passedOver = new HashMap<>();

        table.find(Shape.of(circle), 1, passedOver::put);
        table.find(Shape.of(circle, holeMeters), 1, (slot, _) -> passedOver.remove(slot));

        assertThat(passedOver.values()).hasSizeGreaterThan(500).allMatch(meters -> meters < holeMeters);
    }

    @Test
    void aLineBoundsItsLedgerFromAboveAndKeepsItsFlags() {
        SensorTable table = new SensorTable(1);
        int slot = table.add(Sensor.of("s", "k", "g", 0, 0), 1);
        table.setEvidence(slot, 5, true);
        for (long millis : new long[] {-5_000, 0, 1, 1_023, 1_024, 1_800_000_000_000L, 1L << 41, 1L << 55}) {
            table.setFullAtMillis(slot, millis);
            table.setMisses(slot, 3);
            table.setEvidence(slot, 5, millis > 1);

            long bound = Lines.fullByMillis(table.lines(), slot);
            assertThat(table.fullAtMillis(slot)).isEqualTo(millis);
            assertThat(bound).isBetween(millis, millis < 1L << 41 ? Math.max(0, millis) + 1_024 : Long.MAX_VALUE);
            assertThat(table.has(slot, SensorTable.STUCK)).isEqualTo(millis > 1);
            assertThat(table.misses(slot)).isEqualTo(3);
        }
    }
}
