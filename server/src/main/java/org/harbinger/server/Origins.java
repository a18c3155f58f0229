package org.harbinger.server;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.harbinger.api.Refusal;
import org.harbinger.index.map.Server;

/**
 * The sites whose pages may spend the quota of requests without a key. Immutable.
 *
 * <p>Hiding the reply from other sites would not do, since a search spends reads whether or not its page may see the
 * answer. Browsers say who is asking in {@code Origin} or, for images and frames, only that it is another site, in the
 * headers of W3C Fetch Metadata. Programs send neither.
 */
public final class Origins {
    private static final Pattern ORIGIN = Pattern.compile("\\*|[a-z][a-z0-9+.-]*://[^/?#*\\s]+");
    private static final AsciiString SITE = AsciiString.cached("sec-fetch-site");
    private static final AsciiString DESTINATION = AsciiString.cached("sec-fetch-dest");

    /** Only the cluster's own pages. */
    public static final Origins NONE = new Origins(List.of());

    private final Set<String> named;

    public Origins(Collection<String> origins) {
        named = origins.stream().map(Origins::normal).collect(Collectors.toUnmodifiableSet());
        for (String origin : named) {
            Refusal.require(
                    ORIGIN.matcher(origin).matches(),
                    "--allow-origin",
                    "must be * or a scheme and a host, such as https://app.example.org");
        }
    }

    /** Whether the request is a program's, a person's own, or that of a page of the cluster or of a named site. */
    boolean admit(HttpHeaders headers, Collection<Server> cluster) {
        String site = headers.get(SITE);
        if (named.contains("*") || "same-origin".equals(site)) {
            return true;
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        if (origin == null) {
            return site == null || site.equals("none") || "document".equals(headers.get(DESTINATION));
        }
        String page = normal(origin);
        return named.contains(page) || cluster.stream().anyMatch(server -> page.equals(normal(server.url())));
    }

    /** As a browser writes it. */
    private static String normal(String origin) {
        return origin.strip()
                .toLowerCase(Locale.ROOT)
                .replaceFirst("/$", "")
                .replaceFirst("^(http://.*):80$|^(https://.*):443$", "$1$2");
    }
}
