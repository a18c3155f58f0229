package org.harbinger.index.shard;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.core.table.NarrowColumn;
import org.harbinger.index.shard.wire.LatestPush;

/**
 * For each sensor, the pushes that no other surely follows. There are at most three: one with an exact time, one in whole seconds, and
 * one with a span. Nearly always there is one, which takes 13 bytes. Empty before cluster version 11. For one thread.
 */
public final class LatestPushes {
    private static final long BYTES_OF_SEVERAL = 160;

    /** 0 if the sensor has none, or several. */
    private final NarrowColumn takenMillis;

    private final NarrowColumn spans;
    private final NarrowColumn values;
    private final Int2ObjectMap<List<StatedPush>> several;

    LatestPushes(int expectedSlots) {
        this(
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots),
                new Int2ObjectOpenHashMap<>(0));
    }

    private LatestPushes(
            NarrowColumn takenMillis,
            NarrowColumn spans,
            NarrowColumn values,
            Int2ObjectMap<List<StatedPush>> several) {
        this.takenMillis = takenMillis;
        this.spans = spans;
        this.values = values;
        this.several = several;
    }

    /** The latest of some latest pushes and one more. It is equal to {@code latest} if that one adds nothing. */
    static List<StatedPush> with(List<StatedPush> latest, StatedPush push) {
        List<StatedPush> kept = new ArrayList<>(2);
        boolean isNew = true;
        for (StatedPush other : latest) {
            if (push.precedes(other)) {
                isNew = false;
                kept.add(other);
            } else if (!other.precedes(push)) {
                isNew &= !other.hasTimeOf(push);
                kept.add(other.hasTimeOf(push) ? other.or(push) : other);
            }
        }
        if (isNew) {
            kept.add(push);
        }
        return kept;
    }

    /** The latest of both. It is equal to {@code some} if the others add nothing. */
    static List<LatestPush> union(List<LatestPush> some, List<LatestPush> others) {
        return withAll(withAll(List.of(), some), others).stream()
                .map(StatedPush::stored)
                .toList();
    }

    private static List<StatedPush> withAll(List<StatedPush> latest, List<LatestPush> stored) {
        List<StatedPush> all = latest;
        for (LatestPush one : stored) {
            all = with(all, StatedPush.of(one));
        }
        return all;
    }

    /** Every slot must be set before it is read. */
    List<StatedPush> get(int slot) {
        long millis = takenMillis.get(slot);
        if (millis == 0) {
            return several.getOrDefault(slot, List.of());
        }
        return List.of(new StatedPush(
                millis, spans.get(slot) + StatedPush.NO_SPAN, Float.intBitsToFloat((int) values.get(slot))));
    }

    void keep(int slot, List<StatedPush> latest) {
        boolean isOne = latest.size() == 1;
        takenMillis.set(slot, isOne ? latest.getFirst().takenMillis() : 0);
        if (isOne) {
            spans.set(slot, latest.getFirst().spanMillis() - StatedPush.NO_SPAN);
            values.set(
                    slot,
                    Integer.toUnsignedLong(
                            Float.floatToIntBits(latest.getFirst().value())));
        }
        if (latest.size() > 1) {
            several.put(slot, List.copyOf(latest));
        } else {
            several.remove(slot);
        }
    }

    void set(int slot, List<LatestPush> stored) {
        keep(slot, withAll(List.of(), stored));
    }

    List<LatestPush> stored(int slot) {
        return get(slot).stream().map(StatedPush::stored).toList();
    }

    /** Beyond the columns. */
    long heapBytes() {
        return several.size() * BYTES_OF_SEVERAL;
    }

    /** A copy that later changes to this do not touch. */
    LatestPushes copy() {
        return new LatestPushes(takenMillis.copy(), spans.copy(), values.copy(), new Int2ObjectOpenHashMap<>(several));
    }
}
