package org.harbinger.cluster.replica;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.cluster.GroupStatus;
import org.harbinger.cluster.wire.LeaderRequest;

/**
 * What a server waits for before its process ends: that others lead its groups, and that they have dropped any silent
 * voters, for which its {@link Gate} would otherwise wait at the next start.
 */
final class Departure {
    private static final long POLL_NANOS = Duration.ofMillis(20).toNanos();
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    private static final long NO_GROUP = -1;

    private final LocalServer server;
    private final Collection<Replica> replicas;
    private final long sinceNanos;
    private final Set<String> unanswered = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> ready = new CompletableFuture<>();

    /** {@code replicas} is a live view, which any thread may read. */
    Departure(LocalServer server, Collection<Replica> replicas) {
        this.server = server;
        this.replicas = replicas;
        this.sinceNanos = server.nowNanos();
    }

    /** Completes when there is nothing more to wait for, or no more time. */
    CompletableFuture<Void> await() {
        var question = LeaderRequest.newBuilder().setGroup(NO_GROUP).build().toByteString();
        List<String> peers = replicas.stream()
                .flatMap(replica -> replica.committedVoters().stream())
                .filter(voter -> !voter.equals(server.name()))
                .distinct()
                .sorted()
                .toList();
        unanswered.addAll(peers);
        for (String peer : peers) {
            server.rpc().call(peer, Services.LEADER, question, CALL_TIMEOUT).thenRun(() -> unanswered.remove(peer));
        }
        look();
        return ready;
    }

    /** Other leaders learn of the leaving from their next heartbeat, and may hand this server a group until then. */
    private void look() {
        long elapsedNanos = server.nowNanos() - sinceNanos;
        boolean done = elapsedNanos > 2 * ReplicaLane.TICK_NANOS
                && replicas.stream().noneMatch(replica -> hasLeadToGive(replica.status()) || awaitsRemoval(replica));
        if (done || elapsedNanos > TIMEOUT_NANOS) {
            ready.complete(null);
        } else {
            server.host().loops().getFirst().schedule(POLL_NANOS, this::look);
        }
    }

    private boolean hasLeadToGive(GroupStatus group) {
        return server.name().equals(group.leader())
                && group.voters().stream()
                        .anyMatch(voter ->
                                !voter.equals(server.name()) && !group.lagging().contains(voter));
    }

    private boolean awaitsRemoval(Replica replica) {
        List<String> voters = replica.committedVoters();
        int silent = (int) voters.stream().filter(unanswered::contains).count();
        return replica.isSound() && 2 * silent < voters.size() && blocksRestart(voters.size(), silent);
    }

    /** Whether the silent voters and one that restarts would be a majority, which keeps that one behind its gate. */
    static boolean blocksRestart(int voters, int silent) {
        return silent > 0 && 2 * (silent + 1) > voters;
    }
}
