package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A machine that holds the highest number written to it, and a hash of every command that it has applied. */
final class Register implements StateMachine {
    /** Hears of every command applied. */
    @FunctionalInterface
    interface Observer {
        void applied(long group, long index, long history);
    }

    /** Makes the machine throw. */
    static final long POISON = -1;

    /** The machine of this group has snapshots of {@link #LARGE_BYTES}, and a longer log. */
    static final long LARGE_GROUP = 1_000_000;

    static final int LARGE_BYTES = 32 << 20;

    private final long group;
    private final Observer observer;
    volatile long value;
    volatile long history;
    boolean leading;
    int snapshots;
    int preparedRestores;
    int commands;

    Register(long group, Observer observer) {
        this.group = group;
        this.observer = observer;
    }

    static ByteString write(long value, int paddingBytes) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Long.BYTES + paddingBytes).putLong(value).array());
    }

    static long valueOf(ByteString bytes) {
        return bytes.asReadOnlyByteBuffer().getLong();
    }

    @Override
    public ByteString apply(long index, ByteString command) {
        long written = valueOf(command);
        if (written == POISON) {
            throw new IllegalStateException("poison");
        }
        long highest = Math.max(value, written);
        long hash = (history + written) * 0x9E3779B97F4A7C15L + index;
        value = highest;
        history = hash;
        commands++;
        observer.applied(group, index, hash);
        return write(highest, 0);
    }

    @Override
    public long[] keys(ByteString command) {
        return new long[] {valueOf(command)};
    }

    @Override
    public Snapshot snapshot() {
        byte[] state = ByteBuffer.allocate(16).putLong(value).putLong(history).array();
        snapshots++;
        return out -> out.write(group == LARGE_GROUP ? Arrays.copyOf(state, LARGE_BYTES) : state);
    }

    @Override
    public int maxTailEntries() {
        return StateMachine.super.maxTailEntries() * (group == LARGE_GROUP ? 4 : 1);
    }

    @Override
    public void restore(InputStream in) throws IOException {
        DataInputStream data = new DataInputStream(in);
        value = data.readLong();
        history = data.readLong();
        data.transferTo(OutputStream.nullOutputStream());
    }

    @Override
    public Restore prepareRestore(InputStream in) throws IOException {
        Restore rest = StateMachine.super.prepareRestore(in);
        return () -> {
            preparedRestores++;
            rest.finish();
        };
    }

    @Override
    public boolean inherit(StateMachine closed) {
        value = ((Register) closed).value;
        history = ((Register) closed).history;
        return true;
    }

    @Override
    public void leadershipChanged(boolean isLeading) {
        assertThat(isLeading).isNotEqualTo(leading);
        leading = isLeading;
    }

    @Override
    public ByteString readStamp() {
        return write(value, 0);
    }
}
