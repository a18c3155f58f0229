package org.harbinger.cluster.replica;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.cluster.store.Checkpoints;
import org.harbinger.cluster.store.SharedLog;
import org.harbinger.cluster.wire.Charter;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Entry;
import org.harbinger.cluster.wire.EntryRun;
import org.harbinger.cluster.wire.LogRecord;
import org.harbinger.cluster.wire.Member;
import org.harbinger.cluster.wire.ReplicaState;
import org.harbinger.cluster.wire.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * One replica's share of the {@link SharedLog}. Every method only queues a record, though MicroRaft takes its return to
 * mean that it is durable, so whatever would tell others of that state must wait in {@link #whenDurable}.
 *
 * <p>It keeps the entries since the last durable snapshot, whose bytes it shares with MicroRaft's log, so that it can
 * write a checkpoint at any moment without reading the disk.
 */
final class ReplicaStore implements RaftStore {
    /** About what the objects around one entry take on the heap. */
    private static final int ENTRY_OVERHEAD_BYTES = 160;

    private final Replica replica;
    private final ArrayList<Entry> tail;
    private ReplicaState state;
    private @Nullable Checkpoint predecessor;
    private long tailBytes;
    private long lastTicket = SharedLog.RECOVERED;
    private long checkpointTicket;
    private long voteTicket;

    ReplicaStore(Replica replica, Checkpoint checkpoint) {
        this.replica = replica;
        this.state = checkpoint.getState();
        this.tail = new ArrayList<>(checkpoint.getEntriesList());
        this.predecessor = checkpoint.hasPredecessor() ? checkpoint.getPredecessor() : null;
        this.tailBytes = weigh(tail);
    }

    Charter charter() {
        return state.getCharter();
    }

    SnapshotInfo snapshot() {
        return state.getSnapshot();
    }

    boolean isIncomplete() {
        return state.getIncomplete();
    }

    /** Whether a recovery could go on only from a part of what this server was to hold. */
    boolean hasOnlyAPart() {
        return isIncomplete() && (predecessor == null || predecessor.getState().getIncomplete());
    }

    boolean isSuperseded() {
        return state.getSupersededBy() != 0;
    }

    /** Whether it is superseded by a takeover that may never have happened. */
    boolean isOnlyStopped() {
        return state.getOnlyStopped();
    }

    long latestKnownGeneration() {
        return Math.max(charter().getGeneration(), state.getSupersededBy());
    }

    long tailBytes() {
        return tailBytes;
    }

    long lastIndex() {
        return snapshot().getIndex() + tail.size();
    }

    int tailEntries() {
        return tail.size();
    }

    /** Runs {@code task} on the loop once all that has been stored so far is durable. Tasks keep their order. */
    void whenDurable(Runnable task) {
        replica.lane.whenDurable(lastTicket, task);
    }

    /** Asks the log, since the lane hears of the disk only while some task waits for it. */
    boolean isDurable() {
        return lastTicket <= replica.server.log().durableTicket();
    }

    /** Whether the last vote is durable, be it for another or for this replica itself. */
    boolean isVoteDurable() {
        return replica.lane.isDurable(voteTicket);
    }

    Checkpoint contents() {
        Checkpoint.Builder contents = Checkpoint.newBuilder().setState(state).addAllEntries(tail);
        return (predecessor == null ? contents : contents.setPredecessor(predecessor)).build();
    }

    /** Lets the replica of an earlier generation go, once this one holds all that the recovery kept. */
    void releasePredecessor() {
        if (predecessor != null && lastIndex() >= charter().getStartIndex()) {
            String file = predecessor.getState().getSnapshot().getFile();
            predecessor = null;
            checkpoint();
            deleteWhenDurable(file);
        }
    }

    void checkpoint() {
        write(LogRecord.newBuilder().setCheckpoint(contents()));
        checkpointTicket = lastTicket;
    }

    /**
     * Lets old segments go. The log asks at each new segment until it has the checkpoint, so a second copy of one that
     * is still queued would fill more segments, and be asked for again, without end.
     */
    void checkpointUnlessQueued() {
        if (checkpointTicket <= replica.server.log().durableTicket()) {
            checkpoint();
        }
    }

    long settledIndex() {
        return state.getSettledIndex();
    }

    /** Remembers that a change of members is committed, or a restart would wait for a server that it removed. */
    void markSettled(long index) {
        if (index > settledIndex()) {
            save(state.toBuilder().setSettledIndex(index));
        }
    }

    List<Member> fenced() {
        return state.getFencedList();
    }

    void setFenced(List<Member> members) {
        if (!members.equals(fenced())) {
            save(state.toBuilder().clearFenced().addAllFenced(members));
        }
    }

    void markComplete() {
        if (state.getIncomplete()) {
            save(state.toBuilder().setIncomplete(false));
        }
    }

    /** Makes a synced snapshot of this replica's own the base of its log, unless a later one is already. */
    void compact(SnapshotInfo snapshot) {
        long covered = snapshot.getIndex() - snapshot().getIndex();
        if (covered > 0) {
            rebase(snapshot, (int) covered);
        } else {
            replica.server.files().delete(snapshot.getFile());
        }
    }

    /** Replaces the whole log with a synced snapshot from the leader. */
    void install(SnapshotInfo snapshot) {
        rebase(snapshot, tail.size());
    }

    /** Deletes the replica from the disk. */
    void drop() {
        write(LogRecord.newBuilder().setDropped(true));
        Checkpoints.files(contents()).forEach(this::deleteWhenDurable);
    }

    private void rebase(SnapshotInfo snapshot, int coveredEntries) {
        String replaced = snapshot().getFile();
        remove(0, coveredEntries);
        tail.trimToSize();
        state = state.toBuilder().setSnapshot(snapshot).build();
        checkpoint();
        deleteWhenDurable(replaced);
    }

    private void deleteWhenDurable(String file) {
        whenDurable(() -> replica.server.files().delete(file));
    }

    private void save(ReplicaState.Builder next) {
        state = next.build();
        write(LogRecord.newBuilder().setState(state));
    }

    private void write(LogRecord.Builder record) {
        lastTicket = replica.lane.append(record.setGroup(replica.id()).build());
    }

    private void remove(int from, int to) {
        List<Entry> removed = tail.subList(from, to);
        tailBytes -= weigh(removed);
        removed.clear();
    }

    private static long weigh(List<Entry> entries) {
        long bytes = 0;
        for (Entry entry : entries) {
            bytes += ENTRY_OVERHEAD_BYTES + entry.getCommand().size();
        }
        return bytes;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState term) {
        ReplicaState.Builder next = state.toBuilder().setTerm(term.getTerm()).clearVotedFor();
        save(term.getVotedFor() instanceof Seat candidate ? next.setVotedFor(candidate.toMember()) : next);
        if (term.getVotedFor() != null) {
            voteTicket = lastTicket;
            whenDurable(() -> {}); // The lane hears of the disk only while some task waits for it.
        }
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        try {
            append(entries);
        } catch (Error failure) {
            // MicroRaft stops for an exception, but would only log this, and give the tail the same entries again.
            replica.server.host().halt("group " + replica.id() + " could not store its entries", failure);
        }
    }

    private void append(List<LogEntry> entries) {
        EntryRun.Builder run =
                EntryRun.newBuilder().setFirstIndex(entries.getFirst().getIndex());
        entries.forEach(entry -> run.addEntries(RaftModels.entry(entry)));
        EntryRun built = run.build();
        tail.addAll(built.getEntriesList());
        tailBytes += weigh(built.getEntriesList());
        write(LogRecord.newBuilder().setRun(built));
        if (replica.core.isLeader()) {
            replica.followers.appended(entries.getLast());
        }
    }

    /** Writes nothing: the run or the snapshot that always follows replaces these entries in one record. */
    @Override
    public void truncateLogEntriesFrom(long index) {
        replica.driver.noteDiscardedFrom(index);
        remove((int) (index - snapshot().getIndex() - 1), tail.size());
    }

    // The rest follows from the checkpoint, or happens when a snapshot file is durable.

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    @Override
    public void flush() {}
}
