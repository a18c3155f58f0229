package org.harbinger.core.forecast;

/**
 * Makes small risks honest. A curve's tails are an extrapolation, since spikes are rare and differ from week to week.
 * So each reading tests the risks that this replica had stated for its sensor, and a curve's risk is replaced by how often
 * such risks have lately come true. What a replica was asked is its own affair, so this is not stored: a new one learns it again.
 *
 * <p>The correction never reverses the order of two risks, so ranges still agree. Any thread may apply it.
 */
final class Tails {
    /** The first level, which is left alone. Each level below is 3.5 times less than the one before. */
    private static final float GREATEST_RISK = 0.5f;

    private static final int LEVELS = 12;
    private static final int TESTS_PER_UPDATE = 128;
    private static final float PER_LOG = 1 / Maths.log(3.5f);
    /** A risk over this may also be lowered, to the share below. Rarer ones go untested too long for a lull to mean much. */
    private static final float COMMON_RISK = 0.02f;

    private static final float LEAST_SHARE = 0.3f;
    private static final float FADE_MILLIS = 3 * Profile.HOUR_MILLIS;
    /** The curve's own word counts as much as this many failures, but no more than this many tests. */
    private static final float PRIOR_FAILURES = 5;

    private static final float MOST_PRIOR_TESTS = 500;

    /** Fading sums by level, first for rises and then for falls. A test is shared between the two nearest levels. */
    private final float[] tests = new float[2 * LEVELS];

    private final float[] failures = new float[2 * LEVELS];

    private int untold;
    private long fadedMillis;
    /** The logarithm of the real risk at each level. */
    private volatile float[] logRisks = new float[2 * LEVELS];

    Tails() {
        update(0);
    }

    /** Corrects a chance of being at least at some edge. */
    float correct(float chance) {
        return chance < GREATEST_RISK ? real(0, chance) : 1 - real(LEVELS, 1 - chance);
    }

    private float real(int side, float risk) {
        if (risk <= 0) {
            return 0;
        }
        float[] logs = logRisks;
        float depth = depthOf(risk);
        int at = side + (int) depth;
        return Maths.exp(logs[at] + depth % 1 * (logs[at + 1] - logs[at]));
    }

    private static float depthOf(float risk) {
        return Math.clamp(Maths.log(GREATEST_RISK / risk) * PER_LOG, 0, LEVELS - 1.001f);
    }

    /** Takes an uncorrected chance of being at least at an edge, and whether the next reading was. */
    void learn(float chance, boolean reached, long nowMillis) {
        if (chance < 0.5f) {
            test(0, chance, reached);
        } else {
            test(LEVELS, 1 - chance, !reached);
        }
        if (++untold == TESTS_PER_UPDATE) {
            update(nowMillis);
        }
    }

    private void test(int side, float risk, boolean failed) {
        if (risk <= 0 || risk >= GREATEST_RISK) {
            return;
        }
        float depth = depthOf(risk);
        int at = side + (int) depth;
        float deeper = depth % 1;
        float real = real(side, risk);
        for (int level = at; level <= at + 1; level++) {
            float share = level == at ? 1 - deeper : deeper;
            // A test at a greater risk than its level's stands for as many more tests at the level's own.
            tests[level] += share * real / Maths.exp(logRisks[level]);
            failures[level] += failed ? share : 0;
        }
    }

    private void update(long nowMillis) {
        float kept = Maths.exp(-Math.abs(nowMillis - fadedMillis) / FADE_MILLIS);
        float[] risks = new float[2 * LEVELS];
        for (int at = 0; at < risks.length; at++) {
            tests[at] *= kept;
            failures[at] *= kept;
            float stated = statedAt(at);
            float prior = Math.min(PRIOR_FAILURES / stated, MOST_PRIOR_TESTS);
            float least = stated > COMMON_RISK ? LEAST_SHARE * stated : stated;
            risks[at] = Math.max(least, (failures[at] + prior * stated) / (tests[at] + prior));
        }
        float[] logs = new float[2 * LEVELS];
        for (int at = 0; at < logs.length; at++) {
            logs[at] = Maths.log(at % LEVELS == 0 ? GREATEST_RISK : Math.min(GREATEST_RISK, ordered(risks, at)));
        }
        logRisks = logs;
        fadedMillis = nowMillis;
        untold = 0;
    }

    private static float statedAt(int at) {
        return GREATEST_RISK * Maths.exp(-(at % LEVELS) / PER_LOG);
    }

    /** Isotonic regression, by its min-max formula: levels that are out of order share their mean. */
    private float ordered(float[] risks, int at) {
        int first = at / LEVELS * LEVELS + 1;
        float least = 1;
        for (int from = first; from <= at; from++) {
            float sum = 0;
            float weight = 0;
            float most = 0;
            for (int to = from; to < first + LEVELS - 1; to++) {
                sum += (tests[to] + 1) * risks[to];
                weight += tests[to] + 1;
                most = to >= at ? Math.max(most, sum / weight) : 0;
            }
            least = Math.min(least, most);
        }
        return least;
    }
}
