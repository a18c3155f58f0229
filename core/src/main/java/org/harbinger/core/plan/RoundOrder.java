package org.harbinger.core.plan;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The order in which {@link Rounds} meets a table's slots: each once a round, in scattered runs.
 *
 * <p>Neighbouring slots share a gateway, so a long run would use only its capacity, and always come first to a short supply of
 * reads. They also share cache lines, and most of a look's time is spent waiting for memory. So a run is as long as it can be while
 * a round still comes to each gateway many times.
 */
final class RoundOrder {
    /** A prime above any shard's size, so that steps of this length meet each run once. */
    private static final long STRIDE = 2_654_435_761L;

    private static final int LEAST_RUNS_A_GATEWAY = 128;
    private static final int LONGEST_RUN = 32;

    private int slots;
    private int runSlots = 1;
    private int runs;
    private int step;
    private int run;
    private int leftInRun;
    private int metRuns;
    private int round;

    /** Call it before each turn. A table's slots never become fewer. */
    void fit(int tableSlots, int gateways) {
        slots = tableSlots;
        int fitting = Math.clamp(slots / Math.max(1, gateways) / LEAST_RUNS_A_GATEWAY, 1, LONGEST_RUN);
        if (fitting != runSlots) {
            run = run * runSlots / fitting;
            runSlots = fitting;
            leftInRun = 0;
        }
        runs = Math.ceilDiv(slots, runSlots);
        step = runs == 0 ? 0 : (int) (STRIDE % runs);
    }

    /** Each round enters a run at another slot, so that none always comes first. */
    int next() {
        if (leftInRun == 0) {
            run += run + step < runs ? step : step - runs;
            leftInRun = lengthOfRun();
            if (++metRuns >= runs) {
                metRuns = 0;
                round++;
            }
        }
        return run * runSlots + Math.floorMod(--leftInRun + round, lengthOfRun());
    }

    private int lengthOfRun() {
        return Math.min(runSlots, slots - run * runSlots);
    }

    /** How many rounds the last slot should sit out, if it may sit out {@code most}, so that all such slots of its run come up together. */
    int inStepWithRun(int most) {
        return runSlots == 1 ? most : Math.floorMod(HashCommon.mix(run) - round - 1, most + 1);
    }
}
