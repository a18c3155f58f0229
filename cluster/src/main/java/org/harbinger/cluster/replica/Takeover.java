package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Entry;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.Member;
import org.harbinger.cluster.wire.Membership;
import org.harbinger.cluster.wire.MembershipChange;
import org.harbinger.cluster.wire.RecoveryRequest;

/**
 * The operator's way on when a majority of a group is gone: the most complete surviving replica becomes the only voter
 * of a new generation. Raft's promises end there, so the generation fences off every replica from before.
 */
final class Takeover {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private record Survivor(String server, Envelope answer) {}

    private static final Comparator<Survivor> BEST = Comparator.<Survivor>comparingLong(
                    survivor -> survivor.answer.getGeneration())
            .thenComparing(survivor -> survivor.answer.getStanding().getLast(), RaftModels.COMPLETENESS);

    private Takeover() {}

    /** Picks the survivor and tells it to take over. All must answer, since a silent one may be the best. Thread-safe. */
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
                    Survivor best = choose(
                            group, answers.stream().map(CompletableFuture::join).toList());
                    // The wall clock orders two recoveries of which neither has heard of the other.
                    long generation = Math.max(
                            best.answer.getGeneration() + 1,
                            server.host().clock().wallMillis());
                    return call(
                            server,
                            best.server,
                            question.toBuilder()
                                    .setGeneration(generation)
                                    .setFirstCommand(firstCommand)
                                    .build());
                })
                .thenApply(Survivor::server);
    }

    private static Survivor choose(long group, List<Survivor> survivors) {
        if (survivors.stream()
                .anyMatch(survivor -> survivor.answer.getStanding().getVouches())) {
            throw new ClusterException(Reason.FAILED, "group " + group + " has a leader, and needs no recovery");
        }
        return survivors.stream()
                .filter(survivor -> survivor.answer.getStanding().getHasReplica())
                .max(BEST)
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
        if (replica != null && request.getGeneration() > replica.generation()) {
            lane.replace(replica, alone(replica, request));
            replica = lane.replica(request.getGroup());
        }
        if (replica == null) {
            throw new ClusterException(Reason.FAILED, "there is no replica of group " + request.getGroup());
        }
        Envelope answer = replica.envelope()
                .setGeneration(replica.generation())
                .setStanding(replica.gate.standing(0).setVouches(replica.isLeading()))
                .build();
        CompletableFuture<Envelope> durable = new CompletableFuture<>();
        replica.store.whenDurable(() -> durable.complete(answer));
        return durable;
    }

    /** The replica's whole log, committed or not, then a membership of itself alone, then the first command. */
    private static Checkpoint alone(Replica replica, RecoveryRequest request) {
        Checkpoint.Builder contents = replica.store.contents().toBuilder();
        int term = replica.core.state.term() + 1;
        contents.setState(contents.getState().toBuilder()
                .setTerm(term)
                .clearVotedFor()
                .setIncomplete(false)
                .setCharter(replica.store.charter().toBuilder().setGeneration(request.getGeneration())));
        Member self = replica.seat.toMember();
        contents.addEntries(Entry.newBuilder()
                .setTerm(term)
                .setChange(MembershipChange.newBuilder()
                        .setKind(MembershipChange.Kind.PROMOTE)
                        .setSubject(self)
                        .setResult(Membership.newBuilder()
                                .setIndex(replica.core.lastIndex() + 1)
                                .addVoters(self))));
        if (!request.getFirstCommand().isEmpty()) {
            contents.addEntries(Entry.newBuilder().setTerm(term).setCommand(request.getFirstCommand()));
        }
        return contents.build();
    }
}
