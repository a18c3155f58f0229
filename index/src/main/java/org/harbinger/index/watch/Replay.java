package org.harbinger.index.watch;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.KnownRows;
import org.harbinger.api.Label;
import org.harbinger.api.Reason;
import org.harbinger.api.RowCells;
import org.harbinger.api.Rows;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.search.wire.PastRow;
import org.harbinger.index.search.wire.SensorTrail;
import org.harbinger.index.search.wire.Trail;
import org.jspecify.annotations.Nullable;

/**
 * The changes of label that came and went between two searches of a group, from its shards' trails. They are sent before the changes that
 * the search found.
 *
 * <p>Every row of a trail is accounted for. It changes no label, or was dealt with by an earlier search, or comes again with the next, or is
 * replayed. Otherwise the watches around it are told that a change was skipped.
 *
 * <p>A trail may not reach back to the last search, as after a split or a flood of readings. A sensor's own numbers then show whether
 * a reading may have been skipped.
 */
final class Replay {
    private static final Label[] LABELS = Label.values();

    private final KnownRows known;
    private final Rows found;
    private final List<Rows> steps = new ArrayList<>(0);
    private final List<Area.Point> skipped = new ArrayList<>(0);
    private final boolean skippedAnywhere;

    /**
     * Call it before {@code known} has taken in the rows that were {@code found}.
     *
     * @param isWholeScope whether a sensor that was not found has left
     * @param lacksTrail whether the last notes of some shard are not among the {@code trails}
     */
    Replay(KnownRows known, Rows found, boolean isWholeScope, List<Trail> trails, boolean lacksTrail) {
        this.known = known;
        this.found = found;
        this.skippedAnywhere = lacksTrail || trails.stream().anyMatch(Trail::getLacksUnnumbered);
        if (trails.stream().allMatch(trail -> trail.getIsWhole() && trail.getSensorsCount() == 0)) {
            return;
        }
        // A shard that has been split may have the start of a sensor's trail, and its successor the rest.
        Map<ByteString, List<SensorTrail>> byId = new LinkedHashMap<>();
        trails.stream()
                .flatMap(trail -> trail.getSensorsList().stream())
                .forEach(sensor -> byId.computeIfAbsent(sensor.getId(), _ -> new ArrayList<>(1))
                        .add(sensor));
        byId.values()
                .forEach(own -> own.sort(Comparator.comparingLong(
                        sensor -> sensor.getRows(sensor.getRowsCount() - 1).getSeq())));
        List<Trail> partial =
                trails.stream().filter(trail -> !trail.getIsWhole()).toList();
        Map<ByteString, Trail> partialById = new HashMap<>();
        partial.forEach(trail -> trail.getSensorsList().forEach(sensor -> partialById.put(sensor.getId(), trail)));
        for (int row = 0; row < found.size(); row++) {
            ByteString id = UnsafeByteOperations.unsafeWrap(found.idUtf8(row));
            List<SensorTrail> own = Objects.requireNonNullElse(byId.remove(id), List.of());
            Trail lacking = trailAround(partial, row);
            if (lacking == null && !own.isEmpty() && !wasSentANumber(row)) {
                lacking = partialById.get(id); // That of a shard which held it earlier, perhaps before a removal.
            }
            if (!own.isEmpty() || lacking != null) {
                follow(row, own, lacking);
            }
        }
        // An edit in the area makes the next search fetch the whole scope, and that brings these rows again.
        if (isWholeScope) {
            byId.values().forEach(own -> own.forEach(this::accountForLeaver));
        }
    }

    /** In order. Each has at most one row of a sensor. */
    List<Rows> steps() {
        return steps;
    }

    /** Whether a reading in a watch's area may have changed a label, and is not shown to it. */
    boolean hasSkipped(Watch watch) {
        return skippedAnywhere
                || skipped.stream().anyMatch(place -> watch.contains(place.lat(), place.lon()))
                || (!watch.takesReplays() && !steps.isEmpty() && hasAnyOf(watch, steps.getFirst()));
    }

    private static boolean hasAnyOf(Watch watch, Rows rows) {
        return IntStream.range(0, rows.size()).anyMatch(row -> watch.contains(rows.lat(row), rows.lon(row)));
    }

    private boolean wasSentANumber(int row) {
        KnownRows.Sent sent = known.sent(found, row);
        return sent != null && sent.highestSeq() > 0;
    }

    private @Nullable Trail trailAround(List<Trail> trails, int row) {
        long cell = trails.isEmpty() ? 0 : Cells.of(found.lat(row), found.lon(row));
        return trails.stream()
                .filter(trail -> trail.getFromCell() <= cell && cell < trail.getToCell())
                .findFirst()
                .orElse(null);
    }

