package org.harbinger.server.routes;

import static org.harbinger.server.http.Route.Access.ANYONE;
import static org.harbinger.server.http.Route.Access.OPERATOR;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.EndedSecrets;
import org.harbinger.index.metadata.Topology;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.Fields;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The keys of apps and of sources that push, and the operator's token. Only hashes are stored, and no secret is logged. */
public final class AccessRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(AccessRoutes.class);

    /** So many take about as much memory as one row of a list. */
    private static final int HASHES_IN_A_ROW = 4;

    /** {@code secret} is shown once, when it is made. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record KeyView(
            String name,
            double queriesPerSecond,
            @Nullable String push,
            @Nullable Boolean feed,
            @Nullable String secretHash,
            @Nullable String secret,
            @Nullable Boolean off) {}

    /** The hashes are for a backup. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record KeyList(
            List<KeyView> keys,
            @Nullable String tokenHash,
            @Nullable Set<String> endedHashes) {}

    private final IndexNode node;
    private final Admin admin;
    private final StandInToken standIn;

    public AccessRoutes(IndexNode node, StandInToken standIn) {
        this.node = node;
        this.admin = node.admin();
        this.standIn = standIn;
    }

    public List<Route> routes() {
        return List.of(
                Route.of("GET /v1/keys", OPERATOR, this::list).taking("hashes"),
                Route.of("PUT /v1/keys/{name}", OPERATOR, this::putKey),
                Route.of("DELETE /v1/keys/{name}", OPERATOR, this::revokeKey),
                Route.of("POST /v1/key-confirmations", OPERATOR, this::confirmKeys),
                Route.of(
                        "GET /v1/operator-token/challenge",
                        ANYONE,
                        _ -> Map.of(
                                "challenge", standIn.challenge(node.topology().operatorTokenHash()))),
                Route.of("PUT /v1/operator-token", OPERATOR, this::replaceToken));
    }

    private KeyList list(Request request) {
        boolean withHashes = request.parameters().flag("hashes");
        if (withHashes) {
            CommandVersion.require(request, node.clusterVersion()); // Every release's backup asks for them.
        }
        Topology now = admin.currentTopology().join();
        Set<String> ended = withHashes ? EndedSecrets.in(now) : Set.of();
        request.holdRows(now.keys().size() + ended.size() / HASHES_IN_A_ROW);
        List<KeyView> keys =
                now.keys().stream().map(key -> view(key, withHashes, null, now)).toList();
        return withHashes ? new KeyList(keys, now.operatorTokenHash(), ended) : new KeyList(keys, null, null);
    }

    private Map<String, List<String>> confirmKeys(Request request) {
        Fields fields = request.fields().allowOnly(List.of("names", "all"));
        boolean all = fields.flag("all", false);
        Refusal.require(all != fields.has("names"), "names", "or all is needed, and not both");
        Set<String> names = all ? null : new TreeSet<>(fields.texts("names"));
        List<String> confirmed = request.write(() -> admin.confirmKeys(names));
        LOG.info("{} keys were confirmed", confirmed.size());
        return Map.of("confirmed", confirmed);
    }

    /** Creates a key, or changes its quota. An existing key keeps its secret unless a new one is asked for. */
    private KeyView putKey(Request request) {
        Fields fields = request.fields()
                .allowOnly(List.of("queries_per_s", "push", "feed", "new_secret", "secret_hash", "proposed_secret"));
        String name = request.pathValue();
        boolean keepSecret = !fields.flag("new_secret", false);
        Optional<String> givenHash =
                fields.has("secret_hash") ? Optional.of(fields.text("secret_hash")) : Optional.empty();
        // A repeat, after a reply was lost, finds its own secret stored, and so shows it again.
        String secret = fields.has("proposed_secret")
                ? Secrets.requireUsable("proposed_secret", fields.text("proposed_secret"))
                : Secrets.newApiKey();
        String freshHash = Secrets.hash(secret);
        String push = fields.has("push") ? fields.id("push") : null;
        if (push != null && !push.isEmpty() && node.topology().gateway(push) == null) {
            throw Refusal.invalid("push", push + " is not a gateway here; add it first");
        }
        Boolean feed = fields.optionalFlag("feed");
        if (Boolean.TRUE.equals(feed)) {
            node.feed().requireAvailable();
        }
        // The hash is chosen from the map that the write is conditional on, or it could be one revoked since.
        ApiKey key = request.write(() -> admin.changeKey(name, "".equals(push), old -> {
            String hash = givenHash
                    .or(() -> old.filter(_ -> keepSecret).map(ApiKey::secretHash))
                    .orElse(freshHash);
            String gateway = push != null ? push : old.map(ApiKey::pushGateway).orElse("");
            // An app's secret is often public, as in a web page.
            Refusal.require(
                    old.filter(was -> was.secretHash().equals(hash)
                                    && !was.pushGateway().equals(gateway))
                            .isEmpty(),
                    "push",
                    "of an existing key can change only together with its secret; ask for a new secret");
            boolean readsFeed = feed != null ? feed : old.map(ApiKey::feed).orElse(false);
            Refusal.require(
                    !readsFeed
                            || old.filter(was -> was.secretHash().equals(hash) && !was.feed())
                                    .isEmpty(),
                    "feed",
                    "can be given to an existing key only together with a new secret; ask for one");
            // A request that only gives or takes a right keeps the quota.
            double quota = gateway.isEmpty() && !readsFeed && (old.isEmpty() || (feed == null && push == null))
                    ? fields.number("queries_per_s")
                    : fields.number(
                            "queries_per_s", old.map(ApiKey::queriesPerSecond).orElse(0.0));
            Refusal.require(
                    quota != 0 || readsFeed || !gateway.isEmpty() || fields.has("queries_per_s"),
                    "queries_per_s",
                    "is needed, since the key would have no other right; to end it, revoke it");
            return new ApiKey(name, hash, quota, gateway, readsFeed);
        }));
        node.revocations().awaitSaved().join();
        LOG.info("Key '{}' now allows {} queries a second", name, key.queriesPerSecond());
        return view(key, false, key.secretHash().equals(freshHash) ? secret : null, node.topology());
    }

    private Removal revokeKey(Request request) {
        boolean existed = request.write(() -> admin.deleteKey(request.pathValue()));
        node.revocations().awaitSaved().join();
        if (existed) {
            LOG.info("Key '{}' was revoked", request.pathValue());
        }
        return new Removal(existed);
    }

    /** The caller chooses the token, so that a lost reply cannot lock the operator out. */
    private Map<String, Integer> replaceToken(Request request) {
        String token = request.fields().allowOnly(List.of("token")).text("token");
        request.write(() -> admin.setOperatorTokenHash(Secrets.hash(Secrets.requireUsable("token", token))));
        node.revocations().awaitSaved().join();
        LOG.info("The operator's token was replaced");
        return Map.of("saved", 1);
    }

    private static KeyView view(ApiKey key, boolean withHash, @Nullable String secret, Topology metadata) {
        return new KeyView(
                key.name(),
                key.queriesPerSecond(),
                key.mayPush() ? key.pushGateway() : null,
                key.feed() ? Boolean.TRUE : null,
                withHash ? key.secretHash() : null,
                secret,
                metadata.isUnconfirmed(key.secretHash()) ? Boolean.TRUE : null);
    }
}
