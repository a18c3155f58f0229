package org.harbinger.server;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.harbinger.index.map.ApiKey;
import org.harbinger.index.map.Topology;
import org.harbinger.server.http.HttpFront;
import org.harbinger.server.http.Route;
import org.jspecify.annotations.Nullable;

/** Checks tokens, keys and quotas against this server's copy of the map. Thread-safe. Quotas count for each server. */
final class Gatekeeper implements HttpFront.Guard {
    private static final String API_KEY = "X-Api-Key";
    private static final String BEARER = "Bearer ";

    private final Supplier<Topology> topology;
    private final StandInToken standIn;
    private final Origins origins;
    private final Quota anonymous = new Quota(System.nanoTime());
    /** By the name of a key that exists or once did, so only the operator can make it grow. */
    private final Map<String, Quota> quotas = new ConcurrentHashMap<>();

    Gatekeeper(Supplier<Topology> topology, StandInToken standIn, Origins origins) {
        this.topology = topology;
        this.standIn = standIn;
        this.origins = origins;
    }

    @Override
    public String check(Route.Access access, HttpHeaders headers) {
        if (access == Route.Access.ANYONE) {
            return ApiKey.ANONYMOUS;
        }
        Topology map = topology.get();
        if (map.operatorTokenHash().isEmpty()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server has not joined a cluster yet");
        }
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        if (access == Route.Access.OPERATOR || authorization != null) {
            checkOperator(map.operatorTokenHash(), authorization);
            return ApiKey.OPERATOR;
        }
        String secret = headers.get(API_KEY);
        if (secret == null && !origins.admit(headers, map.servers())) {
            throw unauthorized(
                    API_KEY, "pages of this site need a key, unless the operator names the site in --allow-origin");
        }
        return checkApp(map, secret);
    }

    /** Refuses an {@code Authorization} header unless it holds the token with that hash, or its stand-in. */
    void checkOperator(String expected, @Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw unauthorized("Authorization", "this needs the operator's token, as 'Authorization: Bearer TOKEN'");
        }
        // Hashes are compared, so the time taken says nothing of the token.
        String given = Secrets.hash(authorization.substring(BEARER.length()).strip());
        if (!given.equals(expected) && !given.equals(Secrets.hash(standIn.answer(standIn.challenge(expected))))) {
            throw unauthorized("Authorization", "that is not the operator's token");
        }
    }

    private String checkApp(Topology map, @Nullable String secret) {
        if (secret == null) {
            double perSecond = map.settings().anonymousQueriesPerSecond();
            if (perSecond == 0) {
                throw unauthorized(API_KEY, "this cluster serves only apps with a key; send yours as " + API_KEY);
            }
            take(anonymous, perSecond, "requests without a key have used their shared quota (anonymous_queries_per_s)");
            return ApiKey.ANONYMOUS;
        }
        ApiKey key = map.keyWithHash(Secrets.hash(secret));
        if (key == null) {
            throw unauthorized(API_KEY, "that key is unknown, or has been revoked");
        }
        Quota quota = quotas.computeIfAbsent(key.name(), _ -> new Quota(System.nanoTime()));
        take(quota, key.queriesPerSecond(), "this key has used its quota");
        return key.name();
    }

    private static void take(Quota quota, double perSecond, String problem) {
        if (!quota.tryTake(perSecond, System.nanoTime())) {
            throw new Refusal(Refusal.Code.OVER_QUOTA, API_KEY, problem + " of " + perSecond + " a second");
        }
    }

    private static Refusal unauthorized(String header, String message) {
        return new Refusal(Refusal.Code.UNAUTHORIZED, header, message);
    }
}
