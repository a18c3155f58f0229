package org.harbinger.gateway;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that is read again when it changes. A version that cannot be used is reported once, and changes nothing. */
public final class WatchedFile<T> {
    private static final Logger LOG = LoggerFactory.getLogger(WatchedFile.class);

    public interface Reader<T> {
        T read() throws IOException;
    }

    private record Version(
            FileTime modified, long size, @Nullable Object inode) {}

    private final Path file;
    private final Reader<T> reader;
    private volatile T contents;
    private Optional<Version> lastRead;
    private Optional<Version> lastSeen;

    /** Whether the version that was last read could not be opened. Mending that, as with chmod, leaves the version as it is. */
    private boolean wasShut;

    /** Reads it for the first time, and throws if that fails. */
    public WatchedFile(Path file, Reader<T> reader) throws IOException {
        this.file = file;
        this.reader = reader;
        lastRead = versionOf(file);
        lastSeen = lastRead;
        contents = reader.read();
    }

    public T contents() {
        return contents;
    }

    /** Looks at the file each second, for as long as the process runs. */
    public void watch(Consumer<T> onChange) {
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("device-list", true))
                .scheduleWithFixedDelay(() -> poll(onChange), 1, 1, TimeUnit.SECONDS);
    }

    /** Takes up a version only once two calls in a row have found it, since a copy may be under way. */
    void poll(Consumer<T> onChange) {
        Optional<Version> found = versionOf(file);
        boolean settled = found.equals(lastSeen);
        lastSeen = found;
        boolean isRetry = found.equals(lastRead);
        if (!settled || (isRetry && !wasShut)) {
            return;
        }
        lastRead = found;
        wasShut = false;
        try {
            T changed = reader.read();
            if (versionOf(file).equals(found)) {
                onChange.accept(changed);
                contents = changed;
                LOG.info("Took up the changed {}", file);
            }
        } catch (IOException | RuntimeException unusable) {
            wasShut = unusable instanceof FileSystemException || unusable instanceof FileNotFoundException;
            if (!isRetry || !wasShut) {
                String why = found.isEmpty() ? "it is missing" : wasShut ? unusable.toString() : unusable.getMessage();
                LOG.warn("Cannot use the changed {}, so the last good version stays in force: {}", file, why);
            }
        }
    }

    private static Optional<Version> versionOf(Path file) {
        try {
            BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
            return Optional.of(new Version(found.lastModifiedTime(), found.size(), found.fileKey()));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
