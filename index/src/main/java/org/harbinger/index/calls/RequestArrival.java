package org.harbinger.index.calls;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * When a request reached this server, and on whose authority. A front states that once, around all the calls that it
 * makes for the request. Any other call arrives as it is made, and needs no token. Thread-safe.
 */
public final class RequestArrival {
    private static final ScopedValue<RequestArrival> CURRENT = ScopedValue.newInstance();

    private final Clock clock;
    private final long latestNanos;
    private final long earliestNanos;
    private final long earliestWallMillis;
    private final @Nullable Consumer<String> tokenCheck;
    private final @Nullable Pipeline pipeline;
    private @Nullable Long stampMillis;

    /**
     * @param leastAgoNanos how long ago the request was taken from its socket
     * @param mostAgoNanos how long ago it may have reached that socket
     * @param tokenCheck given the hash of the operator's token, throws unless the request carries that token
     */
    public RequestArrival(Clock clock, long leastAgoNanos, long mostAgoNanos, @Nullable Consumer<String> tokenCheck) {
        this(clock, leastAgoNanos, mostAgoNanos, tokenCheck, null);
    }

    /** The same for a request that may have others ahead of it on its connection. */
    public RequestArrival(
            Clock clock,
            long leastAgoNanos,
            long mostAgoNanos,
            @Nullable Consumer<String> tokenCheck,
            @Nullable Pipeline pipeline) {
        this.pipeline = pipeline;
        long nowNanos = clock.monotonicNanos();
        this.clock = clock;
        this.latestNanos = nowNanos - leastAgoNanos;
        this.earliestNanos = nowNanos - mostAgoNanos;
        this.earliestWallMillis = clock.wallMillis() - TimeUnit.NANOSECONDS.toMillis(mostAgoNanos);
        this.tokenCheck = tokenCheck;
    }

    static RequestArrival current(Clock clock) {
        return CURRENT.isBound() ? CURRENT.get() : new RequestArrival(clock, 0, 0, null);
    }

    /** Runs {@code calls}. Those that it makes on this thread are for this request. */
    public <T> T during(Supplier<T> calls) {
        return ScopedValue.where(CURRENT, this).call(calls::get);
    }

    /** By the monotonic clock, a time at which the request was here. */
    public long latestNanos() {
        return latestNanos;
    }

    /** Whether it may have lain in its socket unseen, so that those read with it may have been sent much earlier or later. */
    public boolean isUncertain() {
        return earliestNanos != latestNanos;
    }

    /**
     * The time that all of this request's writes are stamped with. The first call chooses it.
     *
     * @param millisAt turns a time of the monotonic clock into one of the stamps'
     */
    public synchronized long stampMillis(LongSupplier choose, LongUnaryOperator millisAt) {
        if (stampMillis == null) {
            stampMillis = choose.getAsLong();
            if (pipeline != null && isUncertain()) {
                pipeline.add(stampMillis, millisAt.applyAsLong(earliestNanos));
            }
        }
        return stampMillis;
    }

    /** Whether one of this server's stamps is known to be of a request that came before on the same connection. */
    public boolean follows(long otherStampMillis) {
        return pipeline != null && pipeline.contains(otherStampMillis);
    }

    /** The longest that the request may have been here. Only the wall clock shows a suspend. */
    public long waitedMillis() {
        return Math.max(
                TimeUnit.NANOSECONDS.toMillis(clock.monotonicNanos() - earliestNanos),
                clock.wallMillis() - earliestWallMillis);
    }

    public boolean needsToken() {
        return tokenCheck != null;
    }

    /** Refuses the request unless it may act in a cluster whose operator's token has this hash. */
    public void requireToken(String hash) {
        if (tokenCheck != null) {
            tokenCheck.accept(hash);
        }
    }
}
