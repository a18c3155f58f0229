package org.harbinger.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One app's long jobs on one loop of a {@link FairQueue}: which is served next, and which cannot end in time.
 *
 * <p>Jobs that share a loop evenly all end late together, so the oldest is served. While there are only a few, the second gets a quarter
 * of the time, so that one very long job does not stop all others. A job behind the oldest is kept only while it should end within {@link
 * Burst#TIMEOUT_NANOS} of its arrival, judged by what recent jobs took. See journal/long-searches.md.
 *
 * <p>Times are those of a clock that runs while there are jobs, and that skips most of a pause of the process. They include what
 * the loop does for others meanwhile.
 */
final class LongJobs<J> {
    /** After a refusal, a new job may expect to wait only this long, so that the answers of a lasting overload stay quick. */
    private static final long OVERLOAD_WAIT_NANOS = 500_000_000;

    /** An overload is over when nothing has been refused for this long, and costs are forgotten after as long with no job. */
    private static final long CALM_NANOS = 1_000_000_000;

    /** If more than a few others have lately been refused, even the oldest is given up at this age, by the real clock. A tile would be too old to send. */
    private static final long OVERLOAD_TIMEOUT_NANOS = 8_000_000_000L;

    private static final int FEW_JOBS = 4;
    private static final long LONGEST_TICK_NANOS = 250_000_000;
    private static final long REVIEW_NANOS = 10_000_000;
    private static final int OLDEST_SHARES = 3;
    private static final int SERVED_AT_ONCE = 2;
    private static final int REMEMBERED_COSTS = 8;

    private static final class Entry<J> {
        final J job;
        final long cameNanos;
        final long dueNanos;
        long servedNanos;

        Entry(J job, long cameNanos, long dueNanos) {
            this.dueNanos = dueNanos;
            this.job = job;
            this.cameNanos = cameNanos;
        }
    }

    /** The oldest first. */
    private final List<Entry<J>> entries = new ArrayList<>();

    private final long[] costs = new long[REMEMBERED_COSTS];
    private long costsSeen;
    private long usualCostNanos;

    private long ownNanos;
    private long reviewedNanos;
    private long tickedNanos;
    private long overloadedUntilNanos;
    /** How many have been refused with no long calm between them. */
    private long refusals;

    private @Nullable Entry<J> served;
    /** While this is positive, the second job is owed a step. */
    private long owedToSecondNanos;

    LongJobs(long nowNanos) {
        tickedNanos = nowNanos;
        overloadedUntilNanos = nowNanos - OVERLOAD_TIMEOUT_NANOS;
    }

    /** Takes a job that has been under way for so long, unless it would end late. One that has {@code precedence} is not held to an overload's shorter wait. */
    boolean offer(J job, long waitedNanos, boolean precedence, long nowNanos) {
        if (entries.isEmpty() && nowNanos - tickedNanos > CALM_NANOS) {
            costsSeen = 0;
        }
        tick(nowNanos);
        boolean strict = isOverloaded(nowNanos) && !precedence;
        boolean fits = entries.size() < (strict ? 1 : SERVED_AT_ONCE)
                || (waitedNanos + expected(workNanos() + usualCostNanos, nowNanos) <= Burst.TIMEOUT_NANOS
                        && (!strict || Math.max(workNanos(), waitNanos()) <= OVERLOAD_WAIT_NANOS));
        if (fits) {
            entries.add(new Entry<>(job, ownNanos - waitedNanos, nowNanos - waitedNanos + OVERLOAD_TIMEOUT_NANOS));
        } else {
            noteRefusal(nowNanos);
        }
        return fits;
    }

    /** The job whose step comes next. There must be one. */
    J next(long nowNanos) {
        tick(nowNanos);
        served = entries.get(isShared(nowNanos) && owedToSecondNanos > 0 ? 1 : 0);
        return served.job;
    }

    /** What a job took says what others will take only if it has {@code ended} by itself. */
    void remove(J job, boolean ended, long nowNanos) {
        tick(nowNanos);
        for (int i = 0; i < entries.size(); i++) {
            if (entries.get(i).job.equals(job)) {
                Entry<J> entry = entries.remove(i);
                served = entry.equals(served) ? null : served;
                if (ended) {
                    learn(entry.servedNanos);
                }
                return;
            }
        }
    }

    /** Takes out the jobs that cannot end in time, and gives them. */
    List<J> takeLate(long nowNanos) {
        tick(nowNanos);
        if (entries.isEmpty() || ownNanos - reviewedNanos < REVIEW_NANOS) {
            return List.of();
        }
        reviewedNanos = ownNanos;
        List<J> late = new ArrayList<>(0);
        long aheadNanos = 0;
        int kept = 0;
        for (int i = 0; i < entries.size(); i++) {
            Entry<J> entry = entries.get(i);
            // The second may be far cheaper than is usual, and so has the benefit of the doubt.
            long leftNanos = kept < SERVED_AT_ONCE ? 0 : expected(aheadNanos + leftOf(entry), nowNanos);
            boolean isLate = i == 0
                    ? refusals > FEW_JOBS
                            && isOverloaded(entry.dueNanos - OVERLOAD_TIMEOUT_NANOS)
                            && nowNanos - entry.dueNanos > 0
                    : ownNanos - entry.cameNanos + leftNanos > Burst.TIMEOUT_NANOS;
            if (isLate) {
                if (i == 0) {
                    learn(entry.servedNanos);
                }
                late.add(entry.job);
                noteRefusal(nowNanos);
            } else {
                aheadNanos += leftOf(entry);
                entries.set(kept++, entry);
            }
        }
        entries.subList(kept, entries.size()).clear();
        return late;
    }

    private void noteRefusal(long nowNanos) {
        refusals = isOverloaded(nowNanos - OVERLOAD_TIMEOUT_NANOS) ? refusals + 1 : 1;
        overloadedUntilNanos = nowNanos + CALM_NANOS;
    }

    /** About how long its jobs will take. */
    private long workNanos() {
        long nanos = Math.max(0, entries.size() - SERVED_AT_ONCE) * usualCostNanos;
        for (int i = 0; i < Math.min(SERVED_AT_ONCE, entries.size()); i++) {
            nanos += leftOf(entries.get(i));
        }
        return nanos;
    }

    /** How long ago the job came that is next after the oldest. */
    long waitNanos() {
        return entries.size() < 2 ? 0 : ownNanos - entries.get(1).cameNanos;
    }

    boolean isOverloaded(long nowNanos) {
        return overloadedUntilNanos - nowNanos > 0;
    }

    /** While a burst is still arriving, its long jobs share the loop with their own first steps, and so seem twice as costly as they are. */
    private long expected(long nanos, long nowNanos) {
        return isOverloaded(nowNanos) ? nanos : nanos / 2;
    }

    private boolean isShared(long nowNanos) {
        return entries.size() > 1 && entries.size() <= FEW_JOBS && !isOverloaded(nowNanos);
    }

    private long leftOf(Entry<J> entry) {
        return Math.max(0, usualCostNanos - entry.servedNanos);
    }

    private void tick(long nowNanos) {
        long nanos = entries.isEmpty() ? 0 : Math.clamp(nowNanos - tickedNanos, 0, LONGEST_TICK_NANOS);
        tickedNanos = nowNanos;
        ownNanos += nanos;
        if (served != null) {
            served.servedNanos += nanos;
        }
        if (costsSeen == 0) {
            // Until one has ended, a crowd is taken to cost at least what its oldest has so far.
            usualCostNanos = entries.size() > FEW_JOBS ? entries.getFirst().servedNanos : 0;
        }
        if (!isShared(nowNanos)) {
            owedToSecondNanos = 0;
        } else if (served != null) {
            owedToSecondNanos += served.equals(entries.getFirst()) ? nanos : -OLDEST_SHARES * nanos;
        }
    }

    /** The usual cost leaves out the greatest, so that one very long job does not have many short ones refused. */
    private void learn(long costNanos) {
        costs[(int) (costsSeen++ % REMEMBERED_COSTS)] = costNanos;
        var known = Arrays.stream(costs, 0, (int) Math.min(costsSeen, REMEMBERED_COSTS))
                .summaryStatistics();
        usualCostNanos = known.getCount() == 1 ? costNanos : (known.getSum() - known.getMax()) / (known.getCount() - 1);
    }
}
