package org.harbinger.runtime;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;

/**
 * An open file of a {@link Disk}, for one thread at a time. Writes are unbuffered, and one that fails may leave a part
 * of its bytes behind. Closing does not sync, and lets syncs that are under way finish.
 */
public abstract class AppendFile extends OutputStream {
    /** The file's length, with bytes that are not yet synced. */
    public abstract long size();

    /** Cuts the file to {@code sizeBytes}; durable from the next sync. */
    public abstract void truncate(long sizeBytes) throws IOException;

    /** Completes once everything written before the call is durable. Writing may go on meanwhile. */
    public abstract CompletableFuture<Void> sync();

    @Override
    public abstract void write(byte[] bytes, int offset, int length) throws IOException;

    @Override
    public final void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }
}
