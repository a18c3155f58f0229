package org.harbinger.core.forecast.neighbours;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.core.forecast.model.Profile;
import org.harbinger.core.forecast.model.Track;

/**
 * The shifts that a district's readings have plainly shown: several sensors in a row that went far the same way, as in a
 * control chart's run rule. They are kept apart from the district's {@link ChangepointHypotheses}, because every reading revises those, and
 * enough jitter can revise a true move away. Only a sensor that was last read before a shift can speak against it here.
 *
 * <p>Any thread may call {@link #since}; the rest is the writer's. Not for two states.
 */
final class ObservedShifts {
    private static final int IN_A_ROW = 6;
    private static final int MOST_SHIFTS = 4;
    /** A change is far from this many usual swings on. */
    private static final float LEAST_SWINGS = 6;

    /** It holds values and not a distance, so that it means the same after a change of {@link Scale}. */
    private record Change(long millis, double from, double to) {
        static final int BYTES = Long.BYTES + 2 * Double.BYTES;

        float distance(Scale scale) {
            return scale.between(from, to);
        }
    }

    private final List<Change> run = new ArrayList<>();
    private volatile List<Change> shifts = List.of();
    /** How many sensors in a row have gone less than half as far as the shifts since their last readings. */
    private int refutations;

    /** Takes a sensor's reading before its track does. Returns whether that changed the shifts. */
    boolean learn(Track track, double value, long atMillis, long presentMillis, Scale scale) {
        List<Change> before = shifts;
        if (!before.isEmpty() && before.stream().noneMatch(shift -> isRemembered(shift, presentMillis))) {
            shifts = List.of();
        }
        if (atMillis < presentMillis && hasSeenChangeAfter(atMillis)) {
            return !shifts.equals(before);
        }
        Change change = new Change(atMillis, track.value, value);
        float expected = since(track.lastMillis, scale);
        if (expected == 0) {
            extendRun(change, track.lastMillis, scale);
        } else {
            refutations = change.distance(scale) / expected < 0.5f ? refutations + 1 : 0;
            if (refutations == IN_A_ROW) {
                refutations = 0;
                shifts = List.of();
            }
        }
        return !shifts.equals(before);
    }

    /** For readings that have been corrected. */
    void forgetSince(long millis) {
        run.removeIf(change -> change.millis > millis);
        shifts = shifts.stream().filter(shift -> shift.millis <= millis).toList();
    }

    /** A reading from before a change can neither bear it out nor speak against it. */
    private boolean hasSeenChangeAfter(long millis) {
        return Stream.concat(shifts.stream(), run.stream().limit(1)).anyMatch(change -> change.millis > millis);
    }

    /** Shifts are forgotten together, since one that undoes another would be wrong alone. */
    private static boolean isRemembered(Change shift, long nowMillis) {
        return Math.abs(nowMillis - shift.millis) < ChangepointHypothesis.MEMORY_MILLIS;
    }

    private void extendRun(Change change, long lastMillis, Scale scale) {
        // A sensor that was read since the run began has had its say, and cannot show what came before that.
        if (!run.isEmpty() && lastMillis >= run.getFirst().millis && change.millis - lastMillis < Profile.STEP_MILLIS) {
            return;
        }
        float distance = change.distance(scale);
        boolean far = Math.abs(distance) > LEAST_SWINGS * scale.usualSwing();
        run.removeIf(earlier -> !far || earlier.distance(scale) * distance < 0 || earlier.millis <= lastMillis);
        if (far) {
            run.add(change);
        }
        if (run.size() == IN_A_ROW) {
            Comparator<Change> largestFirst = Comparator.comparingDouble(each -> -Math.abs(each.distance(scale)));
            Change modest = run.stream().sorted(largestFirst).toList().get(IN_A_ROW - 2);
            Change shift = new Change(run.getFirst().millis, modest.from, modest.to);
            shifts = Stream.concat(shifts.stream(), Stream.of(shift))
                    .sorted(largestFirst)
                    .limit(MOST_SHIFTS)
                    .toList();
            run.clear();
            refutations = 0;
        }
    }

    /** How far most sensors have gone on the scale, at least, by the shifts after a moment. Zero if those go both ways. */
    float since(long millis, Scale scale) {
        if (shifts.isEmpty()) {
            return 0;
        }
        float sum = 0;
        for (Change shift : shifts) {
            float distance = shift.millis > millis ? shift.distance(scale) : 0;
            if (sum * distance < 0) {
                return 0;
            }
            sum += distance;
        }
        return sum;
    }

    int bytes() {
        return 3 + (run.size() + shifts.size()) * Change.BYTES;
    }

    void write(ByteBuffer out) {
        out.put((byte) refutations);
        for (List<Change> changes : List.of(run, shifts)) {
            out.put((byte) changes.size());
            changes.forEach(
                    change -> out.putLong(change.millis).putDouble(change.from).putDouble(change.to));
        }
    }

    void read(ByteBuffer in) {
        refutations = in.get();
        run.clear();
        run.addAll(readChanges(in));
        shifts = readChanges(in);
    }

    private static List<Change> readChanges(ByteBuffer in) {
        List<Change> changes = new ArrayList<>();
        for (int left = in.get(); left > 0; left--) {
            changes.add(new Change(in.getLong(), in.getDouble(), in.getDouble()));
        }
        return List.copyOf(changes);
    }
}
