package org.harbinger.server;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.audit.wire.UsageCount.Figure;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Topology;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;
import org.harbinger.server.http.HttpFront;
import org.harbinger.server.http.Route;
import org.harbinger.server.routes.WatchRoute;
import org.jspecify.annotations.Nullable;

/**
 * Checks tokens, keys and quotas against this server's copy of the metadata. Quotas count for each server. Thread-safe.
 *
 * <p>Where that copy cannot be relied on, the caller gets a 503 and tries another server: while this one is too held up to hear
 * of changes, and while a crash could still undo a revocation.
 */
final class Gatekeeper implements HttpFront.Guard {
    private static final String API_KEY = "X-Api-Key";
    private static final String BEARER = "Bearer ";
    /** A cold server answers this many well, so apps with little traffic need not wait for its warm-up. */
    private static final double WARMING_UP_REQUESTS_PER_SECOND = 20;

    private static final int FEED_PAGES_PER_SECOND = 50;

    private final IndexNode node;
    private final StandInToken standIn;
    private final Origins origins;
    private final Quota anonymous = new Quota(System.nanoTime());
    private final Quota whileWarmingUp = new Quota(System.nanoTime());
    /** By the name of a key that exists or once did, so only the operator can make it grow. */
    private final Map<String, Quota> quotas = new ConcurrentHashMap<>();

    private final Map<String, Quota> feedQuotas = new ConcurrentHashMap<>();

    private record Encoded(ClusterGeneration generation, AsciiString text) {}

    private volatile @Nullable Encoded lastStated;

    Gatekeeper(IndexNode node, StandInToken standIn, Origins origins) {
        this.node = node;
        this.standIn = standIn;
        this.origins = origins;
    }

    @Override
    public String check(Route.Access access, HttpHeaders headers) {
        return judge(access, headers, true);
    }

    @Override
    public String identify(Route.Access access, HttpHeaders headers) {
        return judge(access, headers, false);
    }

