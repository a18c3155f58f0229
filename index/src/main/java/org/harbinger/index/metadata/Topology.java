package org.harbinger.index.metadata;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.Entry.ValueCase;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.MergeEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.index.metadata.wire.TicketRange;
import org.harbinger.index.metadata.wire.WriteStamp;
import org.jspecify.annotations.Nullable;

/**
 * One version of the cluster metadata. Immutable, so any thread may read it. A server's copy may be stale: it says where to
 * ask, and each shard says for itself what it covers.
 */
public final class Topology {
    /** What a server knows before it has joined a cluster. */
    public static final Topology EMPTY = new Topology();

    /** The id of the group that holds the metadata itself. */
    public static final long METADATA_GROUP = 1;

    private static final int SAMPLE_SERVERS = 15;

    private final long version;
    /** In order of version, so that finding recent changes costs nothing for the rest. */
    private final SequencedMap<String, Entry> entries;

    private final ClusterEntry cluster;
    private final Settings settings;
    private final Map<String, Server> servers;
    private final Map<String, Gateway> gateways;
    private final Map<String, Kind> kinds;
    private final Map<String, ApiKey> keys;
    private final Map<String, ApiKey> keysByHash;
    /** The hashes of the {@link UnconfirmedKeys}. */
    private final Set<String> unconfirmed;

    private final SortedMap<Long, GroupEntry> groups;
    private final Map<String, List<ShardRange>> shards;
    private final List<GroupEntry> directoryGroups;
    /** Whether the cluster has ever had a second server. */
    private final boolean hasGrown;

    private final ClusterGeneration generation;
    private final ClusterGeneration statedGeneration;

    private Topology() {
        version = 0;
        entries = new LinkedHashMap<>();
        cluster = ClusterEntry.getDefaultInstance();
        settings = Settings.DEFAULT;
        servers = Map.of();
        gateways = Map.of();
        kinds = Map.of();
        keys = Map.of();
        keysByHash = Map.of();
        unconfirmed = Set.of();
        groups = Collections.emptySortedMap();
        shards = Map.of();
        directoryGroups = List.of();
        hasGrown = false;
        generation = new ClusterGeneration(0, 0);
        statedGeneration = generation;
    }

    /** Applies {@code delta} to {@code old}, and shares with it each index that did not change. Groups change all the time, so theirs are patched. */
    private Topology(Topology old, Delta delta) {
        version = delta.getVersion();
        entries = new LinkedHashMap<>(old.entries);
        delta.getEntriesList().stream()
                .sorted(Comparator.comparingLong(Entry::getVersion))
                .forEach(entry -> entries.putLast(Entries.keyOf(entry), entry));
        Entry clusterEntry = entries.get("cluster");
        cluster = clusterEntry == null ? old.cluster : clusterEntry.getCluster();
        settings = clusterEntry == null ? old.settings : Entries.settings(cluster);
        servers = touches(delta, ValueCase.SERVER) ? patchServers(old.servers, delta) : old.servers;
        gateways = touches(delta, ValueCase.GATEWAY)
                ? index(ValueCase.GATEWAY, entry -> Entries.gateway(entry.getGateway()), Gateway::id)
                : old.gateways;
        kinds = touches(delta, ValueCase.KIND)
                ? index(ValueCase.KIND, entry -> Entries.kind(entry.getKind()), Kind::name)
                : old.kinds;
        keys = touches(delta, ValueCase.KEY)
                ? index(ValueCase.KEY, entry -> Entries.key(entry.getKey()), ApiKey::name)
                : old.keys;
        keysByHash = touches(delta, ValueCase.KEY)
                ? index(ValueCase.KEY, entry -> Entries.key(entry.getKey()), ApiKey::secretHash)
                : old.keysByHash;
        unconfirmed = touches(delta, ValueCase.KEY) || cluster.getKeysOffEpoch() != old.cluster.getKeysOffEpoch()
                ? UnconfirmedKeys.hashesAmong(entries.values(), cluster)
                : old.unconfirmed;
        Map<Long, Entry> changedGroups = new HashMap<>();
        delta.getEntriesList().stream()
                .filter(Entry::hasGroup)
                .forEach(entry -> changedGroups.put(entry.getGroup().getId(), entries.get(Entries.keyOf(entry))));
        groups = changedGroups.isEmpty() ? old.groups : patchGroups(old.groups, changedGroups);
        shards = changedGroups.isEmpty() ? old.shards : patchRanges(old.shards, changedGroups);
        directoryGroups = changedGroups.values().stream()
                        .noneMatch(entry -> entry.getGroup().hasDirectoryPartition() || entry.getDeleted())
                ? old.directoryGroups
                : groups.values().stream()
                        .filter(GroupEntry::hasDirectoryPartition)
                        .sorted(Comparator.comparingInt(GroupEntry::getDirectoryPartition))
                        .toList();
        hasGrown = old.hasGrown
                || servers.size() > 1
                || delta.getEntriesList().stream().anyMatch(entry -> entry.hasServer() && entry.getDeleted());
        generation = new ClusterGeneration(clusterId(), 2 * epoch() + (hasGrown ? 1 : 0));
        statedGeneration = StatedGeneration.of(cluster, generation);
    }

