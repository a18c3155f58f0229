package org.harbinger.cluster.store;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.harbinger.api.VersionRange;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.Versions;
import org.harbinger.cluster.wire.History;
import org.harbinger.cluster.wire.ServerAddress;
import org.harbinger.cluster.wire.ServerFile;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that says whose data folder this is, and who the other servers were last known to be. They are here because
 * a cluster that restarts needs them before any group can be read. Changes are saved in the background. Thread-safe.
 */
public final class ServerIdentity {
    static final String FILE = "server";

    private static final Logger LOG = LoggerFactory.getLogger(ServerIdentity.class);
    private static final String DRAFT = "server.new";
    private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

    /** As long as the log's write takes to count as hung. */
    private static final long STUCK_NANOS = Duration.ofSeconds(10).toNanos();

    /** The cluster version of a folder from a release that had none. */
    private static final int FIRST_VERSION = 7;

    private final Host host;
    private final ClusterConfig config;
    private volatile long folder;
    private final Map<String, Holder> holders = new ConcurrentHashMap<>();
    private volatile @Nullable SortedMap<String, String> addresses;
    private volatile long cluster;
    private volatile long epoch;
    private volatile long rejoinedEpoch;
    private volatile History history;
    private volatile boolean clusterIsProposed;
    private volatile boolean epochIsKnown;
    private volatile int savedVersion;
    private volatile int unsavedVersion = Versions.UNKNOWN;
    private int version;
    private long versionRaisedNanos;

    /** Completes once all changes so far are saved. */
    private CompletableFuture<Void> saved = CompletableFuture.allOf();

    private boolean changed;

    /** Held while the file is written, so that a disk that hangs blocks no change. It guards {@link #closed}. */
    private final Object writer = new Object();

    private boolean closed;

    private ServerIdentity(Host host, ClusterConfig config, @Nullable ServerFile found, RandomGenerator random) {
        ServerFile stored = found == null ? ServerFile.getDefaultInstance() : found;
        this.host = host;
        this.config = config;
        this.folder = stored.getFolder() == 0 ? newFolderId(found != null, random) : stored.getFolder();
        this.cluster = stored.getCluster();
        this.epoch = stored.getEpoch();
        this.rejoinedEpoch = stored.getRejoinedEpoch();
        this.history = stored.getHistory();
        this.clusterIsProposed = stored.getClusterIsProposed();
        this.epochIsKnown = found != null;
        this.version = versionOf(found);
        this.savedVersion = version;
        stored.getAddressesList().forEach(entry -> holders.put(entry.getServer(), holder(entry)));
    }

    /** Never 0. See {@link Holder#predatesIds}. */
    private static long newFolderId(boolean wasInUse, RandomGenerator random) {
        long odd = random.nextLong() | 1;
        return wasInUse ? (odd | 2) - 1 : odd;
    }

    /** Claims an empty folder, or checks a used one. Throws, changing nothing, if it belongs to someone else. */
    public static ServerIdentity open(Host host, ClusterConfig config, RandomGenerator random) throws IOException {
        TwinBlocks found =
                TwinBlocks.decode(FileContents.read(host.disk(), FILE, true).bytes());
        ServerFile stored = found.payload() == null ? null : ServerFile.parseFrom(found.payload());
        if (found.damaged() && host.disk().list().contains(FILE)) {
            LOG.warn("The file '{}' in the data folder is damaged, and is written anew", FILE);
        }
        if (stored != null && !stored.getClusterId().equals(config.clusterId())) {
            throw new IOException("the data folder belongs to another cluster (" + stored.getClusterId() + ", not "
                    + config.clusterId() + "); use that cluster's credentials, or an empty folder");
        }
        if (stored != null && !stored.getServer().equals(config.server())) {
            throw new IOException("the data folder belongs to server " + stored.getServer() + ", not " + config.server()
                    + "; use that name, or an empty folder");
        }
        requireSpoken(versionOf(stored), config);
        ServerIdentity identity = new ServerIdentity(host, config, stored, random);
        if (stored != null && found.damaged()) {
            identity.change();
        }
        identity.leaveUnspokenVersion();
        return identity;
    }