    private String judge(Route.Access access, HttpHeaders headers, boolean spends) {
        if (access == Route.Access.ANYONE) {
            return ApiKey.ANONYMOUS;
        }
        if (access == Route.Access.SCRAPER) {
            return scraper(headers);
        }
        // Asked first, so that a stall which ends just now has not left the metadata below out of date.
        boolean stalled = node.isMetadataStalled();
        Topology metadata = node.topology();
        if (metadata.operatorTokenHash().isEmpty()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server has not joined a cluster yet");
        }
        String authorization = bearer(headers);
        String secret = headers.get(API_KEY);
        // The operator's own routes stay open for finding the cause. Their writes are judged again as they commit.
        if (stalled && !access.isOperatorOnly() && (secret != null || authorization != null)) {
            throw stalled();
        }
        if (access.isOperatorOnly() || authorization != null) {
            checkOperator(access, metadata.operatorTokenHash(), authorization);
            return ApiKey.OPERATOR;
        }
        if (access == Route.Access.PUSHER) {
            return pushKey(metadata, secret).caller();
        }
        if (access == Route.Access.FEED) {
            return checkFeedKey(metadata, secret, spends);
        }
        if (spends
                && node.isWarmingUp()
                && !whileWarmingUp.tryTake(WARMING_UP_REQUESTS_PER_SECOND, System.nanoTime())) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server is warming up; try another, or again in a second");
        }
        if (secret == null && !origins.admit(headers, metadata.servers())) {
            throw unauthorized(
                    API_KEY,
                    origins.knowHost(headers, metadata.servers())
                            ? "pages of this site need a key, unless the operator names the site in --allow-origin"
                                    + " and any proxy passes on the browser's Host header"
                            : "this server does not know the name in the request's Host header, so it needs a key,"
                                    + " unless the operator gives that name to every server with --allow-host");
        }
        return spends
                ? checkApp(metadata, secret)
                : allowanceOf(metadata, secret).app();
    }

    /** Refuses nobody, since the metrics matter most when keys cannot be checked. */
    private String scraper(HttpHeaders headers) {
        if (bearer(headers) == null && !headers.contains(API_KEY)) {
            return ApiKey.SCRAPER;
        }
        try {
            return judge(Route.Access.APP, headers, false);
        } catch (Refusal unknown) {
            return ApiKey.SCRAPER;
        }
    }

    @Override
    public AsciiString generation() {
        ClusterGeneration generation = node.topology().statedGeneration();
        Encoded encoded = lastStated;
        if (encoded == null || !encoded.generation.equals(generation)) {
            encoded = new Encoded(generation, AsciiString.of(generation.toString()));
            lastStated = encoded;
        }
        return encoded.text;
    }

    @Override
    public boolean isSlow() {
        return node.isStarved();
    }

    /** Any other scheme is the login of a proxy, which passes it on. */
    private static @Nullable String bearer(HttpHeaders headers) {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        return authorization != null && isBearer(authorization) ? authorization : null;
    }

    private static boolean isBearer(String authorization) {
        return authorization.regionMatches(true, 0, BEARER, 0, BEARER.length());
    }

    /** The key of a push that has been let in. The operator has none. */
    Optional<ApiKey> keyOfPush(HttpHeaders headers) {
        return bearer(headers) != null ? Optional.empty() : Optional.of(pushKey(node.topology(), headers.get(API_KEY)));
    }

    /** Lets a request that {@link #check} has let in keep a watch open, if its quota has room for one more. */
    WatchRoute.Permit permitWatch(HttpHeaders headers) {
        WatchPermit permit = new WatchPermit(bearer(headers), headers.get(API_KEY));
        permit.requireValid();
        return permit;
    }

    /** Its credentials and its quota are judged again after each change to the cluster's metadata. */
    private final class WatchPermit implements WatchRoute.Permit {
        private final @Nullable String authorization;
        private final @Nullable String secret;
        private long judgedVersion = -1;

        /** Where it is counted. Null for the operator, who has no quota. */
        private @Nullable Quota quota;

        WatchPermit(@Nullable String authorization, @Nullable String secret) {
            this.authorization = authorization;
            this.secret = secret;
        }

        @Override
        public void requireValid() {
            if ((secret != null || authorization != null) && node.isMetadataStalled()) {
                throw stalled();
            }
            Topology topology = node.topology();
            if (topology.version() == judgedVersion) {
                return;
            }
            if (authorization != null) {
                checkOperator(Route.Access.APP, topology.operatorTokenHash(), authorization);
            }
            Allowance allowance = authorization == null ? allowanceOf(topology, secret) : null;
            judgedVersion = topology.version();
            if (allowance != null) {
                count(allowance);
            }
        }

        private void count(Allowance allowance) {
            release();
            quota = allowance.quota();
            long most = Quota.mostWatches(allowance.perSecond());
            if (quota.addWatches(1) > most) {
                release();
                node.audit().recent().add(Figure.APP_OVER_QUOTA, allowance.app());
                throw new Refusal(
                        Refusal.Code.OVER_QUOTA,
                        API_KEY,
                        "a quota of " + allowance.perSecond() + " queries a second allows " + most
                                + " watches on each server");
            }
        }

        @Override
        public void release() {
            if (quota != null) {
                quota.addWatches(-1);
                quota = null;
            }
        }
    }

    /** Pushes spend no quota, since a reading that is turned away may be lost. */
    private ApiKey pushKey(Topology metadata, @Nullable String secret) {
        if (secret == null) {
            throw unauthorized(
                    API_KEY, "this needs a key that was made with --push, as " + API_KEY + ", or the operator's token");
        }
        ApiKey key = knownKey(metadata, secret);
        if (!key.mayPush()) {
            throw unauthorized(
                    API_KEY, "an app's key cannot push readings; that takes a key that was made with --push");
        }
        return key;
    }

    private String checkFeedKey(Topology metadata, @Nullable String secret, boolean spends) {
        ApiKey key = secret == null ? null : knownKey(metadata, secret);
        if (key == null || !key.feed()) {
            throw unauthorized(
                    API_KEY,
                    "the feed needs a key that was made with --feed, as " + API_KEY + ", or the operator's token");
        }
        if (spends) {
            node.audit().recent().add(Figure.APP_REQUESTS, key.caller());
            Quota quota = feedQuotas.computeIfAbsent(key.name(), _ -> new Quota(System.nanoTime()));
            if (!quota.tryTake(FEED_PAGES_PER_SECOND, System.nanoTime())) {
                node.audit().recent().add(Figure.APP_OVER_QUOTA, key.caller());
                throw new Refusal(
                        Refusal.Code.OVER_QUOTA,
                        API_KEY,
                        "a key may ask each server for " + FEED_PAGES_PER_SECOND
                                + " pages of the feed a second; use wait_s");
            }
        }
        return key.caller();
    }

    private ApiKey knownKey(Topology metadata, String secret) {
        String hash = Secrets.hash(secret);
        ApiKey key = metadata.keyWithHash(hash);
        if (key == null) {
            throw refusedToApp(
                    API_KEY,
                    "that key is unknown, or has been revoked",
                    !node.revocations().mayRevive(hash));
        }
        // Not a 401, which clients take as final: a source must keep its readings until its key is on again.
        if (metadata.isUnconfirmed(hash)) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "that key is off after a forced recovery, until the operator confirms it with: harbinger keys confirm");
        }
        return key;
    }

    /** Refuses an {@code Authorization} header unless it holds the token with that hash, or a stand-in for it. */
    void checkOperator(Route.Access access, String expected, @Nullable String authorization) {
        if (authorization == null || !isBearer(authorization)) {
            throw unauthorized("Authorization", "this needs the operator's token, as 'Authorization: Bearer TOKEN'");
        }
        String token = authorization.substring(BEARER.length()).strip();
        // Hashes are compared, so the time taken says nothing of the token.
        String given = Secrets.hash(token);
        if (!standsFor(given, expected)) {
            String hint = Secrets.looksLikeApiKey(token) ? "; it looks like an API key, which goes in " + API_KEY : "";
            String message = "that is not the operator's token" + hint;
            // The operator works on cut-off servers in a recovery, and must learn that they want another token.
            boolean saved = node.revocations().areSaved();
            throw access.isOperatorOnly()
                    ? refusedByMetadata("Authorization", message, saved)
                    : refusedToApp("Authorization", message, saved);
        }
    }

    private boolean standsFor(String givenHash, String tokenHash) {
        return givenHash.equals(tokenHash) || isStandIn(givenHash, tokenHash);
    }

    private boolean isStandIn(String givenHash, String tokenHash) {
        return givenHash.equals(Secrets.hash(standIn.answer(standIn.challenge(tokenHash))));
    }

    /** Whether an {@code Authorization} header holds a {@link StandInToken} for the token in force. */
    boolean holdsStandIn(@Nullable String authorization) {
        return authorization != null
                && isBearer(authorization)
                && isStandIn(
                        Secrets.hash(authorization.substring(BEARER.length()).strip()),
                        node.topology().operatorTokenHash());
    }

    private String checkApp(Topology metadata, @Nullable String secret) {
        Allowance allowance = allowanceOf(metadata, secret);
        node.audit().recent().add(Figure.APP_REQUESTS, allowance.app());
        if (!allowance.quota().tryTake(allowance.perSecond(), System.nanoTime())) {
            node.audit().recent().add(Figure.APP_OVER_QUOTA, allowance.app());
            String problem = secret == null
                    ? "requests without a key have used their shared quota (anonymous_queries_per_s)"
                    : "this key has used its quota";
            throw new Refusal(Refusal.Code.OVER_QUOTA, API_KEY, problem + " of " + allowance.perSecond() + " a second");
        }
        return allowance.app();
    }

    private record Allowance(String app, Quota quota, double perSecond) {}

    /** Refuses a key, or the lack of one, that may not search. */
    private Allowance allowanceOf(Topology metadata, @Nullable String secret) {
        if (secret == null) {
            double perSecond = metadata.settings().anonymousQueriesPerSecond();
            if (perSecond == 0) {
                throw refusedByMetadata(
                        API_KEY,
                        "this cluster serves only apps with a key; send yours as " + API_KEY,
                        node.revocations().areSaved());
            }
            return new Allowance(ApiKey.ANONYMOUS, anonymous, perSecond);
        }
        ApiKey key = knownKey(metadata, secret);
        if (key.queriesPerSecond() == 0) {
            throw unauthorized(
                    API_KEY, key.feed() ? "that key has no quota for searches" : "that key can only push readings");
        }
        return new Allowance(
                key.caller(),
                quotas.computeIfAbsent(key.name(), _ -> new Quota(System.nanoTime())),
                key.queriesPerSecond());
    }

    /** Clients take a 401 as final, so a server that cannot have heard of a new secret gives none. */
    private Refusal refusedToApp(String header, String message, boolean saved) {
        return node.isCutOff()
                ? new Refusal(
                        Refusal.Code.UNAVAILABLE,
                        "this server is cut off from the others, so try another; as far as it knows, " + message)
                : refusedByMetadata(header, message, saved);
    }

    /** A 401, if this server would still give it after a crash and is not just late. */
    private Refusal refusedByMetadata(String header, String message, boolean saved) {
        if (node.isMetadataStalled()) {
            return stalled();
        }
        return saved
                ? unauthorized(header, message)
                : new Refusal(
                        Refusal.Code.UNAVAILABLE,
                        "this server has yet to save a change to keys or tokens; try another, or again in a second");
    }

    private static Refusal stalled() {
        return new Refusal(
                Refusal.Code.UNAVAILABLE,
                "this server is too held up to check keys and tokens; try another, or again in a second");
    }

    private static Refusal unauthorized(String header, String message) {
        return new Refusal(Refusal.Code.UNAUTHORIZED, header, message);
    }
}
