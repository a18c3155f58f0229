package org.harbinger.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One process's flat folder of append-only files. Any thread may use it.
 *
 * <p>Every change is visible at once, but a crash may undo what has not been synced: a file keeps its synced bytes and
 * some prefix of the rest, whose end may be garbage. Futures complete on a thread of the disk's own, so move to a loop
 * before touching its state. A full disk throws, or fails the future with, an {@link IOException}.
 */
public interface Disk {
    /** The names of all files, sorted. */
    List<String> list() throws IOException;

    /** Reads from the start; buffered. Throws {@link java.nio.file.NoSuchFileException} if there is no such file. */
    InputStream read(String name) throws IOException;

    /** Opens a file for appending, and creates it if it is missing. A new file's name lasts from its first sync. */
    AppendFile append(String name) throws IOException;

    /** Atomically replaces {@code to} with {@code from}; the future completes once that is durable. */
    CompletableFuture<Void> rename(String from, String to);

    /** Deletes a file if it exists. Streams that are reading it carry on. A crash may bring it back. */
    void delete(String name) throws IOException;

    /** How much more this process could write. */
    default long freeBytes() throws IOException {
        return Long.MAX_VALUE;
    }
}