    private static void requireSpoken(int version, ClusterConfig config) throws IOException {
        VersionRange spoken = config.versions();
        if (version > spoken.newest()) {
            throw new IOException(describeMismatch("its data folder has", version, spoken));
        }
        if (version != Versions.UNKNOWN && version < spoken.oldest() && !config.allStopped()) {
            throw new IOException(
                    describeMismatch("its data folder has", version, spoken)
                            + " Or take a backup, stop every server, and start each with --all-stopped. There is no way back from that.");
        }
    }

    /** Nothing else is written to the folder until the new version has been saved. */
    private synchronized void leaveUnspokenVersion() {
        int oldest = config.versions().oldest();
        if (version != Versions.UNKNOWN && version < oldest) {
            unsavedVersion = oldest;
            var _ = raiseVersion(oldest);
        }
    }

    /** Takes the version of the log's entries if the file has lost its own. Call it before the version is first used. */
    public synchronized void recoverVersion(int logged) throws IOException {
        if (version == Versions.UNKNOWN) {
            requireSpoken(logged, config);
            version = logged;
            savedVersion = logged;
            leaveUnspokenVersion();
        }
    }

    private static int versionOf(@Nullable ServerFile stored) {
        return stored == null ? Versions.UNKNOWN : stored.hasVersion() ? stored.getVersion() : FIRST_VERSION;
    }

    /** Tells the operator why this server cannot run, and what to do. */
    public static String describeMismatch(String whatHas, int version, VersionRange spoken) {
        boolean tooOld = version > spoken.newest();
        return "this server is too " + (tooOld ? "old" : "new") + ": it speaks cluster version " + spoken + ", and "
                + whatHas + " version " + version + ". "
                + (tooOld
                        ? "An upgrade has been finalized, so start this server with the newer release."
                        : "Upgrade one release at a time, and run `harbinger upgrade finalize` after each.");
    }

    public static Holder holder(ServerAddress entry) {
        return new Holder(entry.getServer(), entry.getAddress(), entry.getFolder(), entry.getTenure());
    }

    public static ServerAddress entry(Holder holder) {
        return ServerAddress.newBuilder()
                .setServer(holder.server())
                .setAddress(holder.address())
                .setFolder(holder.folder())
                .setTenure(holder.tenure())
                .build();
    }

    public long folder() {
        return folder;
    }

    /** Completes once the new id is on the disk. */
    public synchronized CompletableFuture<Void> renewFolder(long randomId) {
        folder = randomId | 1;
        change();
        return saved;
    }

    /** The id of the cluster that this folder belongs to, or 0. */
    public long cluster() {
        return cluster;
    }

    /** Whether a founder has chosen that id, and no server is known to have had metadata under it. */
    public boolean isClusterProposed() {
        return clusterIsProposed;
    }

    /** The last recovery that this folder's contents are part of. */
    public long epoch() {
        return epoch;
    }

    /** False while the file was missing or damaged, and nothing has stood in for it. */
    public boolean knowsEpoch() {
        return epochIsKnown;
    }

    /** The recovery for which this folder was last emptied, or 0. */
    public long rejoinedEpoch() {
        return rejoinedEpoch;
    }

    /** The history that this folder's contents are part of. */
    public History history() {
        return history;
    }

    /** The cluster version that is on the disk. The folder holds nothing of a later one. */
    public int savedVersion() {
        return savedVersion;
    }

    /** The {@link #savedVersion}, or a later one that the disk will not take. */
    public int usableVersion() {
        return Math.max(savedVersion, unsavedVersion);
    }

    /** Makes a version usable that the disk has long failed to take. A folder with no version at all must save one to join. */
    public synchronized void stopWaitingIfStuck() {
        if (savedVersion != Versions.UNKNOWN
                && version > savedVersion
                && host.clock().monotonicNanos() - versionRaisedNanos > STUCK_NANOS) {
            unsavedVersion = version;
        }
    }

    public @Nullable Holder holderOf(String server) {
        return holders.get(server);
    }

    public SortedMap<String, String> addresses() {
        SortedMap<String, String> known = addresses;
        return known == null ? listAddresses() : known;
    }

