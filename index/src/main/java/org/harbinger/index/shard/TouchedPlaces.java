package org.harbinger.index.shard;

import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.harbinger.api.Area;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Observe;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a command that is logged and not yet applied matters to a search of one area. A command's keys are the
 * places of the sensors whose outcomes or pushes it brings. A charge shows in no answer.
 */
public final class TouchedPlaces implements LongPredicate {
    /** A key holds its degrees as floats, which are off by less than this. */
    private static final double SLACK_DEGREES = 2e-5;

    private final Area area;
    private @Nullable Shape shape;

    public TouchedPlaces(Area area) {
        this.area = area;
    }

    /** Null for a command that may change any answer. One that has keys moves no sensor. */
    static long @Nullable [] keys(SensorTable table, Command command) {
        if (command.hasObserve()) {
            Observe observe = command.getObserve();
            int pushes = observe.getPushesCount();
            return keys(
                    table,
                    pushes + observe.getDueCount(),
                    i -> i < pushes ? observe.getPushes(i).getId() : observe.getDue(i - pushes));
        }
        Contacts contacts = command.getContacts();
        if (!command.hasContacts()
                || contacts.getOpensTerm()
                || contacts.getUndates()
                || contacts.getOutdatesAfterMs() != 0
                || contacts.getGatewaysCount() > 0) {
            return null;
        }
        int closes = contacts.getClosesCount();
        return keys(
                table,
                closes + contacts.getCrossingsCount(),
                i -> (i < closes
                                ? contacts.getCloses(i)
                                : contacts.getCrossings(i - closes).getReport())
                        .getId());
    }

    private static long @Nullable [] keys(SensorTable table, int count, IntFunction<String> ids) {
        long[] keys = new long[count];
        for (int i = 0; i < keys.length; i++) {
            int slot = table.slotOf(ids.apply(i));
            if (slot == SensorTable.NO_SLOT) {
                return null;
            }
            keys[i] = key(table.lat(slot), table.lon(slot));
        }
        return keys;
    }

    static long key(double lat, double lon) {
        return (long) Float.floatToRawIntBits((float) lat) << Integer.SIZE
                | Integer.toUnsignedLong(Float.floatToRawIntBits((float) lon));
    }

    @Override
    public boolean test(long key) {
        if (shape == null) {
            shape = Shape.around(area);
        }
        double lat = Float.intBitsToFloat((int) (key >> Integer.SIZE));
        double lon = Float.intBitsToFloat((int) key);
        return shape.mayOverlap(lat - SLACK_DEGREES, lat + SLACK_DEGREES, lon - SLACK_DEGREES, lon + SLACK_DEGREES);
    }
}
