package org.harbinger.index.shard;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.search.ServiceOdds;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.Registration;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a command that is logged and not yet applied matters to a search of one area. A command's keys are the
 * places of the sensors that it changes. Each says whether the sensor may come, go or be described differently there, or only
 * gets a new reading or model. One that gets a reading also has a key for its id, since many may share a place, and then two for
 * the halves of its value, if that may be its newest. A charge shows in no answer.
 */
public final class TouchedPlaces implements LongPredicate {
    /** A key holds its degrees as floats, less the bit below. They are off by less than this. */
    private static final double SLACK_DEGREES = 3e-5;

    private static final long REGISTRATION = 1;

    /** The top ten bits of an id's key, above its hash. As a float its upper half is not finite, and so no place's. */
    private static final long ID = -1L << (Long.SIZE - 10);

    /** The same for either half of a value. */
    private static final long VALUE = ID << 1;

    /** In an id's key: the value after it was taken more than a moment ago. */
    private static final long OLD = 1;

    private final Area area;
    private @Nullable Shape shape;

    public TouchedPlaces(Area area) {
        this.area = area;
    }

    /** Null for a command that may change any answer. */
    static long @Nullable [] keys(SensorTable table, Command command) {
        return switch (command.getCommandCase()) {
            case CONTACTS -> keys(table, command.getContacts());
            case OBSERVE -> keys(table, command.getObserve());
            case UPLOAD_MODELS ->
                keys(
                        table,
                        command.getUploadModels().getRowsCount(),
                        i -> command.getUploadModels().getRows(i).getId(),
                        (_, _) -> null);
            case PLACE -> arrivals(table, command.getPlace().getRowsList());
            case FREEZE -> departures(table, command.getFreeze().getRowsList());
            case DEPART -> departures(table, command.getDepart().getRowsList());
            case SEAL -> new long[0]; // It stops only writes.
            case ABSORB -> command.getAbsorb().hasRows() ? new long[0] : null; // No search shows those yet.
            case FEED -> new long[0];
            default -> null;
        };
    }

    private static long[] arrivals(SensorTable table, List<Registration> rows) {
        return LongStream.concat(
                        rows.stream().mapToLong(row -> key(row.getLat(), row.getLon()) | REGISTRATION),
                        registeredPlaces(table, rows.stream().map(Registration::getId)))
                .toArray();
    }

    private static long[] departures(SensorTable table, List<Leaver> rows) {
        return registeredPlaces(table, rows.stream().map(Leaver::getId)).toArray();
    }

    /** Wherever an earlier unapplied command puts one of these sensors, that command has a key. */
    private static LongStream registeredPlaces(SensorTable table, Stream<String> ids) {
        return ids.mapToInt(table::slotOf)
                .filter(slot -> slot != SensorTable.NO_SLOT)
                .mapToLong(slot -> key(table.lat(slot), table.lon(slot)) | REGISTRATION);
    }

    private static long @Nullable [] keys(SensorTable table, Observe observe) {
        int pushes = observe.getPushesCount();
        return keys(
                table,
                pushes + observe.getDueCount(),
                i -> i < pushes ? observe.getPushes(i).getId() : observe.getDue(i - pushes),
                (i, slot) -> i < pushes ? newValue(table, slot, observe.getPushes(i), observe.getAtMs()) : null);
    }

    private static @Nullable NewValue newValue(SensorTable table, int slot, Push push, long nowMillis) {
        if (!push.getGateway().isEmpty() && !push.getGateway().equals(table.gatewayId(slot))) {
            return null;
        }
        if (push.getMisdated()) {
            return NewValue.NONE;
        }
        long knownMillis =
                Math.max(table.takenAtMillis(slot), table.outOfServiceTime(slot).earliestMillis());
        // A reopening takes back a closure that is later than its own count.
        long bindingMillis = push.getReopens() ? table.takenAtMillis(slot) : knownMillis;
        if (push.getTakenAtMs() + push.getSpanMs() + EvidenceAge.SKEW_MILLIS < bindingMillis) {
            return null;
        }
        if (!push.hasValue()) {
            return NewValue.NONE;
        }
        if (push.getTakenAtMs() > knownMillis) {
            return new NewValue(push.getValue(), nowMillis - push.getTakenAtMs());
        }
        if (push.getAsOfMs() != 0) {
            return NewValue.perhaps(push.getValue());
        }
        // It replaces nothing, but may leave the sensor in doubt.
        return push.getValue() == table.value(slot) ? null : NewValue.NONE;
    }

