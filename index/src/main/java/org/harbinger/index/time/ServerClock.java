package org.harbinger.index.time;

import com.google.protobuf.Int64Value;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.SuspendWatch;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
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
 * nothing may be dated with it.
 *
 * <p>A wall clock that is wrong from the start never leaps. So its time also gives way to an {@link Agreement} of the others.
 */
public final class ServerClock implements Clock {
    private static final long LOOK_PERIOD_NANOS = 200_000_000;
    private static final long LEAST_LEAP_MILLIS = Agreement.APART_MILLIS;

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
        return steady.wallMillis() + (isInDoubt() ? Math.max(0, system.wallMillis() - steady.wallMillis()) : 0);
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
        if (system.wallMillis() - steady.wallMillis() < LEAST_LEAP_MILLIS) {
            judgedMillis = sleptMillis;
            return;
        }
        asking = true;
        Futures.each(agreement.someOthers(), this::vote).thenAcceptAsync(votes -> count(votes, sleptMillis), loop);
    }

    /** 1 if the server's time is nearer to our wall clock than to our civil time, -1 if not, and 0 for no reply. */
    private CompletableFuture<Integer> vote(String server) {
        return agreement
                .timeOf(server)
                .thenApply(theirs ->
                        Math.abs(theirs - system.wallMillis()) < Math.abs(theirs - steady.wallMillis()) ? 1 : -1)
                .exceptionally(_ -> 0);
    }

    /** This server's own vote, for its wall clock, breaks a tie. */
    private void count(List<Integer> votes, long sleptMillis) {
        asking = false;
        if (votes.isEmpty() || votes.stream().anyMatch(vote -> vote != 0)) {
            if (votes.stream().mapToInt(Integer::intValue).sum() >= 0) {
                steady.step();
                agreement.forget();
            }
            judgedMillis = sleptMillis;
        }
    }
}
