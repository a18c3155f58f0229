package org.harbinger.cluster.replica;

import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import org.harbinger.cluster.wire.Append;
import org.harbinger.cluster.wire.Ballot;
import org.harbinger.cluster.wire.Candidacy;
import org.harbinger.cluster.wire.Entry;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.Position;
import org.harbinger.cluster.wire.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Converts between MicroRaft's messages and envelopes. */
final class Messages {
    private Messages() {}

    /** The body of a message that needs no knowledge of its replica, or null. */
    static Envelope.@Nullable Builder encode(RaftMessage message) {
        Envelope.Builder out = Envelope.newBuilder().setTerm(message.getTerm());
        return switch (message) {
            case PreVoteRequest m ->
                out.setCandidacy(Candidacy.newBuilder()
                        .setPreVote(true)
                        .setLast(RaftModels.position(m.getLastLogTerm(), m.getLastLogIndex())));
            case VoteRequest m ->
                out.setCandidacy(Candidacy.newBuilder()
                        .setSticky(m.isSticky())
                        .setLast(RaftModels.position(m.getLastLogTerm(), m.getLastLogIndex())));
            case PreVoteResponse m ->
                out.setBallot(Ballot.newBuilder().setPreVote(true).setGranted(m.isGranted()));
            case VoteResponse m -> out.setBallot(Ballot.newBuilder().setGranted(m.isGranted()));
            default -> null;
        };
    }

    /** An envelope addressed back to the sender of {@code in}, from the seat that it meant. */
    static Envelope.Builder replyTo(Envelope in) {
        return Envelope.newBuilder()
                .setGroup(in.getGroup())
                .setGeneration(in.getGeneration())
                .setFromId(in.getToId())
                .setToId(in.getFromId());
    }

    static RaftMessage append(Seat from, Envelope in, List<Entry> entries) {
        Append append = in.getAppend();
        return RaftModels.FACTORY
                .createAppendEntriesRequestBuilder()
                .setGroupId(in.getGroup())
                .setSender(from)
                .setTerm(in.getTerm())
                .setPreviousLogTerm(append.getPreviousTerm())
                .setPreviousLogIndex(append.getPreviousIndex())
                .setCommitIndex(append.getCommitIndex())
                .setFlowControlSequenceNumber(append.getFlow())
                .setLogEntries(RaftModels.logEntries(append.getPreviousIndex() + 1, entries))
                .build();
    }

    /** An offer, or with {@code fetched} the whole snapshot. */
    static RaftMessage offer(Seat from, Envelope in, @Nullable SnapshotInfo fetched) {
        SnapshotInfo offer = in.getOffer();
        return RaftModels.FACTORY
                .createInstallSnapshotRequestBuilder()
                .setGroupId(in.getGroup())
                .setSender(from)
                .setTerm(in.getTerm())
                .setSenderLeader(true)
                .setSnapshotTerm(offer.getTerm())
                .setSnapshotIndex(offer.getIndex())
                .setTotalSnapshotChunkCount(1)
                .setSnapshotChunk(fetched == null ? null : RaftModels.chunk(fetched))
                .setSnapshottedMembers(List.of(from))
                .setGroupMembersView(RaftModels.view(offer.getMembers()))
                .build();
    }

    static RaftMessage candidacy(Seat from, Envelope in) {
        Position last = in.getCandidacy().getLast();
        if (in.getCandidacy().getPreVote()) {
            return RaftModels.FACTORY
                    .createPreVoteRequestBuilder()
                    .setGroupId(in.getGroup())
                    .setSender(from)
                    .setTerm(in.getTerm())
                    .setLastLogTerm(last.getTerm())
                    .setLastLogIndex(last.getIndex())
                    .build();
        }
        return RaftModels.FACTORY
                .createVoteRequestBuilder()
                .setGroupId(in.getGroup())
                .setSender(from)
                .setTerm(in.getTerm())
                .setLastLogTerm(last.getTerm())
                .setLastLogIndex(last.getIndex())
                .setSticky(in.getCandidacy().getSticky())
                .build();
    }

    static RaftMessage ballot(Seat from, Envelope in) {
        if (in.getBallot().getPreVote()) {
            return RaftModels.FACTORY
                    .createPreVoteResponseBuilder()
                    .setGroupId(in.getGroup())
                    .setSender(from)
                    .setTerm(in.getTerm())
                    .setGranted(in.getBallot().getGranted())
                    .build();
        }
        return RaftModels.FACTORY
                .createVoteResponseBuilder()
                .setGroupId(in.getGroup())
                .setSender(from)
                .setTerm(in.getTerm())
                .setGranted(in.getBallot().getGranted())
                .build();
    }

    static RaftMessage takeOver(Seat from, Envelope in) {
        return RaftModels.FACTORY
                .createTriggerLeaderElectionRequestBuilder()
                .setGroupId(in.getGroup())
                .setSender(from)
                .setTerm(in.getTerm())
                .setLastLogTerm(in.getTakeOver().getTerm())
                .setLastLogIndex(in.getTakeOver().getIndex())
                .build();
    }
}
