package org.harbinger.index.probe;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.harbinger.api.Gateway;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.GatewayNews;
import org.harbinger.index.shard.wire.GatewayNews.Condition;
import org.harbinger.index.time.ServerClock;
import org.jspecify.annotations.Nullable;

/** One leader's links to gateways, made on first use and kept in step with the metadata. Only the group's loop may use it. */
final class GatewayLinks {

    /** How many gateways that the shard has no other use for may be asked for the time. */
    private static final int MOST_BYSTANDERS = 3;

    private final long sender;
    private final GatewayPort port;
    private final Supplier<Topology> topology;
    private final ReportInbox inbox;
    private final ServerClock clock;
    private final AtomicLong nonces = new AtomicLong();
    private final Map<String, GatewayLink> byId = new LinkedHashMap<>();
    /** By the table's number for each gateway, since the planner asks about thousands of sensors at a time. */
    private final List<@Nullable GatewayLink> byNumber = new ArrayList<>();

    /** Those that are only asked for the time. */
    private final Set<String> bystanders = new HashSet<>();

    private long metadataVersion = -1;
    private long bystandersVersion = -1;

    GatewayLinks(long sender, GatewayPort port, ReportInbox inbox, Supplier<Topology> topology, ServerClock clock) {
        this.clock = clock;
        this.sender = sender;
        this.port = port;
        this.inbox = inbox;
        this.topology = topology;
    }

    void followMetadata(long nowMillis) {
        Topology metadata = topology.get();
        if (metadata.version() != metadataVersion) {
            metadataVersion = metadata.version();
            byId.values().forEach(link -> link.configure(metadata.gateway(link.id()), nowMillis));
        }
    }

    /**
     * Keeps in touch with every gateway of the shard, and gives those whose boot or condition the log has wrong.
     * Nobody here listens for reports, so it also gives up any arm whose silence a replica of 0.4.0 would believe.
     */
    List<GatewayNews> survey(ShardState state, long nowMillis, long wallMillis) {
        List<GatewayNews> news = new ArrayList<>();
        Map<String, Long> trustedArms = OldRules.trustedArms(state);
        for (String id : state.contents().table().gatewayIds()) {
            to(id, nowMillis);
            bystanders.remove(id);
        }
        for (GatewayLink link : byId.values()) {
            link.keepInTouch(nowMillis);
            if (bystanders.contains(link.id())) {
                continue;
            }
            GatewayNews known = state.gateway(link.id());
            Condition condition = link.condition(nowMillis);
            long bootId = link.bootId() != 0 ? link.bootId() : known.getBootId();
            long armsLostMillis = trustedArms.getOrDefault(link.id(), 0L);
            if (condition != null
                    && (armsLostMillis != 0 || condition != known.getCondition() || bootId != known.getBootId())) {
                news.add(GatewayNews.newBuilder()
                        .setId(link.id())
                        .setBootId(bootId)
                        .setCondition(condition)
                        .setAtMs(wallMillis)
                        .setArmsLostMs(armsLostMillis)
                        .build());
            }
        }
        return news;
    }

    /** Every later request has a higher nonce. */
    long lastNonce() {
        return GatewayLink.lastNonce(nonces);
    }

    void askAll(long nowMillis) {
        byId.values().forEach(link -> link.askNow(nowMillis));
    }

    /** Keeps in touch with a few more gateways from now on, and says whether all have had their say. Each leader picks its own. */
    boolean consultBystanders(long nowMillis) {
        if (bystandersVersion != metadataVersion) {
            bystandersVersion = metadataVersion;
            List<String> chosen = topology.get().gateways().stream()
                    .filter(gateway -> gateway.relays() && !gateway.paused() && !byId.containsKey(gateway.id()))
                    .map(Gateway::id)
                    .sorted(Comparator.comparingLong(id -> HashCommon.mix(sender + id.hashCode())))
                    .limit(MOST_BYSTANDERS - bystanders.size())
                    .toList();
            bystanders.addAll(chosen);
            chosen.forEach(id -> to(id, nowMillis).askNow(nowMillis));
        }
        return byId.values().stream().allMatch(link -> link.hasHadItsSay(nowMillis));
    }

    GatewayLink to(String gateway, long nowMillis) {
        return byId.computeIfAbsent(gateway, id -> {
            inbox.expect(id);
            GatewayLink link = new GatewayLink(id, byId.size(), sender, port, nonces, clock, nowMillis);
            link.configure(topology.get().gateway(id), nowMillis);
            return link;
        });
    }

    /** The link to a sensor's gateway. Call {@link #forgetNumbers} before passing another table. */
    GatewayLink toSensor(SensorTable table, int slot, long nowMillis) {
        int number = table.gateway(slot);
        while (byNumber.size() <= number) {
            byNumber.add(null);
        }
        GatewayLink link = byNumber.get(number);
        if (link == null) {
            link = to(table.gatewayId(slot), nowMillis);
            byNumber.set(number, link);
        }
        return link;
    }

    void forgetNumbers() {
        byNumber.clear();
    }
}
