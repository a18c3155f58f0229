package org.harbinger.cluster;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Whose frames this server takes: those of its own cluster, from a folder that no recovery has written off, and from the
 * one {@link Holder} of each name. The servers settle that among themselves, so it works while the metadata waits. The metadata
 * only spreads it. Thread-safe.
 */
public interface Roster {
    /** This process, with the tenure that it has reached. */
    Holder self();

    /** The id of this folder's cluster; 0 until it has heard from one. */
    long clusterId();

    /** The last forced recovery that this folder's contents are part of. */
    long epoch();

    /** The other servers that this one's command line names. */
    List<String> seeds();

    /** The servers that have just been heard to run on an empty folder, which has joined no cluster yet. */
    Set<String> serversWithoutCluster();

    /** Ties this folder to a cluster. Completes once that is on the disk. */
    CompletableFuture<Void> belongTo(long clusterId);

    /** Takes the metadata's record of who holds these names, unless a later holder has been heard. */
    void learn(Collection<Holder> holders);

    /** Takes this server's name over from a holder that is known to be gone. */
    void succeed(Holder gone);

    /**
     * Takes the metadata's record of recoveries. If this folder has been written off, it is set aside.
     *
     * @param writtenOff the epoch that last wrote each server off
     */
    void follow(long epoch, Map<String, Long> writtenOff);

    /** Calls on the seeds and one other server, and asks them where the {@code wanted} servers are. */
    void seek(Map<String, String> seeds, Collection<String> wanted);

    /** Sets how long the holder of a name must be silent before a folder at another address may have it. */
    void setTimeout(Function<String, Duration> byServer);

    /** Begins to set this folder aside, as if a recovery had written it off. */
    void setAside();

    /** Sets what else is to be forgotten when this folder is set aside, after its replicas. */
    void onSetAside(Supplier<CompletableFuture<Void>> forget);
}
