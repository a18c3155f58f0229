package org.harbinger.lab.score;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.api.Range;

/** The running sums for one kind. */
final class KindBook {
    private static final long CASE_GAP_MILLIS = 60_000;
    private static final long STORM_CALIBRATED_MILLIS = 120_000;

    private final int sensorCount;
    private final Map<Integer, Errors> hours = new TreeMap<>();
    private final Map<Slice.Part, Errors> parts = new EnumMap<>(Slice.Part.class);
    private final Calibration calibration = new Calibration();
    private final Calibration stormCalibration = new Calibration();
    /** For each range and sensor, when it may next be a calibration case, in milliseconds from the start. */
    private final Map<Range, int[]> nextCases = new HashMap<>();

    private Share totalsError = Share.NONE;
    private Share unchecked = Share.NONE;

    KindBook(int sensorCount) {
        this.sensorCount = sensorCount;
    }

    void addToHour(int hour, Errors errors) {
        hours.merge(hour, errors, Errors::plus);
    }

    void add(Slice.Part part, Errors errors) {
        if (errors.weight() > 0 || errors.counts() > 0) {
            parts.merge(part, errors, Errors::plus);
        }
    }

    void clear(Slice.Part part) {
        parts.remove(part);
    }

    void addTotalsError(double error) {
        totalsError = totalsError.plus(new Share(error, 1));
    }

    void addUnchecked(double share) {
        unchecked = unchecked.plus(new Share(share, 1));
    }

    /** Says whether a sensor and range may be a calibration case now, and if so bars it for a minute. */
    boolean takeCase(Range range, int sensor, long sinceStartMillis) {
        int[] next = nextCases.computeIfAbsent(range, _ -> new int[sensorCount]);
        if (sinceStartMillis < next[sensor]) {
            return false;
        }
        next[sensor] = Math.toIntExact(sinceStartMillis + CASE_GAP_MILLIS);
        return true;
    }

    void calibrate(double probability, boolean matched, long stormAgeMillis) {
        calibration.add(probability, matched);
        if (stormAgeMillis >= STORM_CALIBRATED_MILLIS) {
            stormCalibration.add(probability, matched);
        }
    }

    Score.OfKind score() {
        Errors all = hours.values().stream().reduce(Errors.NONE, Errors::plus);
        return new Score.OfKind(all, totalsError, unchecked, calibration.error(), stormCalibration.error());
    }

    List<Slice> slices(String kind) {
        List<Slice> slices = new ArrayList<>();
        hours.forEach((hour, errors) -> slices.add(new Slice(kind, Slice.Part.HOUR, hour, errors)));
        parts.forEach((part, errors) -> slices.add(new Slice(kind, part, 0, errors)));
        return slices;
    }
}
