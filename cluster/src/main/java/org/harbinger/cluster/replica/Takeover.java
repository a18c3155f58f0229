package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.store.Checkpoints;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Entry;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.Member;
import org.harbinger.cluster.wire.Membership;
import org.harbinger.cluster.wire.MembershipChange;
import org.harbinger.cluster.wire.RecoveryRequest;
import org.harbinger.cluster.wire.ReplicaState;

/**
 * The operator's way on when a majority of a group is gone: the most complete surviving replica becomes the only voter
 * of a new generation. Raft's promises end there, so the generation fences off every replica from before: see
 * {@link Generations}.
 */
final class Takeover {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private record Survivor(String server, Envelope answer) {}

    private Takeover() {}

    /**
     * Picks the survivor, tells it to take over, and then tells the others. All must answer at first, since a silent one may be the
     * best. Thread-safe.
     */
    static CompletableFuture<String> run(
            LocalServer server, long group, List<String> servers, ByteString firstCommand) {
        RecoveryRequest question = RecoveryRequest.newBuilder().setGroup(group).build();
        List<CompletableFuture<Survivor>> answers = servers.stream()
                .map(name -> call(server, name, question).exceptionally(failure -> {
                    if (ClusterException.of(failure).reason() != Reason.FAILED) {
                        throw ClusterException.of(failure);
                    }
                    return new Survivor(name, Envelope.getDefaultInstance()); // It answered that it has no replica.
                }))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> {
                    List<Survivor> survivors =
                            answers.stream().map(CompletableFuture::join).toList();
                    Survivor best = choose(group, survivors);
                    long latest = survivors.stream()
                            .mapToLong(survivor -> survivor.answer.getGeneration())
                            .max()
                            .orElseThrow();
                    // The wall clock orders two recoveries of which neither has heard of the other.
                    long generation = Math.max(latest + 1, server.host().clock().wallMillis());
                    RecoveryRequest order = question.toBuilder()
                            .setGeneration(generation)
                            .setFirstCommand(firstCommand)
                            .build();
                    RecoveryRequest news =
                            question.toBuilder().setSupersededBy(generation).build();
                    return call(server, best.server, order)
                            .thenCompose(_ -> CompletableFuture.allOf(servers.stream()
                                    .filter(other -> !other.equals(best.server))
                                    .map(other -> call(server, other, news).handle((_, _) -> other))
                                    .toArray(CompletableFuture<?>[]::new)))
                            .thenApply(_ -> best.server);
                });
    }

    /** Thread-safe. */
    static CompletableFuture<Void> stopAll(LocalServer server, long group, List<String> servers) {
        RecoveryRequest request =
                RecoveryRequest.newBuilder().setGroup(group).setStops(true).build();
        return CompletableFuture.allOf(
                servers.stream().map(name -> call(server, name, request)).toArray(CompletableFuture<?>[]::new));
    }

    private static Survivor choose(long group, List<Survivor> survivors) {
        if (survivors.stream()
                .anyMatch(survivor -> survivor.answer.getStanding().getVouches())) {
            throw new ClusterException(Reason.FAILED, "group " + group + " has a leader, and needs no recovery");
        }
        return survivors.stream()
                .filter(survivor -> survivor.answer.getStanding().getHasReplica())
                .max(Comparator.comparing(survivor -> survivor.answer.getStanding(), Generations.WORTH))
                .orElseThrow(() ->
                        new ClusterException(Reason.FAILED, "none of the servers has a replica of group " + group));
    }

    private static CompletableFuture<Survivor> call(LocalServer server, String name, RecoveryRequest request) {
        return server.rpc()
                .call(name, Services.RECOVER, request.toByteString(), TIMEOUT)
                .thenApply(reply -> new Survivor(name, Services.parse(Envelope.parser(), reply)));
    }

    /** The survivor's side, on the group's loop. */
    static CompletableFuture<Envelope> serve(ReplicaLane lane, RecoveryRequest request) {
        Replica replica = lane.replica(request.getGroup());
        if (replica != null && request.getStops()) {
            replica.generations.stop();
            replica = lane.replica(request.getGroup());
        } else if (replica != null && request.getSupersededBy() > replica.generation()) {
            replica.generations.meetLater(Envelope.newBuilder()
                    .setGeneration(request.getSupersededBy())
                    .build());
            replica = lane.replica(request.getGroup());
        } else if (replica != null && request.getGeneration() > replica.store.latestKnownGeneration()) {
            Checkpoint contents = alone(Generations.best(replica.store.contents()), replica.seat.server(), request);
            lane.restart(replica, contents, new Survey.Bar(contents.getState().getTerm(), Checkpoints.last(contents)));
            replica = lane.replica(request.getGroup());
        }
        if (replica == null) {
            throw new ClusterException(Reason.FAILED, "there is no replica of group " + request.getGroup());
        }
        Envelope answer = replica.envelope()
                .setGeneration(replica.store.latestKnownGeneration())
                .setStanding(Generations.describe(Generations.best(replica.store.contents()))
                        .setVouches(replica.isLeading()))
                .build();
        CompletableFuture<Envelope> durable = new CompletableFuture<>();
        replica.store.whenDurable(() -> durable.complete(answer));
        return durable;
    }

    /** The replica's whole log, committed or not, then a membership of itself alone, then the first command. */
    private static Checkpoint alone(Checkpoint survivor, String server, RecoveryRequest request) {
        ReplicaState before = survivor.getState();
        int term = before.getTerm() + 1;
        long startIndex = Checkpoints.last(survivor).getIndex() + 1;
        // Seats are ordered by the log, so one that was added in an entry which is now lost must move back.
        Member self = new Seat(server, Math.min(before.getMemberId(), startIndex)).toMember();
        Checkpoint.Builder contents = survivor.toBuilder()
                .setState(before.toBuilder()
                        .setTerm(term)
                        .clearVotedFor()
                        .clearFenced()
                        .setIncomplete(false)
                        .clearSupersededBy()
                        .clearOnlyStopped()
                        .setMemberId(self.getId())
                        .setCharter(before.getCharter().toBuilder()
                                .setGeneration(request.getGeneration())
                                .setStartIndex(startIndex)
                                .setEarlierGeneration(
                                        Generations.describe(survivor).getLogGeneration())));
        contents.addEntries(Entry.newBuilder()
                .setTerm(term)
                .setChange(MembershipChange.newBuilder()
                        .setResult(Membership.newBuilder().setIndex(startIndex).addVoters(self))));
        if (!request.getFirstCommand().isEmpty()) {
            contents.addEntries(Entry.newBuilder().setTerm(term).setCommand(request.getFirstCommand()));
        }
        return contents.build();
    }
}
