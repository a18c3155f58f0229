package org.harbinger.lab.score;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.harbinger.api.Range;

/** The running sums for one kind. */
final class KindBook {
    private static final long CASE_GAP_MILLIS = 60_000;
    private static final double TAIL_RISK = 0.01;

    private final int sensorCount;
    private final Map<Integer, ErrorSums> hours = new TreeMap<>();
    private final Map<Slice.Part, ErrorSums> parts = new EnumMap<>(Slice.Part.class);
    private final Calibration.Builder[] calibrations = Stream.generate(Calibration.Builder::new)
            .limit(Score.Period.values().length)
            .toArray(Calibration.Builder[]::new);
    /** For each range and sensor, when it may next be a calibration case, in milliseconds from the start. */
    private final Map<Range, int[]> nextCases = new HashMap<>();

    private long tailErrors;
    private double statedTailErrors;
    private Share unchecked = Share.NONE;
    private Score.InStorm storm = Score.InStorm.NONE;

    private Score.OfForm form = Score.OfForm.NONE;

    KindBook(int sensorCount) {
        this.sensorCount = sensorCount;
    }

    void addToHour(int hour, ErrorSums errors) {
        hours.merge(hour, errors, ErrorSums::plus);
    }

    void add(Slice.Part part, ErrorSums errors) {
        if (errors.weight() > 0) {
            parts.merge(part, errors, ErrorSums::plus);
        }
    }

    void clear(Slice.Part part) {
        parts.remove(part);
    }

    void addUnchecked(double share) {
        unchecked = unchecked.plus(new Share(share, 1));
    }

    void addStorm(Share rejected, Share unchecked) {
        storm = storm.plus(new Score.InStorm(rejected, unchecked));
    }

    void addForm(Score.OfForm figures) {
        form = form.plus(figures);
    }

    int[] nextCases(Range range) {
        return nextCases.computeIfAbsent(range, _ -> new int[sensorCount]);
    }

    /** Says whether a sensor may be a calibration case now in one range, and if so bars it for a minute. */
    static boolean takeCase(int[] next, int sensor, long sinceStartMillis) {
        if (sinceStartMillis < next[sensor]) {
            return false;
        }
        next[sensor] = Math.toIntExact(sinceStartMillis + CASE_GAP_MILLIS);
        return true;
    }

    void calibrate(Score.Period period, double probability, boolean matched) {
        calibrations[period.ordinal()].add(probability, matched);
    }

    /** Counts a forecast toward the tail, if it is that confident. */
    void addForecast(double probability, boolean matched) {
        double risk = Math.min(probability, 1 - probability);
        if (risk < TAIL_RISK) {
            statedTailErrors += risk;
            tailErrors += matched == (probability > 0.5) ? 0 : 1;
        }
    }

    Score.OfKind score() {
        Map<Score.Period, Calibration> errors = new EnumMap<>(Score.Period.class);
        for (Score.Period period : Score.Period.values()) {
            errors.put(period, calibrations[period.ordinal()].build());
        }

        ErrorSums all = hours.values().stream().reduce(ErrorSums.NONE, ErrorSums::plus);
        return new Score.OfKind(all, unchecked, errors, new Share((double) tailErrors, statedTailErrors), storm, form);
    }

    List<Slice> slices(String kind) {
        List<Slice> slices = new ArrayList<>();
        hours.forEach((hour, errors) -> slices.add(new Slice(kind, Slice.Part.HOUR, hour, errors)));
        parts.forEach((part, errors) -> slices.add(new Slice(kind, part, 0, errors)));
        return slices;
    }
}
