package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import io.microraft.impl.statemachine.InternalCommitAware;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.cluster.StateMachine;
import org.harbinger.cluster.wire.Entry;
import org.harbinger.cluster.wire.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Makes every call to a group's {@link StateMachine}. MicroRaft would log a machine's exception and skip the entry, so
 * each call is guarded here, and a failure halts the process.
 */
final class MachineDriver implements io.microraft.statemachine.StateMachine, InternalCommitAware {
    /** A call that may fail. */
    @FunctionalInterface
    private interface Call<T> {
        T run() throws IOException;
    }

    private record Prepared(String file, StateMachine.Restore rest) {}

    private final Replica replica;
    private final StateMachine machine;
    private volatile int leadingTerm;
    private volatile @Nullable Prepared prepared;
    private int commandVersion;
    /** The machine has inherited the effects of all entries up to this one, so it may be ahead of what Raft has applied. */
    private long inheritedIndex;

    private boolean inheritanceDiscarded;

    MachineDriver(Replica replica, StateMachine machine) {
        this.replica = replica;
        this.machine = machine;
    }

    StateMachine machine() {
        return machine;
    }

    int commandVersion() {
        return commandVersion;
    }

    /** A folder whose `server` file was damaged no longer says which release it needs. */
    private ByteString apply(long index, Entry entry) {
        commandVersion = entry.getVersion();
        if (commandVersion > replica.server.config().versions().newest()) {
            throw new IllegalStateException(
                    "the log has cluster version " + commandVersion + ", which needs a newer release");
        }
        return machine.apply(index, entry.getCommand());
    }

    /** Thread-safe. */
    boolean isLeading() {
        return leadingTerm != 0;
    }

    /** Tells the machine if this replica has stopped leading. */
    void noteStepDown() {
        if (isLeading() && (!replica.core.isLeader() || replica.core.state.term() != leadingTerm)) {
            setLeadingTerm(0);
        }
    }

    /** Tells the machine, if it does not know yet, that this replica leads and has applied all earlier entries. */
    void noteLeading() {
        if (!isLeading()) {
            setLeadingTerm(replica.core.state.term());
        }
    }

    /** Thread-safe. */
    ByteString readStamp() {
        return guarded(machine::readStamp);
    }

    long @Nullable [] keys(ByteString command) {
        return guarded(() -> Optional.ofNullable(machine.keys(command))).orElse(null);
    }

    StateMachine.Snapshot capture() {
        return guarded(machine::snapshot);
    }

    /** Goes on with the state of a closed replica that had the same log, to save building it again. Call it before Raft starts. */
    void inheritFrom(Replica closed) {
        long index = Math.max(closed.core.state.lastApplied(), closed.driver.inheritedIndex);
        // A snapshot at a multiple of this cannot be put off, and would capture a later state than its index says.
        int period = machine.maxTailEntries();
        if (!closed.driver.inheritanceDiscarded
                && index / period == replica.store.snapshot().getIndex() / period
                && guarded(() -> machine.inherit(closed.driver.machine))) {
            inheritedIndex = index;
        }
    }

    /** Whether the machine's state is that of exactly the entries up to {@code index}, which Raft has applied. */
    boolean isAt(long index) {
        return index >= inheritedIndex && !inheritanceDiscarded;
    }

    /** Raft is cutting its log. If inherited entries go, the leader's snapshot must come before anything more is applied. */
    void noteDiscardedFrom(long index) {
        inheritanceDiscarded |= index <= inheritedIndex;
    }

    /** Reads a fetched snapshot in the background, so that installing it will not hold up the other groups of the loop. Thread-safe. */
    CompletableFuture<Void> prepareRestore(SnapshotInfo snapshot) {
        return CompletableFuture.runAsync(
                () -> prepared = guarded(() ->
                        new Prepared(snapshot.getFile(), replica.server.files().prepareRestore(snapshot, machine))),
                replica.server.host().fileWork());
    }

    void forgetPreparedRestore() {
        prepared = null;
    }

    private void restore(SnapshotInfo snapshot) throws IOException {
        Prepared ready = prepared;
        if (ready != null && ready.file.equals(snapshot.getFile())) {
            ready.rest.finish();
        } else {
            replica.server.files().restore(snapshot, machine);
        }
    }

    void close() {
        noteStepDown();
        machine.close();
    }

    private void setLeadingTerm(int term) {
        leadingTerm = term;
        guarded(() -> {
            machine.leadershipChanged(term != 0);
            return machine;
        });
    }

    @Override
    public Object runOperation(long index, Object operation) {
        noteStepDown();
        if (inheritanceDiscarded) {
            // Only the loss of a majority's disks replaces committed entries. The next process builds the state from
            // the log.
            replica.server
                    .host()
                    .halt(
                            "group " + replica.id() + " has lost an entry that was applied here",
                            new IllegalStateException());
        }
        replica.reads.beforeApply();
        EntryHolder holder = (EntryHolder) operation;
        holder.forgetKeys();
        Entry entry = holder.entry();
        ByteString result =
                entry.hasCommand() && index > inheritedIndex ? guarded(() -> apply(index, entry)) : ByteString.EMPTY;
        replica.compaction.applied(index);
        return result;
    }

    @Override
    public void onInternalCommit(long index) {
        replica.store.markSettled(index);
        replica.compaction.applied(index);
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        throw new IllegalStateException("Compaction has always taken this snapshot already");
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        noteStepDown();
        SnapshotInfo snapshot = (SnapshotInfo) chunks.getFirst();
        boolean fromLeader = index > replica.store.snapshot().getIndex();
        if (!snapshot.getFile().isEmpty() && (fromLeader || inheritedIndex == 0)) {
            inheritedIndex = 0;
            inheritanceDiscarded = false;
            guarded(() -> {
                restore(snapshot);
                return machine;
            });
        }
        if (fromLeader) {
            replica.store.install(snapshot);
        }
    }

    @Override
    public Object getNewTermOperation() {
        return new EntryHolder(
                Entry.newBuilder().setTerm(replica.core.state.term()).build());
    }

    private <T> T guarded(Call<T> call) {
        try {
            return call.run();
        } catch (IOException | RuntimeException | Error failure) {
            replica.server.host().halt("the state machine of group " + replica.id() + " failed", failure);
            throw new IllegalStateException("the process did not halt", failure);
        }
    }
}