    /** Rises with every change; 0 until this server has joined a cluster. */
    public long version() {
        return version;
    }

    /** Whether the directory and every kind's first shard have been created. */
    public boolean isSetUp() {
        return version > 0
                && groups.values().stream()
                        .allMatch(
                                group -> group.getCreated() || group.getShard().getParent() != 0);
    }

    /** Refuses a request to a server that has no metadata yet. */
    public void requireJoined() {
        if (version == 0) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server has not joined a cluster yet");
        }
    }

    public Settings settings() {
        return settings;
    }

    /** The hash of the operator's token; empty until this server has joined a cluster. */
    public String operatorTokenHash() {
        return cluster.getOperatorTokenHash();
    }

    public ClusterEntry cluster() {
        return cluster;
    }

    /** Tells this cluster from any other. It is 1 for all that 0.1.0 created, and 0 until this server has joined one. */
    public long clusterId() {
        return version > 0 && cluster.getId() == 0 ? 1 : cluster.getId();
    }

    /** Rises with each forced recovery; 0 if there has been none. */
    public long epoch() {
        return cluster.getEpoch();
    }

    /**
     * What gateways are told. It rises at the two events that a folder from before them cannot find out about by
     * asking the servers that it knows: a forced recovery, and the arrival of a second server.
     */
    public ClusterGeneration generation() {
        return generation;
    }

    /**
     * What clients are told. It is the {@link #generation}, until this cluster takes the place of another. It then has the id that the
     * other stated, and a higher number.
     */
    public ClusterGeneration statedGeneration() {
        return statedGeneration;
    }

    /** The epoch that last wrote a server off, or 0. What it stored in an earlier one belongs to a lost history. */
    public long writtenOffAt(String server) {
        return cluster.getWrittenOffOrDefault(server, 0);
    }

    /** Whether a forced recovery is under way, so that groups may disagree with each other. */
    public boolean isRecovering() {
        return cluster.getRecovering();
    }

    /** In order of name, as are the gateways, kinds and keys. */
    public Collection<Server> servers() {
        return servers.values();
    }

    public @Nullable Server server(String name) {
        return servers.get(name);
    }

    /** The last entry of a server that has been removed. */
    public @Nullable Server removedServer(String name) {
        Entry entry = entries.get("server/" + name);
        return entry != null && entry.getDeleted() ? Entries.server(entry.getServer()) : null;
    }

    /** Whether a server is marked as down, or has been removed. */
    public boolean isDown(String name) {
        Server server = servers.get(name);
        return server == null || server.down();
    }

    /** Whether a server gets so little CPU that it should have no leases, leads or searches. */
    public boolean isStarved(String name) {
        return cluster.getStarvedServersList().contains(name);
    }

    /** Whether a server should lead nothing, for its CPU or its disk. */
    public boolean isSlow(String name) {
        return isStarved(name) || cluster.getSlowDiskServersList().contains(name);
    }

    public Server requireServer(String name) {
        Server server = servers.get(name);
        if (server == null) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "server", "no server is called " + name);
        }
        return server;
    }

    public List<String> serverNames() {
        return List.copyOf(servers.keySet());
    }

    /**
     * A few servers that are not down, which stand for all of them when {@code asker} wants to know how most are doing. Each asker
     * has its own few and keeps to them, since every new one costs both sides a handshake.
     */
    public List<String> sampleFor(String asker) {
        List<Server> shuffled = new ArrayList<>(servers());
        Collections.shuffle(shuffled, new SplittableRandom(asker.hashCode()));
        return shuffled.stream()
                .filter(server -> !server.down())
                .limit(SAMPLE_SERVERS)
                .map(Server::name)
                .toList();
    }

    public Collection<Gateway> gateways() {
        return gateways.values();
    }

    public @Nullable Gateway gateway(String id) {
        return gateways.get(id);
    }

    public Collection<Kind> kinds() {
        return kinds.values();
    }

    public @Nullable Kind kind(String name) {
        return kinds.get(name);
    }

    /** The kind called {@code name}, or a refusal that lists the kinds that there are. */
    public Kind requireKind(String name) {
        Kind kind = kinds.get(name);
        if (kind == null) {
            requireJoined();
            throw Refusal.invalid("kind", "must be one of " + String.join(", ", kinds.keySet()));
        }
        return kind;
    }

    /** The {@code max_age_s} in force for a kind, which must be known. */
    public int maxAgeSeconds(String kind) {
        return requireKind(kind).maxAgeSecondsAt(settings.qualityPollSeconds());
    }

    public Collection<ApiKey> keys() {
        return keys.values();
    }

    public @Nullable ApiKey key(String name) {
        return keys.get(name);
    }

    public @Nullable ApiKey keyWithHash(String secretHash) {
        return keysByHash.get(secretHash);
    }

    /** Whether the keys with this secret are among the {@link UnconfirmedKeys}, and so must not be served. */
    public boolean isUnconfirmed(String secretHash) {
        return unconfirmed.contains(secretHash);
    }

    /** Every Raft group: the metadata's, the directory's and the shards', even those that are still being set up. */
    public Collection<GroupEntry> groups() {
        return groups.values();
    }

    public @Nullable GroupEntry group(long id) {
        return groups.get(id);
    }

    /** The servers to ask for a group; empty if it is unknown. */
    public List<String> membersOf(long id) {
        GroupEntry group = groups.get(id);
        return group == null ? List.of() : group.getMembersList();
    }

    /** A kind's shards in order of cell. They tile all cells; the list is empty for an unknown kind. */
    public List<ShardRange> shardsOf(String kind) {
        return shards.getOrDefault(kind, List.of());
    }

    /** The position in {@link #shardsOf} of the shard that covers {@code cell}. The kind must be known. */
    public int shardIndexOf(String kind, long cell) {
        List<ShardRange> ranges = shardsOf(kind);
        int low = 0;
        int high = ranges.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (cell < ranges.get(middle).toCell()) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    public ShardRange shardAt(String kind, long cell) {
        return shardsOf(kind).get(shardIndexOf(kind, cell));
    }

    /** The group that holds each partition of the id directory. */
    public List<GroupEntry> directoryGroups() {
        return directoryGroups;
    }

    /** The operator's last write to a thing that {@link MetadataWriter} names; the default instance if none is known. */
    public WriteStamp lastWrite(String thing) {
        return entries.getOrDefault("write/" + thing, Entry.getDefaultInstance())
                .getLastWrite()
                .getStamp();
    }

    /** The ticket numbers that were reserved last. No higher one has been issued. */
    public TicketRange tickets() {
        return entries.getOrDefault("tickets", Entry.getDefaultInstance()).getTickets();
    }

    /** The deleted groups that were merged into another, as they last were. */
    public List<GroupEntry> mergedDonors() {
        return entries.values().stream()
                .filter(entry ->
                        entry.getDeleted() && entry.getGroup().getShard().hasMerge())
                .map(Entry::getGroup)
                .toList();
    }

    /** The version of the last merge into a shard that has ended, or 0. */
    public long lastMergeInto(long shard) {
        return mergedDonors().stream()
                .map(donor -> donor.getShard().getMerge())
                .filter(merge -> merge.getInto() == shard)
                .mapToLong(MergeEntry::getVersion)
                .max()
                .orElse(0);
    }

    /** Whether this metadata has ever held {@code id}, even if the group has been deleted since. */
    public boolean hasKnownGroup(long id) {
        return entries.containsKey("group/" + id);
    }

    /** How many groups have been deleted, as a merge's donor is. It looks at every entry. */
    public int countDeletedGroups() {
        return (int) entries.keySet().stream()
                        .filter(key -> key.startsWith("group/"))
                        .count()
                - groups().size();
    }

    /** The version that last changed the entry that writing {@code entry} would replace; 0 if there is none. */
    public long versionOf(Entry entry) {
        Entry current = entries.get(Entries.keyOf(entry));
        return current == null ? 0 : current.getVersion();
    }

    /** This map after {@code delta}, which must hold every change since this version. An older one is ignored. */
    public Topology with(Delta delta) {
        return delta.getVersion() > version ? new Topology(this, delta) : this;
    }

    /** What takes a map from {@code oldVersion} to this one. */
    public Delta since(long oldVersion) {
        List<Entry> newestFirst = entries.sequencedValues().reversed().stream()
                .takeWhile(entry -> entry.getVersion() > oldVersion)
                .toList();
        return Delta.newBuilder()
                .setVersion(version)
                .addAllEntries(newestFirst.reversed())
                .build();
    }

    private static boolean touches(Delta delta, ValueCase type) {
        return delta.getEntriesList().stream().anyMatch(entry -> entry.getValueCase() == type);
    }

    /** The live entries of one type: hashed by key, and in its order. */
    private <K extends Comparable<K>, V> Map<K, V> index(
            ValueCase type, Function<Entry, V> valueOf, Function<V, K> keyOf) {
        Map<K, V> index = new LinkedHashMap<>();
        entries.values().stream()
                .filter(entry -> entry.getValueCase() == type && !entry.getDeleted())
                .map(valueOf)
                .sorted(Comparator.comparing(keyOf))
                .forEach(value -> index.put(keyOf.apply(value), value));
        return Collections.unmodifiableMap(index);
    }

    /** A large cluster's log has an entry for each server that joined, and a restart replays them all. */
    private Map<String, Server> patchServers(Map<String, Server> old, Delta delta) {
        Map<String, Entry> changed = new HashMap<>();
        delta.getEntriesList().stream()
                .filter(Entry::hasServer)
                .forEach(entry -> changed.put(entry.getServer().getName(), entries.get(Entries.keyOf(entry))));
        Map<String, Server> patched = LinkedHashMap.newLinkedHashMap(old.size() + changed.size());
        Stream.concat(
                        old.values().stream().filter(server -> !changed.containsKey(server.name())),
                        changed.values().stream()
                                .filter(entry -> !entry.getDeleted())
                                .map(entry -> Entries.server(entry.getServer())))
                .sorted(Comparator.comparing(Server::name))
                .forEach(server -> patched.put(server.name(), server));
        return Collections.unmodifiableMap(patched);
    }

    private static SortedMap<Long, GroupEntry> patchGroups(SortedMap<Long, GroupEntry> old, Map<Long, Entry> changed) {
        SortedMap<Long, GroupEntry> groups = new TreeMap<>(old);
        changed.forEach((id, entry) -> groups.compute(id, (_, _) -> entry.getDeleted() ? null : entry.getGroup()));
        return Collections.unmodifiableSortedMap(groups);
    }

    private static Map<String, List<ShardRange>> patchRanges(
            Map<String, List<ShardRange>> old, Map<Long, Entry> changed) {
        Map<String, List<ShardRange>> ranges = new HashMap<>();
        old.forEach((kind, list) -> {
            List<ShardRange> kept = new ArrayList<>(list);
            kept.removeIf(range -> changed.containsKey(range.group()));
            ranges.put(kind, kept);
        });
        for (Entry entry : changed.values()) {
            GroupEntry group = entry.getGroup();
            ShardEntry shard = group.getShard();
            if (!entry.getDeleted() && group.hasShard() && shard.getParent() == 0) {
                ranges.computeIfAbsent(shard.getKind(), kind -> new ArrayList<>())
                        .add(new ShardRange(
                                group.getId(),
                                shard.getKind(),
                                shard.getFromCell(),
                                shard.getToCell(),
                                List.copyOf(group.getMembersList())));
            }
        }
        ranges.replaceAll((kind, list) -> list.stream()
                .sorted(Comparator.comparingLong(ShardRange::fromCell).thenComparingLong(ShardRange::group))
                .toList());
        return ranges;
    }
}
