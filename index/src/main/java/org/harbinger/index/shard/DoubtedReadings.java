package org.harbinger.index.shard;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.core.search.Doubts;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/** The readings in a search's area that a replica has logged and not applied. Another replica may have shown them. */
public final class DoubtedReadings {
    public static final DoubtedReadings NONE = new DoubtedReadings();

    private final LongSet places = new LongOpenHashSet(0);
    private final Long2ObjectMap<DoubleList> valuesBySensor = new Long2ObjectOpenHashMap<>(0);
    private final LongSet withOldValues = new LongOpenHashSet(0);

    private DoubtedReadings() {}

    /** From the {@link TouchedPlaces keys} of the unapplied entries. Null if those may change more in the area than readings. */
    static @Nullable DoubtedReadings in(Area area, long[] keys) {
        TouchedPlaces touched = new TouchedPlaces(area);
        DoubtedReadings found = new DoubtedReadings();
        for (int at = 0; at < keys.length; at++) {
            if (touched.test(keys[at])) {
                if (TouchedPlaces.isRegistration(keys[at])) {
                    return null;
                }
                found.places.add(keys[at]);
                long sensor = TouchedPlaces.sensorKey(keys[at], keys[at + 1]);
                TouchedPlaces.addValue(
                        keys, at, found.valuesBySensor.computeIfAbsent(sensor, _ -> new DoubleArrayList(1)));
                if (TouchedPlaces.isOld(keys, at)) {
                    found.withOldValues.add(sensor);
                }
            }
        }
        return found;
    }

    public boolean isEmpty() {
        return places.isEmpty();
    }

    /** The same by a table's slots. Null if there are none. */
    public @Nullable Doubts bySlot(SensorTable table, Kind kind) {
        return isEmpty() ? null : slot -> unsaved(table, kind, slot);
    }

    private Doubts.@Nullable Unsaved unsaved(SensorTable table, Kind kind, int slot) {
        long place = TouchedPlaces.key(table.lat(slot), table.lon(slot));
        if (!places.contains(place)) {
            return null;
        }
        long sensor = TouchedPlaces.sensorKey(place, TouchedPlaces.key(table.id(slot)));
        DoubleList values = valuesBySensor.get(sensor);
        return values == null
                ? null
                : new Doubts.Unsaved(
                        DoubleArrayList.toList(values.doubleStream()
                                .map(value -> kind.accepts(value, table.capacity(slot)) ? value : Double.NaN)),
                        withOldValues.contains(sensor));
    }
}
