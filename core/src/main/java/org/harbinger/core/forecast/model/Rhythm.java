package org.harbinger.core.forecast.model;

import static org.harbinger.core.forecast.model.Profile.DAY_MILLIS;
import static org.harbinger.core.forecast.model.Profile.DOWN;
import static org.harbinger.core.forecast.model.Profile.HOUR_MILLIS;
import static org.harbinger.core.forecast.model.Profile.UP;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/**
 * The timetable that all sensors of a kind keep, in more detail than one sensor's history can show. It is found in
 * their history, so it needs no calendar and no time zone. Immutable.
 *
 * <p>The <i>days off</i> are the 48 hours of the week that differ most from the rest, if any clearly do. The
 * <i>pulse</i> is each quarter of an hour's rate of change over that of the hours around it: the minute at which
 * parking becomes free, or a feed resets.
 */
final class Rhythm {
    private static final int WEEK_HOURS = 168;
    private static final int HOURS_OFF = 48;
    private static final int NO_DAYS_OFF = -1;
    private static final int QUARTERS = 96;
    private static final long QUARTER_MILLIS = DAY_MILLIS / QUARTERS;

    static final int BYTES = Short.BYTES + 2 * QUARTERS * Float.BYTES;
    static final Rhythm NONE = new Rhythm(NO_DAYS_OFF, new float[2][QUARTERS]);

    /** Days off must explain this share of all that differs between days. Any two days explain a sixth by chance. */
    private static final double LEAST_EXPLAINED = 0.4;
    /** A shorter history cannot tell days off from any other change. */
    private static final int LEAST_HOURS_SEEN = 6 * 24;

    private static final float DAY_OFF_WEIGHT = 0.25f;
    /** About the span that a sensor's own profile blurs. */
    private static final int QUARTERS_AROUND = 8;
    /** Each quarter starts with this many changes at the rate around it. */
    private static final float PULSE_PRIOR = 50;

    private static final float LARGEST_LOG_PULSE = 5;

    /** An hour of the week, counted from the Unix epoch. */
    private final int firstHourOff;
    /** By direction and quarter. */
    private final float[][] logPulses;

    private final float[][] pulses = new float[2][QUARTERS];

    private Rhythm(int firstHourOff, float[][] logPulses) {
        this.firstHourOff = firstHourOff;
        this.logPulses = logPulses;
        for (int direction = UP; direction <= DOWN; direction++) {
            for (int quarter = 0; quarter < QUARTERS; quarter++) {
                pulses[direction][quarter] = Maths.exp(logPulses[direction][quarter]);
            }
        }
    }

    /** Continuous kinds get none: they follow the weather, and a few weeks of that would pass for a timetable. */
    static Rhythm fit(Kind kind, List<History> histories) {
        if (kind.family() == Family.CONTINUOUS) {
            return NONE;
        }
        MovementTally hours = new MovementTally(WEEK_HOURS, HOUR_MILLIS);
        MovementTally quarters = new MovementTally(QUARTERS, QUARTER_MILLIS);
        Profile walker = new Profile(kind);
        for (History history : histories) {
            long endMillis = history.endMillis() + 1;
            walker.walk(history, endMillis - Profile.FIT_MILLIS, endMillis, (direction, atMillis, moved, steps) -> {
                hours.add(direction, atMillis, moved, steps);
                quarters.add(direction, atMillis, moved, steps);
            });
        }
        return new Rhythm(findDaysOff(hours), new float[][] {findPulses(quarters, UP), findPulses(quarters, DOWN)});
    }

    private static int findDaysOff(MovementTally hours) {
        if (Arrays.stream(hours.exposed[UP]).filter(steps -> steps > 0).count() < LEAST_HOURS_SEEN) {
            return NO_DAYS_OFF;
        }
        double allAlike = hours.logLikelihood(hour -> hour % 24);
        double best = allAlike + LEAST_EXPLAINED * (hours.logLikelihood(hour -> hour) - allAlike);
        int firstHourOff = NO_DAYS_OFF;
        for (int first = 0; first < WEEK_HOURS; first++) {
            int from = first;
            double fit = hours.logLikelihood(hour -> hour % 24 + (isOff(hour, from) ? 24 : 0));
            if (fit > best) {
                best = fit;
                firstHourOff = first;
            }
        }
        return firstHourOff;
    }

    private static float[] findPulses(MovementTally quarters, int direction) {
        float[] logPulses = new float[QUARTERS];
        for (int quarter = 0; quarter < QUARTERS; quarter++) {
            double moved = 0;
            double exposed = Double.MIN_NORMAL;
            for (int away = 1 - QUARTERS_AROUND; away < QUARTERS_AROUND; away++) {
                int other = Math.floorMod(quarter + away, QUARTERS);
                moved += (QUARTERS_AROUND - Math.abs(away)) * quarters.moved[direction][other];
                exposed += (QUARTERS_AROUND - Math.abs(away)) * quarters.exposed[direction][other];
            }
            double expected = moved / exposed * quarters.exposed[direction][quarter];
            double pulse = (quarters.moved[direction][quarter] + PULSE_PRIOR) / (expected + PULSE_PRIOR);
            logPulses[quarter] = Maths.limit(Maths.log((float) pulse), LARGEST_LOG_PULSE);
        }
        return logPulses;
    }

    private static boolean isOff(long hour, int firstHourOff) {
        return Math.floorMod(hour - firstHourOff, WEEK_HOURS) < HOURS_OFF;
    }

    boolean isDayOff(long timeMillis) {
        return firstHourOff != NO_DAYS_OFF && isOff(Math.floorDiv(timeMillis, HOUR_MILLIS), firstHourOff);
    }

    /** How much a moment counts toward a sensor's habits. It has room for one day, which should be a working one. */
    float habitWeight(long timeMillis) {
        return isDayOff(timeMillis) ? DAY_OFF_WEIGHT : 1;
    }

    /** The mean factor on a hazard over a time. */
    float pulse(int direction, long fromMillis, long lengthMillis) {
        int samples = (int) Math.min(8, 1 + lengthMillis / QUARTER_MILLIS);
        float sum = 0;
        for (int sample = 0; sample < samples; sample++) {
            long atMillis = fromMillis + lengthMillis * (2 * sample + 1) / (2L * samples);
            sum += pulses[direction][Math.floorMod(atMillis / QUARTER_MILLIS, QUARTERS)];
        }
        return sum / samples;
    }

    void write(ByteBuffer out) {
        Floats.write(out.putShort((short) firstHourOff), logPulses);
    }

    /** Refuses numbers that no history could have led to, as a part of {@code envelope}. */
    static Rhythm read(ByteBuffer in, Envelope envelope) {
        int firstHourOff = in.getShort();
        float[][] logPulses = new float[2][QUARTERS];
        envelope.require(Floats.read(in, logPulses) <= LARGEST_LOG_PULSE, "holds an impossible number");
        return new Rhythm(firstHourOff, logPulses);
    }
}