    private synchronized SortedMap<String, String> listAddresses() {
        SortedMap<String, String> known = new TreeMap<>();
        holders.forEach((server, holder) -> known.put(server, holder.address()));
        SortedMap<String, String> listed = Collections.unmodifiableSortedMap(known);
        addresses = listed;
        return listed;
    }

    /** Whether another server could have copies of what this one holds. The seeds stand in for a file that is lost. */
    public boolean hasPeers(Collection<String> seeds) {
        return (holders.isEmpty() ? seeds : holders.keySet())
                .stream().anyMatch(server -> !server.equals(config.server()));
    }

    public synchronized void put(Holder holder) {
        if (!holder.equals(holders.put(holder.server(), holder))) {
            addresses = null;
            change();
        }
    }

    public synchronized void forget(String server) {
        if (holders.remove(server) != null) {
            addresses = null;
            change();
        }
    }

    public synchronized CompletableFuture<Void> setCluster(long id) {
        if (id != cluster || clusterIsProposed) {
            clusterIsProposed = false;
            cluster = id;
            change();
        }
        return saved;
    }

    /** Takes the id of a cluster that may never come to exist, unless this folder has an id already. */
    public synchronized CompletableFuture<Void> proposeCluster(long id) {
        if (cluster == 0) {
            clusterIsProposed = true;
            cluster = id;
            change();
        }
        return saved;
    }

    public synchronized void setHistory(History reached) {
        if (!reached.equals(history)) {
            history = reached;
            change();
        }
    }

    public synchronized void raiseEpoch(long reached) {
        epochIsKnown = true;
        if (reached > epoch) {
            epoch = reached;
            change();
        }
    }

    public synchronized CompletableFuture<Void> raiseVersion(int reached) {
        if (reached > version) {
            version = reached;
            versionRaisedNanos = host.clock().monotonicNanos();
            change();
        }
        return saved;
    }

    /** Notes that the folder now holds nothing from before a recovery, which may have given up an upgrade or a later epoch too. */
    public synchronized CompletableFuture<Void> rejoinAt(long recovery, History joined) {
        version = Versions.UNKNOWN;
        savedVersion = Versions.UNKNOWN;
        unsavedVersion = Versions.UNKNOWN;
        rejoinedEpoch = recovery;
        epoch = recovery;
        epochIsKnown = true;
        history = joined;
        change();
        return saved;
    }

    public void close() {
        synchronized (writer) {
            closed = true;
        }
    }

    private synchronized void change() {
        changed = true;
        if (saved.isDone()) {
            saved = new CompletableFuture<>();
            host.fileWork().execute(this::save);
        }
    }

    private void save() {
        synchronized (writer) {
            if (closed) {
                return;
            }
            write(takeChanges())
                    .thenCompose(_ -> host.disk().rename(DRAFT, FILE))
                    .whenCompleteAsync(
                            (_, failure) -> afterSave(failure == null),
                            host.loops().getFirst());
        }
    }

    private void afterSave(boolean succeeded) {
        CompletableFuture<Void> done;
        synchronized (this) {
            if (changed || !succeeded) {
                Runnable again = () -> host.fileWork().execute(this::save);
                host.loops().getFirst().schedule(succeeded ? 0 : RETRY_NANOS, again);
                return;
            }
            savedVersion = version;
            done = saved;
            saved = CompletableFuture.allOf();
        }
        done.complete(null);
    }

    private synchronized ServerFile takeChanges() {
        changed = false;
        ServerFile.Builder content = ServerFile.newBuilder()
                .setClusterId(config.clusterId())
                .setServer(config.server())
                .setCluster(cluster)
                .setClusterIsProposed(clusterIsProposed)
                .setFolder(folder)
                .setVersion(version)
                .setEpoch(epoch)
                .setRejoinedEpoch(rejoinedEpoch);
        if (history.getForksCount() > 0) {
            content.setHistory(history);
        }
        new TreeMap<>(holders).values().forEach(holder -> content.addAddresses(entry(holder)));
        return content.build();
    }

    private CompletableFuture<Void> write(ServerFile content) {
        try (AppendFile file = host.disk().append(DRAFT)) {
            file.truncate(0);
            file.write(TwinBlocks.encode(content));
            return file.sync();
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }
}
