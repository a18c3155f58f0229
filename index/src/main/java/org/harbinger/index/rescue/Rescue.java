package org.harbinger.index.rescue;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.metadata.ControlSeats;
import org.harbinger.index.metadata.MetadataHolders;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.UnconfirmedKeys;
import org.harbinger.runtime.Host;

/**
 * Brings stopped servers' data to where a backup can be taken of it, without making a second cluster of them.
 *
 * <ol>
 *   <li>A copy of each folder starts inside an {@link Enclosure}, so it reaches no real server and no gateway.
 *   <li>The folders must be enough to stop the old cluster, and each gets a {@link org.harbinger.index.metadata.RescueNote}.
 *       Nothing else in them changes. A plain backup leaves this step out.
 *   <li>The copies go on without the other servers, by a forced recovery if need be.
 * </ol>
 */
public final class Rescue {
    /** The parameter of the refusal of folders that could only give a plain backup. */
    public static final String TOO_FEW = "folders";

    private static final String NO_METADATA =
            "no replica of the metadata is left in these folders; create a cluster and restore a backup";

    /** Copies that are a majority apply their replicas of the metadata by themselves, even if no cache is intact. */
    private static final long METADATA_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

    /** A run can end in finding more servers or groups that are lost, and the next one goes on from there. */
    private static final int MOST_RUNS = 5;

    /** What becomes of the cluster that the folders are from. */
    public enum Aim {
        /** It must not serve again, since a new one takes its place. */
        REPLACE_CLUSTER,
        /** Nothing. As after any backup, it may go on. */
        PLAIN_BACKUP
    }

    private final List<StoppedServer> servers;
    private final Aim aim;
    private final List<String> damage;
    private final Map<String, IndexNode> copies = new TreeMap<>();
    private final Host host;

    private Rescue(List<StoppedServer> servers, Aim aim, List<String> damage, Host host) {
        this.damage = damage;
        this.servers = servers;
        this.aim = aim;
        this.host = host;
    }

    /**
     * Blocks while it copies and opens the folders. It throws, or fails with, a {@link Refusal} if they will not do.
     *
     * @param hosts gives, for a server's name, a host with an empty disk. Their networks are not used. Stop them afterwards.
     */
    public static CompletableFuture<Rescued> run(List<StoppedServer> servers, Aim aim, Function<String, Host> hosts)
            throws IOException {
        return run(servers, aim, hosts, UnaryOperator.identity());
    }

    /** The same, with other sizes or versions for the copies, as in {@link IndexNode#start(Host, NodeConfig, UnaryOperator)}. */
    public static CompletableFuture<Rescued> run(
            List<StoppedServer> servers, Aim aim, Function<String, Host> hosts, UnaryOperator<ClusterConfig> storage)
            throws IOException {
        requireOneCluster(servers);
        Enclosure enclosure = new Enclosure();
        List<String> damage = new ArrayList<>();
        Map<String, Host> enclosed = new TreeMap<>();
        Map<String, String> addresses = new TreeMap<>();
        servers.forEach(server -> addresses.putAll(server.owner().addresses()));
        for (StoppedServer server : servers) {
            Host copy = enclosure.enclose(server.name(), hosts.apply(server.name()));
            damage.addAll(server.copyTo(copy.disk()));
            enclosed.put(server.name(), copy);
            String own = server.owner().holder().address();
            addresses.put(server.name(), own.isEmpty() ? addresses.getOrDefault(server.name(), "unknown:1") : own);
        }
        Rescue rescue =
                new Rescue(servers, aim, damage, enclosed.values().iterator().next());
        enclosed.forEach((name, copy) -> rescue.copies.put(
                name,
                IndexNode.start(
                        copy,
                        new NodeConfig(name, Objects.requireNonNull(addresses.get(name)), "", "", addresses),
                        usual -> storage.apply(usual).withAllStopped(true))));
        return rescue.run();
    }

    /** Refuses folders that cannot be of one cluster at one time. */
    public static void requireOneCluster(List<StoppedServer> servers) {
        if (servers.isEmpty()) {
            throw refusal(NO_METADATA);
        }
        Map<String, StoppedServer> byName = new HashMap<>();
        for (StoppedServer server : servers) {
            for (StoppedServer other : servers) {
                if (server.owner().cluster() != other.owner().cluster()
                        && server.owner().cluster() != 0
                        && other.owner().cluster() != 0) {
                    throw refusal(server.title() + " and " + other.title() + " are of two different clusters");
                }
            }
            StoppedServer twin = byName.put(server.name(), server);
            if (twin != null) {
                throw refusal(twin.title() + " and " + server.title() + " are both folders of " + server.name()
                        + "; give only the one that it last ran on");
            }
        }
    }

    private CompletableFuture<Rescued> run() {
        return awaitCopies().thenCompose(found -> stopOldCluster(found).thenCompose(_ -> goOn(found, MOST_RUNS)));
    }

    /** Gives the newest metadata that they have, before anything is forced. */
    private CompletableFuture<Topology> awaitCopies() {
        return Futures.each(copies.values(), IndexNode::loaded)
                .thenCompose(_ -> new RetryDeadline(host, METADATA_NANOS)
                        .retry(() -> newest().version() > 0
                                ? Futures.done()
                                : CompletableFuture.failedFuture(RetryDeadline.notYet("no metadata")))
                        .exceptionallyCompose(_ -> readLogOfMetadata()))
                .thenApply(_ -> newest());
    }

