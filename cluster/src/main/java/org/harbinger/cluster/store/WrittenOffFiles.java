package org.harbinger.cluster.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what a folder held when a recovery wrote it off, which may be the last copy of some writes. Each file stays, as
 * {@code written-off-EPOCH-NAME}. Those that the server goes on using are copied, and snapshots are only renamed.
 */
public final class WrittenOffFiles {
    private static final Logger LOG = LoggerFactory.getLogger(WrittenOffFiles.class);
    private static final Pattern COPIED = Pattern.compile("(log|synced)-[0-9]+|map\\.(cache|changes)|server");
    private static final Pattern RENAMED = Pattern.compile("snapshot-[0-9]+-[0-9a-f]+");

    /** Made once the copies are whole, so that a second try does not replace them with what the first one left. */
    private static final String MARK = "copied";

    private final Host host;
    private final Disk disk;
    private final String prefix;

    public WrittenOffFiles(Host host, long epoch) {
        this.host = host;
        this.disk = host.disk();
        this.prefix = "written-off-" + epoch + "-";
    }

    /** Whether this folder is made of such files, copied without their prefix so as to be read. */
    public static CompletableFuture<Boolean> areBeingRead(Host host) {
        return CompletableFuture.supplyAsync(() -> list(host.disk()).contains(MARK), host.fileWork());
    }

    /** Tries once, in the background. It is safe to repeat, also after a crash. */
    public CompletableFuture<Void> keep() {
        return CompletableFuture.supplyAsync(() -> list(disk), host.fileWork()).thenCompose(files -> {
            CompletableFuture<Void> steps = CompletableFuture.allOf();
            if (!files.contains(prefix + MARK)) {
                for (String name : matching(files, COPIED)) {
                    steps = steps.thenComposeAsync(_ -> copy(name), host.fileWork());
                }
                steps = steps.thenComposeAsync(_ -> mark(), host.fileWork());
            }
            for (String name : matching(files, RENAMED)) {
                steps = steps.thenComposeAsync(_ -> disk.rename(name, prefix + name), host.fileWork());
            }
            return steps.thenRun(() -> LOG.warn("What this server held is kept in the files {}*", prefix));
        });
    }

    private static List<String> list(Disk disk) {
        try {
            return disk.list();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static List<String> matching(List<String> files, Pattern pattern) {
        return files.stream().filter(pattern.asMatchPredicate()).toList();
    }

    private CompletableFuture<Void> copy(String name) {
        try (AppendFile copy = disk.append(prefix + name)) {
            copy.truncate(0);
            copy.write(FileContents.read(disk, name, true).bytes());
            return copy.sync();
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    private CompletableFuture<Void> mark() {
        try (AppendFile mark = disk.append(prefix + MARK)) {
            return mark.sync();
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }
}
