package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.harbinger.api.Attributes;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.search.wire.PastRow;
import org.harbinger.index.search.wire.SensorTrail;
import org.harbinger.index.search.wire.Trail;
import org.harbinger.index.shard.ReplacedReadings;
import org.harbinger.index.shard.ReplacedReadings.Replaced;
import org.jspecify.annotations.Nullable;

/**
 * Makes a part's <em>trail</em>: the rows that a watch would have been sent since its last search, if it had searched after every reading.
 *
 * <p>No forecast can be made for a reading that has been replaced. So it is labelled as of the moment at which it was taken, with a
 * probability of 1 or 0. It is unchecked if it was in doubt, is older than the query allows, or the query is about a later time.
 */
final class Trails {
    /** Each takes an event of its own, and a stream holds 32 that have yet to be sent. */
    static final int MOST_CHANGES_OF_A_SENSOR = 16;

    private final Query query;
    /** By id, for a query with bounds of each sensor's own. */
    private final Function<String, @Nullable Range> ownRanges;

    private final long nowMillis;
    private final long limitMillis;

    /** {@code nowMillis} is {@link Long#MIN_VALUE} while this server is unsure of the time. */
    Trails(Query query, Function<String, @Nullable Range> ownRanges, long nowMillis, long limitMillis) {
        this.query = query;
        this.ownRanges = ownRanges;
        this.nowMillis = nowMillis;
        this.limitMillis = limitMillis;
    }

    /** The shard ends at {@code toCell}. What it noted from there on has been split off since. */
    Trail.Builder of(ReplacedReadings.Since since, long toCell) {
        Trail.Builder trail =
                Trail.newBuilder().setIsWhole(since.isWhole()).setLacksUnnumbered(since.lacksUnnumbered());
        if (since.replaced().isEmpty()) {
            return trail;
        }
        Shape shape = Shape.of(query.area());
        Map<ByteString, List<Replaced>> bySensor = new LinkedHashMap<>();
        for (Replaced replaced : since.replaced()) {
            if (shape.contains(replaced.lat(), replaced.lon())) {
                bySensor.computeIfAbsent(UnsafeByteOperations.unsafeWrap(replaced.idUtf8()), _ -> new ArrayList<>(1))
                        .add(replaced);
            }
        }
        // In a whole trail, the first row is what the watch has been sent already, unless an edit has brought the
        // sensor in. Most sensors have no other. For one that has been split off, that row shows that nothing is
        // missing before its new shard's trail.
        bySensor.forEach((id, notes) -> {
            if (!since.isWhole() || since.hasEdits() || notes.size() > 1 || cellOf(notes.getFirst()) >= toCell) {
                SensorTrail.Builder sensor = trailOf(notes, since.nowNanos());
                if (sensor.getRowsCount() > 0) {
                    trail.addSensors(sensor.setId(id));
                }
            }
        });
        return trail;
    }

    /** Each note goes by the attributes that the next edit replaced, or else by the present ones. */
    private SensorTrail.Builder trailOf(List<Replaced> notes, long nowNanos) {
        SensorTrail.Builder sensor = SensorTrail.newBuilder();
        int from = 0;
        for (int last = 0; last < notes.size(); last++) {
            Attributes edited = notes.get(last).editedFrom();
            if (edited == null && last < notes.size() - 1) {
                continue;
            }
            if (edited == null
                    || (edited.hasAll(query.where()) && query.whereIn().admit(edited))) {
                Range range = rangeOf(notes.get(last), edited);
                notes.subList(from, last + 1).forEach(note -> add(sensor, rowOf(note, range, nowNanos)));
            }
            if (edited != null) {
                sensor.setRowsBeforeEdit(sensor.getRowsCount());
            }
            from = last + 1;
        }
        return sensor;
    }

    private @Nullable Range rangeOf(Replaced note, @Nullable Attributes edited) {
        if (query.ownBounds().isEmpty()) {
            return query.range();
        }
        return edited == null
                ? ownRanges.apply(new String(note.idUtf8(), StandardCharsets.UTF_8))
                : query.ownBounds().of(edited, query.range());
    }

    private static long cellOf(Replaced note) {
        return Cells.of(note.lat(), note.lon());
    }

    /** Only the watch knows which label it gave the first row, so the second is always added. */
    private static void add(SensorTrail.Builder sensor, PastRow row) {
        int rows = sensor.getRowsCount();
        if (rows > 1
                && sensor.getRows(rows - 1).getLabel() == row.getLabel()
                && sensor.getRows(rows - 1).getInRange() == row.getInRange()) {
            return;
        }
        if (rows > MOST_CHANGES_OF_A_SENSOR) {
            sensor.setIsCut(true);
        } else {
            sensor.addRows(row);
        }
    }

    private PastRow rowOf(Replaced replaced, @Nullable Range range, long nowNanos) {
        long ageMillis = nowMillis == Long.MIN_VALUE
                ? EvidenceAge.UNKNOWN_MILLIS
                : EvidenceAge.since(replaced.saidMillis(), nowMillis);
        boolean inRange = replaced.saidMillis() != Long.MIN_VALUE && range != null && range.contains(replaced.value());
        boolean isSure = ageMillis <= limitMillis && query.later() == null && range != null;
        float probability = !isSure ? Float.NaN : inRange ? 1 : 0;
        return PastRow.newBuilder()
                .setLabel((isSure ? query.labelFor(probability) : Label.UNCHECKED).ordinal())
                .setProbability(probability)
                .setAgeS(ageMillis == EvidenceAge.UNKNOWN_MILLIS ? Rows.NO_AGE : (int) (ageMillis / 1_000))
                .setInRange(inRange)
                .setReplacedForMs((int) Math.max(0, (nowNanos - replaced.appliedNanos()) / 1_000_000))
                .setIsShown(replaced.isShown())
                .setLat(replaced.lat())
                .setLon(replaced.lon())
                .setValue(replaced.shownValue())
                .setSeq(replaced.seq())
                .setTakenAtMs(replaced.takenAtMillis())
                .build();
    }
}
