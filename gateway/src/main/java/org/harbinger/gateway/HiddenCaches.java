package org.harbinger.gateway;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import java.net.URI;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Gets the reads of declared devices past an HTTP cache that ignores {@code no-cache} and gives no sign of a hit, as nginx's does.
 * Thread-safe.
 *
 * <p>A reply through such a proxy counts only if its request had a query that was never used before, and so cannot be in the cache.
 * Small devices may refuse any query, so it is added only at an origin whose replies have shown a proxy. See journal/hidden-caches.md.
 */
final class HiddenCaches {
    static final String PARAMETER = "harbinger_read";
    static final String UNMARKED =
            "the reply came through a proxy that may have cached it, so later reads add the query " + PARAMETER
                    + " to get past that";
    static final String REFUSED = "the query " + PARAMETER
            + " was refused, which gets a read past a proxy's cache; allow it, or have the proxy send X-Cache: MISS if it has none";

    /** Servers that can cache for another without saying so. They put their own name in the place of the device's. */
    private static final Pattern PROXY = Pattern.compile("(?i)nginx|openresty|tengine|angie|microsoft-iis");

    /** These ask for a login, or for another try, whatever the query. */
    private static final Set<Integer> NO_REFUSAL = Set.of(401, 408, 425, 429);

    /** To forget one costs a read, and never a wrong answer. */
    private static final int MOST_REMEMBERED = 50_000;

    private final SecureRandom random = new SecureRandom();
    private final SequencedSet<String> proxies = new LinkedHashSet<>();

    /** They have just refused the query. One plain read shows whether the proxy has been mended. */
    private final SequencedSet<String> refusing = new LinkedHashSet<>();

    /** What to add to the query of the next request, or nothing. */
    synchronized String markFor(Device device) {
        boolean isNeeded = device.format().measuresOnRequest()
                && proxies.contains(originOf(device.url()))
                && !refusing.contains(device.url().toString());
        return isNeeded ? PARAMETER + "=" + HexFormat.of().toHexDigits(random.nextLong()) : "";
    }

    /** Why the reply to a request with that mark cannot be used. */
    synchronized Optional<String> flawIn(HttpResponse response, Device device, String mark) {
        int status = response.status().code();
        if (!mark.isEmpty() && !NO_REFUSAL.contains(status) && HttpStatusClass.CLIENT_ERROR.contains(status)) {
            remember(refusing, device.url().toString());
            return Optional.of("the reply has the HTTP status " + status + ": perhaps " + REFUSED);
        }
        if (!mark.isEmpty() || !device.format().measuresOnRequest()) {
            return Optional.empty();
        }
        if (status != 200 || !mayHideCache(response.headers())) {
            return Optional.empty();
        }
        // A proxy may replay what another said of its own cache, so that word counts only where no query can be used.
        if (refusing.contains(device.url().toString()) && HeaderAge.speaksOfCache(response.headers())) {
            return Optional.empty();
        }
        boolean hadRefused = refusing.remove(device.url().toString());
        remember(proxies, originOf(device.url()));
        return Optional.of(hadRefused ? REFUSED : UNMARKED);
    }

    private static boolean mayHideCache(HttpHeaders headers) {
        return headers.contains(HttpHeaderNames.VIA)
                || headers.getAll(HttpHeaderNames.SERVER).stream().anyMatch(PROXY.asPredicate());
    }

    private static String originOf(URI url) {
        Authority authority = new Authority(url);
        return authority.canonicalHost() + ":" + authority.port();
    }

    private static void remember(SequencedSet<String> known, String name) {
        known.addLast(name);
        if (known.size() > MOST_REMEMBERED) {
            known.removeFirst();
        }
    }
}