    /** {@code partial} is the trail of the sensor's shard, unless that is whole. */
    private void follow(int row, List<SensorTrail> own, @Nullable Trail partial) {
        KnownRows.Sent sent = known.sent(found, row);
        long sentSeq = sent == null ? 0 : sent.highestSeq();
        Label label = sent == null ? null : sent.label();
        long replayedSeq = sentSeq;
        long oldestSeq = found.seq(row);
        // A row later than the found one was noted after the part's entry, so the next search brings it again.
        // A found row with no number may be hiding a reading from before that entry.
        long lastSeq = found.seq(row) == 0 ? Long.MAX_VALUE : found.seq(row);
        int step = 0;
        for (SensorTrail trail : own) {
            oldestSeq = Math.min(oldestSeq, trail.getRows(0).getSeq());
            if (trail.getIsCut()) {
                skip(trail.getRows(trail.getRowsCount() - 1));
            }
            for (int i = 0; i < trail.getRowsCount(); i++) {
                PastRow past = trail.getRows(i);
                if (past.getSeq() > lastSeq || !mayBeUnsent(trail, i, sentSeq) || !isNews(past, label)) {
                    continue;
                }
                // A partial trail may begin before the watch did, so only a sent number shows that a row is new.
                boolean isSurelyNew = partial == null || (sentSeq > 0 && past.getSeq() > sentSeq);
                if (isSurelyNew && isHere(row, past) && (past.getSeq() == 0 || past.getSeq() >= replayedSeq)) {
                    addToStep(step++, row, past);
                    label = LABELS[past.getLabel()];
                    replayedSeq = Math.max(replayedSeq, past.getSeq());
                } else if (!isBlank(past) && !isAsFound(row, trail, i)) {
                    skip(past);
                }
            }
        }
        // Before a shard's first trail, something with no number may have come between two numbers in a row.
        if (partial != null && sent != null && oldestSeq > sentSeq + (partial.getIsFirst() ? 0 : 1)) {
            skipped.add(new Area.Point(found.lat(row), found.lon(row)));
        }
    }

    /** A sensor that has left has no row to replay its changes with. Those after its last edit were outside the scope. */
    private void accountForLeaver(SensorTrail trail) {
        if (trail.getRowsBeforeEdit() == 0) {
            return;
        }
        Rows leaver = new Rows(1);
        KnownRows.Sent sent = known.sent(leaver, leaver.add(trail.getId().toByteArray(), Label.UNCHECKED, 0));
        for (int i = 0; i < trail.getRowsBeforeEdit(); i++) {
            PastRow past = trail.getRows(i);
            boolean isNews = sent == null ? past.getInRange() : isNews(past, sent.label());
            if (trail.getIsCut()
                    || (isNews && !isBlank(past) && mayBeUnsent(trail, i, sent == null ? 0 : sent.highestSeq()))) {
                skip(past);
            }
        }
    }

    /** A row with no number of its own is new only by its place in the trail, whose first row is no change. */
    private static boolean mayBeUnsent(SensorTrail trail, int i, long sentSeq) {
        PastRow past = trail.getRows(i);
        if (past.getIsOld() || past.getSeq() > sentSeq) {
            return !past.getIsOld();
        }
        if (i == 0 || (past.getSeq() != sentSeq && past.getSeq() != 0)) {
            return false;
        }
        PastRow before = trail.getRows(i - 1);
        boolean hasOwnNumber = past.getIsShown() && past.getSeq() != before.getSeq();
        return !hasOwnNumber
                && (past.getIsShown() != before.getIsShown()
                        || past.getLabel() != before.getLabel()
                        || past.getInRange() != before.getInRange());
    }

    /** Whether the row is the last, and the search shows the same anyway. */
    private boolean isAsFound(int row, SensorTrail trail, int i) {
        PastRow past = trail.getRows(i);
        return i == trail.getRowsCount() - 1 && past.getSeq() == found.seq(row) && !isNews(past, found.label(row));
    }

    /** The sensor had said nothing at its place. */
    private static boolean isBlank(PastRow past) {
        return past.getSeq() == 0 && past.getAgeS() == Rows.NO_AGE;
    }

    private void skip(PastRow past) {
        skipped.add(new Area.Point(past.getLat(), past.getLon()));
    }

    /** What a sensor said before a move is no evidence where it is now. */
    private boolean isHere(int row, PastRow past) {
        return past.getLat() == found.lat(row) && past.getLon() == found.lon(row);
    }

    /** A reading that is too old for a sure label, or is asked about a later time, is news only by its side of the range's edge. */
    private static boolean isNews(PastRow past, @Nullable Label sent) {
        Label label = LABELS[past.getLabel()];
        if (label == Label.UNCHECKED && past.getInRange()) {
            return sent != Label.PREDICTED_MATCH;
        }
        boolean staysOut = sent == Label.REJECTED && past.getAgeS() != Rows.NO_AGE && !past.getInRange();
        return label != sent && !staysOut;
    }

    private void addToStep(int step, int row, PastRow past) {
        if (step == steps.size()) {
            steps.add(new Rows(1));
        }
        Rows rows = steps.get(step);
        int copy = rows.add(found, row);
        rows.setLabel(copy, LABELS[past.getLabel()]);
        rows.setReason(copy, Float.isNaN(past.getProbability()) ? Reason.NO_MODEL : Reason.NOT_WAITED);
        rows.setReading(copy, past.getValue(), past.getSeq(), past.getTakenAtMs());
        rows.setEstimate(copy, null);
        RowCells.setForecast(rows.cells(), copy, past.getProbability(), past.getAgeS());
    }
}