    /** A cache only repeats what the log holds, so a rescue must not need one. */
    private CompletableFuture<Void> readLogOfMetadata() {
        damage.add("No folder has an intact map.cache, so the metadata was read from their logs.");
        return copy(newestCopy())
                .admin()
                .readMetadataOfCopies(List.copyOf(copies.keySet()))
                .handle((_, _) -> {
                    if (newest().version() == 0) {
                        throw refusal(NO_METADATA);
                    }
                    return null;
                });
    }

    private CompletableFuture<Void> stopOldCluster(Topology found) {
        if (aim == Aim.PLAIN_BACKUP) {
            return Futures.done();
        }
        requireEnoughHolders(found, found);
        return Futures.inTurn(servers, server -> Futures.done().thenComposeAsync(_ -> server.note(), host.fileWork()));
    }

    /**
     * The old servers then either hear a note or miss more holders than they can spare. journal/waiting-for-holders.md shows that
     * nothing could stop them otherwise.
     *
     * @param found names the holders, which the copies' own repairs add to
     * @param latest names the servers, of which the metadata's log may know more than any cache
     */
    private void requireEnoughHolders(Topology found, Topology latest) {
        List<String> holders =
                MetadataHolders.of(found).stream().map(Server::name).toList();
        List<String> given = servers.stream()
                .filter(server -> holders.contains(server.name()) && server.isPresentFolder(found))
                .map(StoppedServer::name)
                .toList();
        // An empty replacement that could not join the real cluster has joined the copies.
        long size = latest.serverNames().stream()
                .filter(name -> found.server(name) != null || !copies.containsKey(name))
                .count();
        int needed = size < ControlSeats.SERVERS_THAT_SPARE_A_HOLDER ? 1 : 2;
        if (given.size() < needed) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    TOO_FEW,
                    "a cluster of " + size + " needs the present data folders of " + needed
                            + " of the servers that have held its metadata (" + String.join(", ", holders)
                            + "), and you gave " + (given.isEmpty() ? "none" : "only that of " + given.getFirst())
                            + ". With fewer, nothing keeps its other servers from starting again beside the new cluster."
                            + " If you have no more, --as-plain-backup saves the data and stops nothing");
        }
    }

    private CompletableFuture<Rescued> goOn(Topology found, int runsLeft) {
        String name = newestCopy();
        IndexNode node = copy(name);
        return recover(node, runsLeft == MOST_RUNS)
                .thenCompose(report -> node.admin().currentTopology().thenCompose(recovered -> {
                    if (aim == Aim.REPLACE_CLUSTER) {
                        requireEnoughHolders(found, recovered);
                    }
                    Rescued rescued = new Rescued(
                            name,
                            node,
                            found,
                            recovered,
                            Stream.concat(damage.stream(), report.stream().filter(Rescue::concernsData))
                                    .toList());
                    return rescued.lacksSensors()
                            ? node.admin().markRestore(false).thenApply(_ -> rescued)
                            : CompletableFuture.completedFuture(rescued);
                }))
                .exceptionallyCompose(failure -> runsLeft > 1 && mayPass(Futures.cause(failure), node)
                        ? Futures.after(host.loops().getFirst(), PAUSE_NANOS)
                                .thenCompose(_ -> goOn(found, runsLeft - 1))
                        : CompletableFuture.failedFuture(inOwnWords(Futures.cause(failure))));
    }

    /** Copies that are most of their cluster first try to go on unforced, since a forced shard loses its last readings. */
    private CompletableFuture<List<String>> recover(IndexNode node, boolean isFirstRun) {
        CompletableFuture<?> unforced =
                isFirstRun && !lost(node).isEmpty() && lost(node).size() < copies.size()
                        ? node.admin().forceRecoveryOfCopies(List.of()).exceptionally(_ -> List.of())
                        : Futures.done();
        return unforced.thenCompose(_ -> node.admin().forceRecoveryOfCopies(lost(node)));
    }

    /** The keys of the copies do not matter, since a restore brings none back unasked. */
    private static boolean concernsData(String line) {
        return !line.endsWith(UnconfirmedKeys.WAY_ON);
    }

    /** Every server without a copy was named as lost, so one that is still silent has a copy which the others ignore. */
    private static Throwable inOwnWords(Throwable failure) {
        return failure instanceof Refusal refusal && "lost".equals(refusal.parameter())
                ? refusal(
                        "some of these folders take no part with the others, and may be from another history of the cluster."
                                + " Leave those out. The recovery said: " + refusal.getMessage())
                : failure;
    }

    private static boolean mayPass(Throwable failure, IndexNode node) {
        return failure instanceof Refusal refusal
                && (refusal.code() == Refusal.Code.UNAVAILABLE
                        || "lost".equals(refusal.parameter())
                        || (node.topology().isRecovering() && !node.isDiskFull()));
    }

    private List<String> lost(IndexNode node) {
        return node.topology().serverNames().stream()
                .filter(name -> !copies.containsKey(name))
                .toList();
    }

    private Topology newest() {
        return copy(newestCopy()).topology();
    }

    private String newestCopy() {
        return copies.keySet().stream()
                .max(Comparator.comparingLong(name -> copy(name).topology().version()))
                .orElseThrow();
    }

    private IndexNode copy(String name) {
        return Objects.requireNonNull(copies.get(name));
    }

    private static Refusal refusal(String why) {
        return new Refusal(Refusal.Code.INVALID, why);
    }
}