    private static @Nullable NewValue newValue(SensorTable table, int slot, Close close) {
        return switch (close.getEnding()) {
            case ENDING_READING -> new NewValue(close.getValue(), 0);
            case ENDING_STALE_READING ->
                close.hasAgeMs() && close.getValue() != table.value(slot)
                        ? new NewValue(close.getValue(), close.getAgeMs())
                        : null;
            case ENDING_OUT_OF_SERVICE -> NewValue.NONE;
            default -> null;
        };
    }

    private static long @Nullable [] keys(SensorTable table, Contacts contacts) {
        if (contacts.getOpensTerm()
                || contacts.getUndates()
                || contacts.getOutdatesAfterMs() != 0
                || contacts.getGatewaysCount() > 0) {
            return null;
        }
        int closes = contacts.getClosesCount();
        IntFunction<Close> outcomes = i -> i < closes
                ? contacts.getCloses(i)
                : contacts.getCrossings(i - closes).getReport();
        return keys(
                table,
                closes + contacts.getCrossingsCount(),
                i -> outcomes.apply(i).getId(),
                (i, slot) -> newValue(table, slot, outcomes.apply(i)));
    }

    private record NewValue(double value, long ageMillis) {
        /** The sensor may be left with no value. */
        static final NewValue NONE = new NewValue(Double.NaN, 0);

        /** Only {@link Restatements} can tell whether it will be taken, so it makes nothing surer than an old value does. */
        static NewValue perhaps(double value) {
            return new NewValue(value, Long.MAX_VALUE);
        }
    }

    private interface NewValues {
        /** Null if the row tells nothing new of the sensor's value. */
        @Nullable
        NewValue of(int row, int slot);
    }

    private static long @Nullable [] keys(SensorTable table, int count, IntFunction<String> ids, NewValues values) {
        LongList keys = new LongArrayList(4 * count);
        for (int i = 0; i < count; i++) {
            String id = ids.apply(i);
            int slot = table.slotOf(id);
            if (slot == SensorTable.NO_SLOT) {
                return null;
            }
            keys.add(key(table.lat(slot), table.lon(slot)));
            NewValue value = values.of(i, slot);
            keys.add(key(id) | (value != null && value.ageMillis() > ServiceOdds.MOMENT_MILLIS ? OLD : 0));
            if (value != null) {
                long bits = Double.doubleToLongBits(value.value());
                keys.add(VALUE | (bits >>> Integer.SIZE));
                keys.add(VALUE | Integer.toUnsignedLong((int) bits));
            }
        }
        return keys.toLongArray();
    }

    /** Adds to {@code values} any value that comes with the reading whose place is {@code keys[at]}. */
    static void addValue(long[] keys, int at, DoubleList values) {
        if (at + 2 < keys.length && (keys[at + 2] & ID) == VALUE) {
            values.add(
                    Double.longBitsToDouble(keys[at + 2] << Integer.SIZE | Integer.toUnsignedLong((int) keys[at + 3])));
        }
    }

    /** Whether that value was taken more than a moment ago. */
    static boolean isOld(long[] keys, int at) {
        return (keys[at + 1] & OLD) != 0;
    }

    /** One number for the keys of a sensor's place and id. */
    static long sensorKey(long place, long id) {
        return HashCommon.mix(place) ^ (id & ~OLD);
    }

    static long key(double lat, double lon) {
        return (long) Float.floatToRawIntBits((float) lat) << Integer.SIZE
                | (Integer.toUnsignedLong(Float.floatToRawIntBits((float) lon)) & ~REGISTRATION);
    }

    /** It has 53 bits of a hash. Ids as alike as "Aa" and "BB" have one {@link String#hashCode}, and a place may have thousands. */
    static long key(String id) {
        long hash = HashCommon.mix((long) id.length());
        for (int i = 0; i < id.length(); i++) {
            hash = HashCommon.murmurHash3(hash ^ id.charAt(i));
        }
        return ID | (hash & ~OLD);
    }

    private static boolean isPlace(long key) {
        return (key & VALUE) != VALUE;
    }

    /** Whether the command may change which sensors a search finds at that place. */
    static boolean isRegistration(long key) {
        return (key & REGISTRATION) != 0;
    }

    @Override
    public boolean test(long key) {
        if (!isPlace(key)) {
            return false;
        }
        if (shape == null) {
            shape = Shape.around(area);
        }
        double lat = Float.intBitsToFloat((int) (key >> Integer.SIZE));
        double lon = Float.intBitsToFloat((int) key);
        return shape.mayOverlap(lat - SLACK_DEGREES, lat + SLACK_DEGREES, lon - SLACK_DEGREES, lon + SLACK_DEGREES);
    }
}
