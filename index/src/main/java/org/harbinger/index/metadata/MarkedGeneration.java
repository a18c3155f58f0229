package org.harbinger.index.metadata;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.cluster.store.WrittenOffFiles;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps a {@link GenerationMark} at the metadata's generation. It follows only metadata that has a leader, since a copy that
 * a waiting server hands out may be the old cluster's. It rises once the folder has that generation too, so a crash never leaves it ahead.
 */
final class MarkedGeneration {
    private static final Logger LOG = LoggerFactory.getLogger(MarkedGeneration.class);
    private static final long RETRY_NANOS = Duration.ofMillis(200).toNanos();
    private static final long UNWRITABLE_RETRY_NANOS = Duration.ofSeconds(30).toNanos();

    private final Host host;
    private final MetadataCache metadata;
    private final GenerationMark mark;
    private volatile @Nullable ClusterGeneration marked;

    // Only for the metadata loop.
    private @Nullable ClusterGeneration inFolder;
    private boolean following;
    private boolean complained;

    MarkedGeneration(Host host, MetadataCache metadata, GenerationMark mark) {
        this.host = host;
        this.metadata = metadata;
        this.mark = mark;
        this.marked = mark.read();
    }

    /** The mark for this metadata. After a recovery it is one lower until there is a second voter, as it is for a founder. */
    static ClusterGeneration of(Topology topology) {
        ClusterGeneration generation = topology.generation();
        return Forks.endInRecovery(topology.cluster())
                ? new ClusterGeneration(generation.cluster(), generation.number() - 1)
                : generation;
    }

    void start() {
        metadata.listen(_ -> follow());
        metadata.loop().execute(this::follow);
    }

    /** 0 if the mark is of another cluster. Any thread may ask. */
    long numberIn(long clusterId) {
        ClusterGeneration last = marked;
        return last != null && last.cluster() == clusterId ? last.number() : 0;
    }

    private void follow() {
        Topology seen = metadata.topology();
        long number = numberIn(seen.clusterId());
        if (following || seen.version() == 0 || of(seen).number() == number) {
            return;
        }
        following = true;
        metadata.refresh()
                .thenComposeAsync(due -> saveInFolder(of(due)), metadata.loop())
                .thenCompose(this::writeUnlessRescuing)
                .whenCompleteAsync((_, failure) -> followAgain(failure), metadata.loop());
    }

    private CompletableFuture<ClusterGeneration> saveInFolder(ClusterGeneration due) {
        CompletableFuture<Void> saved = due.equals(inFolder)
                ? Futures.done()
                : metadata.flush()
                        .thenRunAsync(
                                () -> {
                                    inFolder = due;
                                    complained = false;
                                },
                                metadata.loop());
        return saved.thenApply(_ -> due);
    }

    /** A folder of written-off files may be run with the credentials of the real server, whose mark it must leave alone. */
    private CompletableFuture<Void> writeUnlessRescuing(ClusterGeneration reached) {
        return WrittenOffFiles.areBeingRead(host)
                .thenAcceptAsync(
                        isRescue -> {
                            if (!isRescue) {
                                write(reached);
                            }
                            marked = reached;
                        },
                        host.fileWork());
    }

    private void write(ClusterGeneration reached) {
        try {
            mark.write(reached);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void followAgain(@Nullable Throwable failure) {
        long pauseNanos = failure == null ? 0 : RETRY_NANOS;
        if (failure != null && Futures.cause(failure) instanceof UncheckedIOException unwritable) {
            pauseNanos = UNWRITABLE_RETRY_NANOS;
            Level level = metadata.topology().epoch() > 0 ? Level.WARN : Level.INFO;
            LOG.atLevel(complained ? Level.DEBUG : level)
                    .log(
                            "Cannot note the cluster's generation beside the credentials, where it would show up an old copy of"
                                    + " the data folder: {}",
                            unwritable.getMessage());
            complained = true;
        }
        metadata.loop().schedule(pauseNanos, () -> {
            following = false;
            follow();
        });
    }
}
