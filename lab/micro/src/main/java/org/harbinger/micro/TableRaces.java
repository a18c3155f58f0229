package org.harbinger.micro;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.table.NarrowColumn;
import org.harbinger.core.table.SensorTable;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.J_Result;
import org.openjdk.jcstress.infra.results.L_Result;

/** What a search may see of a table, with no lock, while its one writer is at work. */
public final class TableRaces {
    private static final Shape EVERYWHERE = Shape.of(Area.EVERYWHERE);
    private static final Sensor HERE = Sensor.of("here", "k", "g", 1, 1);
    private static final Sensor MOVED = Sensor.of("here", "k", "g", 2, 2);

    private TableRaces() {}

    private static SensorTable tableOfOne() {
        SensorTable table = new SensorTable(1);
        table.setReading(table.add(HERE, 1), 1, 1, 1, 1);
        table.publish();
        return table;
    }

    /** The move also makes every column grow. */
    @JCStressTest
    @Outcome(
            id = {"\\[here at 1\\]", "\\[here at 2\\]"},
            expect = ACCEPTABLE,
            desc = "Before the move, or after it")
    @Outcome(expect = FORBIDDEN, desc = "Lost, seen twice, or half written")
    @State
    public static class AMovingSensorIsFoundOnce {
        private final SensorTable table = tableOfOne();

        @Actor
        public void write() {
            table.remove(0, table.change() + 1);
            table.add(MOVED, 2);
            table.publish();
        }

        @Actor
        public void read(L_Result seen) {
            List<String> found = new ArrayList<>();
            table.find(
                    EVERYWHERE,
                    table.change(),
                    (slot, _) -> found.add(table.id(slot) + " at " + (int) table.lat(slot)));
            seen.r1 = found.toString();
        }
    }

    @JCStressTest
    @Outcome(id = "7", expect = ACCEPTABLE, desc = "The value that nobody changed")
    @Outcome(expect = FORBIDDEN, desc = "Read at the wrong width, or before it was copied")
    @State
    public static class WideningKeepsOtherRows {
        private final NarrowColumn column = new NarrowColumn(2);

        public WideningKeepsOtherRows() {
            column.set(1, 7);
        }

        @Actor
        public void write() {
            column.set(0, 1L << 40);
        }

        @Actor
        public void read(J_Result seen) {
            seen.r1 = column.get(1);
        }
    }
}
