package org.harbinger.cluster;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.harbinger.cluster.wire.Fork;
import org.harbinger.cluster.wire.History;

/**
 * Whose frames this server takes: those of its own cluster and history, from a folder that no recovery has written off, and
 * from the one {@link Holder} of each name. The servers settle that among themselves, so it works while the metadata waits. The
 * metadata only spreads it. Thread-safe.
 */
public interface Roster {
    /** What this server's own metadata says. Any thread may ask, and some questions come with every frame. */
    interface Knowledge {
        /** Whether this folder takes its server for the only voter on the metadata. */
        boolean votesAlone();

        boolean listsOtherServers();

        /** Whether the metadata has a leader. */
        boolean serves();

        /** Whether this server has a whole replica of the metadata, and was not stopped for long enough to miss a recovery. */
        boolean ranAllAlong();

        /** Whether this folder has no copy of the metadata yet, and so cannot tell that a recovery is void. */
        boolean lacksMetadata();

        boolean hasRemoved(String server);

        /** Whether a recovery rested on a replaced token or on folders that had left the cluster, or overlooked most of its voters. */
        boolean isVoid(Fork recovery);

        /** The other servers from which a recovery could force the metadata, its voters first. */
        List<Holder> possibleSurvivors();

        /** Hears that another history may be the true one, just before this server's replicas go back behind their gates. */
        void doubtOwnHistory();
    }

    /**
     * The servers that have just been heard, and take no part.
     *
     * @param empty those on an empty folder, which has joined no cluster yet
     * @param rivals those with another history of this cluster
     * @param mayJoin whether the empty ones may join through this server. One that would lead again unasked lets none, since
     *     it would do the same on a copy of its folder from before they came.
     */
    record Outsiders(Set<String> empty, Set<String> rivals, boolean mayJoin) {
        public static final Outsiders NONE = new Outsiders(Set.of(), Set.of(), true);
    }

    /** This process, with the tenure that it has reached. */
    Holder self();

    /** The id of this folder's cluster; 0 until it has heard from one. */
    long clusterId();

    /** The last forced recovery that this folder's contents are part of. */
    long epoch();

    /** The history that this folder's contents are part of. */
    History history();

    /** The other servers that this one's command line names. */
    List<String> seeds();

    Outsiders outsiders();

    /** Whether this process has woken from a long pause, and has yet to learn that no recovery wrote it off meanwhile. */
    boolean isUnsureAfterPause();

    /** While this folder belongs to no cluster: the servers that have just been heard, and do belong to one. */
    Set<String> callers();

    /** Call it once the stored replicas are loaded. Until then this server takes frames only of its very own history. */
    void judgeBy(Knowledge knowledge);

    /** Ties this folder to a cluster. Completes once that is on the disk. */
    CompletableFuture<Void> belongTo(long clusterId);

    /** As {@link #belongTo}, for a cluster that is yet to be created. It changes nothing if this folder has an id already. */
    CompletableFuture<Void> propose(long clusterId);

    /** Whether this folder's id has only been proposed, as far as any server knows that this one has heard. */
    boolean isOnlyProposed();

    /** Takes the metadata's record of who holds these names, unless a later holder has been heard. */
    void learn(Collection<Holder> holders);

    /** Takes this server's name over from a holder that is known to be gone. */
    void succeed(Holder gone);

    /**
     * Takes the metadata's record of recoveries. If this folder has been written off, it is set aside.
     *
     * @param writtenOff the epoch that last wrote each server off
     */
    void follow(History history, long epoch, Map<String, Long> writtenOff);

    /** Calls on the seeds and one other server, and asks them where the {@code wanted} servers are. */
    void seek(Map<String, String> seeds, Collection<String> wanted);

    /** Sets how long the holder of a name must be silent before a folder at another address may have it. */
    void setTimeout(Function<String, Duration> byServer);

    /** Begins to set this folder aside, as if a recovery had written it off. */
    void setAside();

    /** Gives a folder that holds no replica a new id, so that the cluster takes it for an empty one. */
    CompletableFuture<Void> renewFolder(long randomId);

    /** Sets what else is to be forgotten when this folder is set aside, after its replicas. */
    void onSetAside(Supplier<CompletableFuture<Void>> forget);
}
