package org.harbinger.index.calls;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * When a request reached this server, on whose authority, and on what terms it writes. A front states that once, around
 * all the calls that it makes for the request. Any other call arrives as it is made, and needs no token. Thread-safe.
 */
public final class RequestArrival {
    private static final ScopedValue<RequestArrival> CURRENT = ScopedValue.newInstance();

    /**
     * What a request says about its writes.
     *
     * @param ticket the one that it carries, if any
     * @param mark with a ticket, a checksum of the request, which tells a retry from other content. Without, the number
     *     of a connection that carries out its requests in order, or 0.
     */
    public record Terms(@Nullable String ticket, int mark, Precondition precondition) {
        public static final Terms NONE = new Terms(null, 0, Precondition.NONE);
    }

    private final Clock clock;
    private final long earliestNanos;
    private final long earliestWallMillis;
    private final @Nullable Consumer<String> tokenCheck;
    private final Terms terms;
    private @Nullable CompletableFuture<WriteOrder> order;
    private volatile @Nullable String keyHash;
    private volatile boolean byCredentials;
    private volatile boolean sent;

    /**
     * @param agoNanos how long ago the request may have reached its socket
     * @param tokenCheck given the hash of the operator's token, throws unless the request carries that token
     */
    public RequestArrival(Clock clock, long agoNanos, @Nullable Consumer<String> tokenCheck, Terms terms) {
        this.clock = clock;
        this.earliestNanos = clock.monotonicNanos() - agoNanos;
        this.earliestWallMillis = clock.wallMillis() - TimeUnit.NANOSECONDS.toMillis(agoNanos);
        this.tokenCheck = tokenCheck;
        this.terms = terms;
    }

    static RequestArrival current(Clock clock) {
        return CURRENT.isBound() ? CURRENT.get() : new RequestArrival(clock, 0, null, Terms.NONE);
    }

    /** Runs {@code calls}. Those that it makes on this thread are for this request. */
    public <T> T during(Supplier<T> calls) {
        return ScopedValue.where(CURRENT, this).call(calls::get);
    }

    /** Notes the hash of the key that the request carries in place of the operator's token, if any. */
    public RequestArrival byKey(@Nullable String secretHash) {
        keyHash = secretHash;
        return this;
    }

    /** Notes whether the request carries proof of this server's private key in place of the operator's token. */
    public RequestArrival byCredentials(boolean carriesProof) {
        byCredentials = carriesProof;
        return this;
    }

    public boolean isByCredentials() {
        return byCredentials;
    }

    /** As {@link #requireToken}, and gives the hash of the secret that allows the request. A call that needs none gets none. */
    public Optional<String> requireSecret(String tokenHash) {
        requireToken(tokenHash);
        return tokenCheck == null ? Optional.empty() : Optional.of(Objects.requireNonNullElse(keyHash, tokenHash));
    }

    public Terms terms() {
        return terms;
    }

    /** The order of a request without a ticket, which all of its writes share. {@code update} is given the last, or null. */
    public synchronized CompletableFuture<WriteOrder> order(
            Function<@Nullable CompletableFuture<WriteOrder>, CompletableFuture<WriteOrder>> update) {
        order = update.apply(order);
        return order;
    }

    /** The longest that the request may have been here. Only the wall clock shows a suspend. */
    public long waitedMillis() {
        return Math.max(
                TimeUnit.NANOSECONDS.toMillis(clock.monotonicNanos() - earliestNanos),
                clock.wallMillis() - earliestWallMillis);
    }

    /** Call it before sending anything that could commit. */
    public void noteSent() {
        sent = true;
    }

    /** Whether some of the request's writes may have been saved. */
    public boolean hasSent() {
        return sent;
    }

    /** Refuses the request unless it may act in a cluster whose operator's token has this hash. */
    public void requireToken(String hash) {
        try {
            if (tokenCheck != null) {
                tokenCheck.accept(hash);
            }
        } catch (Refusal replaced) {
            throw sent ? replaced.inDoubt() : replaced;
        }
    }
}
