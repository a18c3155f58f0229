package org.harbinger.index;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.RequestArrival;

/** A caller whose requests carry the token with this hash, and are judged as the HTTP front has them judged. */
public record TokenHolder(String hash) {
    /** The holder of the token that a {@link TestCluster} is created with. */
    public static final TokenHolder FIRST = new TokenHolder("hash");

    public <T> CompletableFuture<T> at(IndexNode node, Function<IndexNode, CompletableFuture<T>> request) {
        return new RequestArrival(node.clock(), 0, this::check, RequestArrival.Terms.NONE)
                .during(() -> request.apply(node));
    }

    private void check(String inForce) {
        if (!inForce.equals(hash)) {
            throw new Refusal(Refusal.Code.UNAUTHORIZED, "that is not the operator's token");
        }
    }
}
