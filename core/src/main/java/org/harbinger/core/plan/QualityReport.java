package org.harbinger.core.plan;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.harbinger.api.Quality;
import org.harbinger.api.Quality.Ages;
import org.harbinger.api.Quality.Window;
import org.harbinger.core.plan.Tally.Figure;
import org.harbinger.core.plan.wire.ShardQuality;
import org.jspecify.annotations.Nullable;

/** Turns shards' sums into a kind's {@link Quality}, and decides when to warn. */
public final class QualityReport {
    /** Luck decides the errors of fewer answers than this, and the calibration of fewer tests. */
    private static final int FEWEST_CASES = 200;
    /** Recent errors are reported once they are this many times what an hour allows. */
    private static final double BAD_SPELL = 2;
    /** Surprises are reported once they are this many deviations beyond a quarter more than expected. */
    private static final double DEVIATIONS = 4;

    private QualityReport() {}

    /** Pools some shards of one kind. There must be at least one. */
    public static Quality of(String kind, List<ShardQuality> shards) {
        Tally day = new Tally();
        Tally recent = new Tally();
        shards.forEach(shard -> day.add(Tally.of(shard.getDay()), 1));
        shards.forEach(shard -> recent.add(Tally.of(shard.getRecent()), 1));
        double daySeconds =
                shards.stream().mapToDouble(ShardQuality::getDayS).max().orElseThrow();
        double recentSeconds =
                shards.stream().mapToDouble(ShardQuality::getRecentS).max().orElseThrow();
        return new Quality(
                kind,
                shards.stream().mapToLong(ShardQuality::getSensors).sum(),
                window(day, daySeconds),
                window(recent, recentSeconds),
                ages(recent),
                ratio(day.get(Figure.CONTACTS), day.get(Figure.SENSOR_SECONDS) / Aim.HOUR_SECONDS),
                warning(day, recent, daySeconds, shards.getFirst().getPollS()));
    }

    private static Window window(Tally tally, double seconds) {
        return new Window(
                Math.round(seconds),
                Math.round(tally.get(Figure.QUERIES)),
                share(tally, Figure.MISSED, Figure.MATCHES),
                share(tally, Figure.FALSE, Figure.CLAIMS),
                share(tally, Figure.POLLER_MISSED, Figure.MATCHES),
                share(tally, Figure.POLLER_FALSE, Figure.CLAIMS),
                share(tally, Figure.UNCHECKED, Figure.QUERIES),
                calibrationError(tally),
                ratio(tally.get(Figure.SURPRISES), tally.get(Figure.EXPECTED_SURPRISES)));
    }

    /** Corrections can take a short stretch's estimate past either end. */
    private static @Nullable Double share(Tally tally, Figure part, Figure whole) {
        return ratio(Math.clamp(tally.get(part), 0, Math.max(0, tally.get(whole))), tally.get(whole));
    }

    private static @Nullable Double ratio(double amount, double base) {
        return base > 1e-3 ? amount / base : null;
    }

    private static @Nullable Double calibrationError(Tally tally) {
        double errors = 0;
        int bins = 0;
        for (int bin = 0; bin < Tally.CHANCE_BINS; bin++) {
            if (tally.tests[bin] >= FEWEST_CASES) {
                errors += Math.abs(tally.surplus[bin]) / tally.tests[bin];
                bins++;
            }
        }
        return ratio(errors, bins);
    }

    private static @Nullable Ages ages(Tally tally) {
        double all = Arrays.stream(tally.ages).sum();
        return all > 1e-3 ? new Ages(age(tally, 0.5 * all), age(tally, 0.9 * all), age(tally, 0.99 * all)) : null;
    }

    private static long age(Tally tally, double stakes) {
        int bin = 0;
        for (double below = tally.ages[0]; below < stakes && bin < Tally.AGE_BINS - 1; below += tally.ages[bin]) {
            bin++;
        }
        return Math.round(Tally.ageSeconds(bin));
    }

    private static @Nullable String warning(Tally day, Tally recent, double daySeconds, double pollSeconds) {
        double surprises = recent.get(Figure.SURPRISES);
        double expected = recent.get(Figure.EXPECTED_SURPRISES);
        if (surprises > 1.25 * expected + DEVIATIONS * Math.sqrt(expected + 10)) {
            return String.format(
                    Locale.ROOT,
                    "In the last ten minutes %.0f readings contradicted their forecasts, where %.0f should have.",
                    surprises,
                    expected);
        }
        String spell = miss(recent, Aim.TOLERANCES_FOR_A_PART, BAD_SPELL, pollSeconds, "the last ten minutes");
        // Less than a day is only a part of one.
        double tolerances = daySeconds < Aim.DAY_SECONDS ? Aim.TOLERANCES_FOR_A_PART : 1;
        return spell != null || daySeconds < Aim.HOUR_SECONDS
                ? spell
                : miss(day, tolerances, 1, pollSeconds, "the last " + Math.round(daySeconds / Aim.HOUR_SECONDS) + " h");
    }

    private static @Nullable String miss(
            Tally tally, double tolerances, double times, double pollSeconds, String when) {
        for (Measure measure : List.of(Measure.MISSED, Measure.FALSE, Measure.UNCHECKED)) {
            double allowed = measure.pollers(tally) + tolerances * measure.tolerance(tally, pollSeconds);
            double ours = measure.ours(tally);
            // One unseen change can spoil several whole answers.
            if (measure.cases(tally) >= FEWEST_CASES && ours > times * allowed + DEVIATIONS * Math.sqrt(allowed)) {
                double base = Math.max(ours, measure.base(tally));
                return String.format(
                        Locale.ROOT,
                        "In %s about %.2f%% of %s, where the aim allows %.2f%%.",
                        when,
                        100 * ours / base,
                        switch (measure) {
                            case MISSED -> "matches were missed";
                            case FALSE -> "claims were false";
                            default -> "the sensors in answers were unchecked";
                        },
                        100 * allowed / base);
            }
        }
        return null;
    }
}
