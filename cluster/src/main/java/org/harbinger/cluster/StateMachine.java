package org.harbinger.cluster;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one group. Every method but {@link #readStamp} and {@link #prepareRestore} is called on the group's loop. A method that
 * throws halts the process, since carrying on would let replicas differ: refuse a bad command through its result.
 */
public interface StateMachine {
    /** Applies a command that is fsynced on a majority. Indexes rise, with gaps. The result goes to the proposer. */
    ByteString apply(long index, ByteString command);

    /**
     * What the leader logs for a command that has reached it, which may have been on its way for any time. Nothing else is logged in
     * between. Null refuses the command as {@code BUSY}, so that its sender tries again.
     */
    default @Nullable ByteString beforeLogging(ByteString command) {
        return command;
    }

    /**
     * Names what a logged command may change, for {@link Group#readNow}; null for everything. The commands between the
     * last one applied and this one all have keys, and it is asked again once any of them has been applied.
     */
    default long @Nullable [] keys(ByteString command) {
        return null;
    }

    /** Captures the state quickly. Later commands must not change what the capture writes. */
    Snapshot snapshot();

    /** Replaces the whole state, empty or not, with what a {@link Snapshot} wrote. The stream is buffered. */
    void restore(InputStream in) throws IOException;

    /**
     * Does the slow part of {@link #restore} in the background, and gives the rest, which may never be run. The loop goes on using
     * the machine meanwhile, so this must not touch its state.
     */
    default Restore prepareRestore(InputStream in) throws IOException {
        byte[] bytes = in.readAllBytes();
        return () -> restore(new ByteArrayInputStream(bytes));
    }

    /**
     * Takes over the state of this group's last machine on this server, which has been closed, and says whether it did. If so, the
     * snapshot and the commands that the state covers are skipped. Only an empty machine is asked.
     */
    default boolean inherit(StateMachine closed) {
        return false;
    }

    /** Called with true once this replica leads and has applied every earlier entry, and with false when it stops. */
    default void leadershipChanged(boolean leading) {}

    /**
     * The leader's bytes for a batch of confirmed reads: see {@link ReadPoint}. Called often and on any thread, so keep
     * it small.
     */
    default ByteString readStamp() {
        return ByteString.EMPTY;
    }

    /**
     * How many entries the log has room for, each of which takes a few bytes of heap even while it is unused. A snapshot is taken when
     * half are used, so a machine whose state can be very large needs more. All replicas of a group must agree.
     */
    default int maxTailEntries() {
        return 16_384;
    }

    /** The replica has left this server, or the server is stopping. Nothing is called afterwards. */
    default void close() {}

    /** An immutable capture of the state. */
    @FunctionalInterface
    interface Snapshot {
        /** Runs in the background, and again if the disk was full. The stream is buffered; do not close it. */
        void writeTo(OutputStream out) throws IOException;
    }

    /** The last step of a restore, for the group's loop. */
    @FunctionalInterface
    interface Restore {
        void finish() throws IOException;
    }

    /** Makes the empty machine of a replica. */
    @FunctionalInterface
    interface Factory {
        /**
         * Called on the group's loop. The machine may keep {@code group}, but until this returns may ask it only for
         * its id, descriptor and loop.
         */
        StateMachine create(Group group);
    }
}
