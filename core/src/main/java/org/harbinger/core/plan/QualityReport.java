package org.harbinger.core.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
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
    /** Ten minutes are reported once their errors, or the failures of their sure forecasts, are this many times too many. */
    private static final double BAD_SPELL = 2;
    /** What luck may add in ten minutes. They come so often that it must seldom raise a warning. */
    private static final double SPELL_DEVIATIONS = 4;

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
                warning(
                        day,
                        hours(shards),
                        recent,
                        daySeconds,
                        shards.getFirst().getPollS()));
    }

    /** The newest first. Shards begin their hours at different moments, which blurs each a little. */
    private static List<Tally> hours(List<ShardQuality> shards) {
        List<Tally> hours = new ArrayList<>();
        for (ShardQuality shard : shards) {
            for (int hour = 0; hour < shard.getHoursCount(); hour++) {
                if (hour == hours.size()) {
                    hours.add(new Tally());
                }
                hours.get(hour).add(Tally.of(shard.getHours(hour)), 1);
            }
        }
        return hours;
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
                calibrationError(tally, 0),
                ratio(tally.get(Figure.SURPRISES), tally.get(Figure.EXPECTED_SURPRISES)));
    }

    /** Corrections can take a short stretch's estimate past either end. */
    private static @Nullable Double share(Tally tally, Figure part, Figure whole) {
        return ratio(Math.clamp(tally.get(part), 0, Math.max(0, tally.get(whole))), tally.get(whole));
    }

    private static @Nullable Double ratio(double amount, double base) {
        return base > 1e-3 ? amount / base : null;
    }

    /** Each bin's error is lessened by some standard deviations of its luck. */
    private static @Nullable Double calibrationError(Tally tally, double deviations) {
        double errors = 0;
        int bins = 0;
        for (int bin = 0; bin < Tally.CHANCE_BINS; bin++) {
            if (tally.tests[bin] >= FEWEST_CASES) {
                double chance = (bin + 0.5) / Tally.CHANCE_BINS;
                double luck = deviations * Math.sqrt(tally.tests[bin] * chance * (1 - chance));
                errors += Math.max(0, Math.abs(tally.surplus[bin]) - luck) / tally.tests[bin];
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

    /** The most pressing shortfall. One of an hour stays up for a day. */
    private static @Nullable String warning(
            Tally day, List<Tally> hours, Tally recent, double daySeconds, double pollSeconds) {
        List<@Nullable String> warnings = new ArrayList<>();
        warnings.add(contradictions(recent));
        for (Measure measure : Measure.values()) {
            if (measure != Measure.COUNT_ERROR) {
                warnings.add(
                        miss(measure, recent, Aim.TOLERANCES_FOR_A_PART, true, pollSeconds, "the last ten minutes"));
            }
        }
        if (!hours.isEmpty()) {
            // Less than a day is only a part of one.
            double tolerances = daySeconds < Aim.DAY_SECONDS ? Aim.TOLERANCES_FOR_A_PART : 1;
            String when = "the last " + Math.round(daySeconds / Aim.HOUR_SECONDS) + " h";
            for (Measure measure : Measure.values()) {
                warnings.add(miss(measure, day, tolerances, false, pollSeconds, when));
            }
            warnings.add(miscalibration(day, when));
        }
        for (int hour = 0; hour < hours.size(); hour++) {
            String when = "the hour that began " + (hour + 1) + " to " + (hour + 2) + " h ago";
            for (Measure measure : List.of(Measure.MISSED, Measure.FALSE)) {
                warnings.add(miss(measure, hours.get(hour), Aim.TOLERANCES_FOR_A_PART, false, pollSeconds, when));
            }
        }
        return warnings.stream().filter(Objects::nonNull).findFirst().orElse(null);
    }

    /** Only sure forecasts count. The others multiply as soon as the model doubts itself, and would hide what made it. */
    private static @Nullable String contradictions(Tally recent) {
        double surprises = recent.get(Figure.SURE_SURPRISES);
        double expected = recent.get(Figure.EXPECTED_SURE_SURPRISES);
        return surprises <= BAD_SPELL * expected + SPELL_DEVIATIONS * Math.sqrt(expected + 1)
                ? null
                : String.format(
                        Locale.ROOT,
                        "In the last ten minutes %.0f readings contradicted sure forecasts, where %.0f should have.",
                        surprises,
                        expected);
    }

    private static @Nullable String miscalibration(Tally tally, String when) {
        Double error = calibrationError(tally, 1);
        return error == null || error <= Aim.CALIBRATION
                ? null
                : String.format(
                        Locale.ROOT,
                        "In %s stated chances were off by about %.1f points, where the aim allows %.0f.",
                        when,
                        100 * error,
                        100 * Aim.CALIBRATION);
    }

    private static @Nullable String miss(
            Measure measure, Tally tally, double tolerances, boolean spell, double pollSeconds, String when) {
        // Corrections can take the poller's estimate below nothing.
        double allowed = Math.max(0, measure.pollers(tally) + tolerances * measure.tolerance(tally, pollSeconds));
        double ours = measure.ours(tally);
        // One unseen change can spoil several whole answers, and so decide a spell.
        double most =
                spell ? BAD_SPELL * allowed + SPELL_DEVIATIONS * Math.sqrt(allowed) : allowed + Math.sqrt(allowed);
        if (measure.cases(tally) < FEWEST_CASES || ours <= most) {
            return null;
        }
        double base = Math.max(ours, measure.base(tally));
        return String.format(
                Locale.ROOT,
                switch (measure) {
                    case MISSED -> "In %s about %.2f%% of matches were missed, where the aim allows %.2f%%.";
                    case FALSE -> "In %s about %.2f%% of claims were false, where the aim allows %.2f%%.";
                    case COUNT_ERROR ->
                        "In %s counts were off by about %.2f%% of their scope, where the aim allows %.2f%%.";
                    case UNCHECKED ->
                        "In %s about %.2f%% of the sensors in answers were unchecked, where the aim allows %.2f%%.";
                },
                when,
                100 * ours / base,
                100 * allowed / base);
    }
}
