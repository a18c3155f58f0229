package org.harbinger.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/** Holds one reader's place in the feed. After any crash the file has a whole cursor: the last that was saved, or the one before. */
final class CursorFile implements AutoCloseable {
    private static final int MOST_BYTES = 16_384;

    private final Path file;
    private final FileChannel lock;

    /** Two readers that shared a file would each skip what the other had read, so the second is refused. */
    CursorFile(Path given) throws IOException {
        file = Files.exists(given) ? given.toRealPath() : given.toAbsolutePath();
        if (!Files.isDirectory(file.resolveSibling("")) || (Files.exists(file) && !Files.isRegularFile(file))) {
            throw new IOException(given + " must be a file, in a folder that exists");
        }
        lock = FileChannel.open(beside(".lock"), CREATE, WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new IOException("another reader is using " + given + "; give each its own --cursor-file");
        }
    }

    /** Null if the file is missing or empty. */
    @Nullable
    String read() throws IOException {
        if (!Files.exists(file)) {
            return null;
        }
        String text = Files.size(file) > MOST_BYTES
                ? "?"
                : new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                        .replace("\uFEFF", "")
                        .strip();
        if (!text.matches("[\\w-]*")) {
            throw new IOException(file + " holds something other than a cursor, and was left as it is");
        }
        return text.isEmpty() ? null : text;
    }

    void save(String cursor) throws IOException {
        Path draft = beside(".new");
        Files.writeString(draft, cursor + "\n", CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private Path beside(String ending) {
        return file.resolveSibling(file.getFileName() + ending);
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
