package org.harbinger.index.time;

import com.google.protobuf.Int64Value;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.SuspendWatch;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Service;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.SteadyClock;

/**
 * A server's clocks. Its civil time ignores a jump of the wall clock, but follows a suspend. Thread-safe.
 *
 * <p>One machine cannot tell the two apart. So when its wall clock leaps ahead, civil time is <em>in doubt</em> until
 * other servers have said which time they keep. Meanwhile it is the later time, by which all evidence is older, and
 * nothing may be dated with it. If it was both, neither of its clocks is right, and it takes the time that they gave.
 *
 * <p>A wall clock that is wrong from the start never leaps. So its time also gives way to an {@link Agreement} of the others.
 */
public final class ServerClock implements Clock {
    private static final long LOOK_PERIOD_NANOS = 200_000_000;
    private static final long LEAST_LEAP_MILLIS = Agreement.APART_MILLIS;

    /** A step back can hide a suspend of any length. Until others have answered, it is taken to have been this long. */
    private static final long LONGEST_HIDDEN_MILLIS = 30 * 86_400_000L;

    private final Clock system;
    private final Loop loop;
    private final Agreement agreement;
    private final SteadyClock steady;
    private final SuspendWatch suspends;
    /** The part of the suspends' length that is no longer in doubt. */
    private volatile long judgedMillis;

    private boolean asking;

    public ServerClock(Host host, Rpc rpc) {
        this.system = host.clock();
        this.loop = host.networkLoop();
        this.agreement = new Agreement(system, rpc, loop, host.newRandom());
        this.steady = new SteadyClock(system);
        this.suspends = new SuspendWatch(system::monotonicNanos, system::wallMillis);
        rpc.register(
                Service.CIVIL_TIME.number(),
                (_, _) -> CompletableFuture.completedFuture(
                        Int64Value.of(ownMillis()).toByteString()));
        loop.repeat(LOOK_PERIOD_NANOS, () -> {
            settleDoubt();
            if (!isInDoubt()) {
                agreement.compare(ownMillis());
            }
        });
    }

    @Override
    public long monotonicNanos() {
        return system.monotonicNanos();
    }

    @Override
    public long wallMillis() {
        boolean mayHideASuspend = isInDoubt() && system.wallMillis() - steady.wallMillis() <= -LEAST_LEAP_MILLIS;
        return likeliestMillis() + (mayHideASuspend ? LONGEST_HIDDEN_MILLIS : 0);
    }

    private long likeliestMillis() {
        Long leadMillis = agreement.leadMillis();
        if (leadMillis == null) {
            return ownMillis();
        }
        long agreedMillis = agreement.monotonicMillis() + leadMillis;
        return isInDoubt() ? Math.max(ownMillis(), agreedMillis + suspends.sleptMillis() - judgedMillis) : agreedMillis;
    }

    /** How far this machine's clock is ahead of the other servers'; 0 while they agree. */
    public long errorMillis() {
        Long leadMillis = agreement.leadMillis();
        return leadMillis == null ? 0 : ownMillis() - agreement.monotonicMillis() - leadMillis;
    }

    private long ownMillis() {
        long steadyMillis = steady.wallMillis();
        if (!isInDoubt()) {
            return steadyMillis;
        }
        long aheadMillis = system.wallMillis() - steadyMillis;
        // A wall clock that was behind shows a suspend only by what it has gained.
        return steadyMillis
                + (aheadMillis > -LEAST_LEAP_MILLIS ? Math.max(0, aheadMillis) : suspends.sleptMillis() - judgedMillis);
    }

    /** See {@link SuspendWatch#expiredThroughNanos}. Judge every verification by it. */
    public long expiredThroughNanos() {
        return suspends.expiredThroughNanos();
    }

    /** See {@link SuspendWatch#sleptMillis}. */
    public long sleptMillis() {
        return suspends.sleptMillis();
    }

    public boolean isInDoubt() {
        return suspends.sleptMillis() - judgedMillis >= LEAST_LEAP_MILLIS;
    }

    private void settleDoubt() {
        long sleptMillis = suspends.sleptMillis();
        if (asking || sleptMillis == judgedMillis) {
            return;
        }
        long aheadMillis = system.wallMillis() - steady.wallMillis();
        if (aheadMillis < LEAST_LEAP_MILLIS && (aheadMillis > -LEAST_LEAP_MILLIS || !isInDoubt())) {
            judgedMillis = sleptMillis;
            return;
        }
        asking = true;
        List<String> others = agreement.someOthers();
        agreement
                .leadsOf(others)
                .thenAcceptAsync(
                        leads -> {
                            asking = false;
                            if (others.isEmpty() || !leads.isEmpty()) {
                                judge(leads, sleptMillis);
                            }
                        },
                        loop);
    }

    /** Follows the wall clock if more servers are nearer to it than to our civil time. In a tie the later time stands. */
    private void judge(Map<String, Long> leads, long sleptMillis) {
        long wallMillis = system.wallMillis();
        long steadyMillis = steady.wallMillis();
        int votes = leads.values().stream()
                .map(lead -> lead + agreement.monotonicMillis())
                .mapToInt(theirs -> Math.abs(theirs - wallMillis) < Math.abs(theirs - steadyMillis) ? 1 : -1)
                .sum();
        if (wallMillis > steadyMillis ? votes >= 0 : votes > 0) {
            steady.step();
        }
        agreement.reconsider(leads, steady.wallMillis());
        judgedMillis = sleptMillis;
    }
}
