package org.harbinger.server.access;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.Server;

/**
 * The sites whose pages may spend the quota of requests without a key. Immutable.
 *
 * <p>Hiding the reply from other sites would not do, since a search spends reads whether or not its page may see the
 * answer. Over HTTPS and on loopback, browsers say who is asking in {@code Origin} or, for images and frames, only
 * that it is another site, in the headers of W3C Fetch Metadata. Over plain HTTP an image says nothing, so there a browser
 * must show where it comes from. Programs send none of this.
 *
 * <p>A site can also point its own name at a server, and is then the same origin to a browser. So every request, a program's too,
 * must name one of the {@link KnownHosts}.
 */
public final class Origins {
    private static final Pattern ORIGIN = Pattern.compile("\\*|[a-z][a-z0-9+.-]*://[^/?#*\\s]+");
    private static final Pattern REFERRER = Pattern.compile("https?://[^/?#]+");

    private static final AsciiString SITE = AsciiString.cached("sec-fetch-site");
    private static final AsciiString DESTINATION = AsciiString.cached("sec-fetch-dest");
    private static final AsciiString PURPOSE = AsciiString.cached("sec-purpose");

    /** Only the cluster's own pages. */
    public static final Origins NONE = new Origins(List.of());

    private final Set<String> named;
    private final KnownHosts hosts;

    public Origins(Collection<String> origins) {
        this(origins, List.of(), List.of());
    }

    /** {@code allowedHosts} are the operator's, and {@code certified} are the names in this server's certificate. */
    public Origins(Collection<String> origins, Collection<String> allowedHosts, Collection<String> certified) {
        named = origins.stream().map(Origins::normal).collect(Collectors.toUnmodifiableSet());
        for (String origin : named) {
            Refusal.require(
                    ORIGIN.matcher(origin).matches(),
                    "--allow-origin",
                    "must be * or a scheme and a host, such as https://app.example.org");
        }
        hosts = new KnownHosts(
                allowedHosts, Stream.concat(named.stream(), certified.stream()).toList());
    }

    /** Whether the request was sent to a name of the cluster. If a browser used HTTPS, a certificate has vouched for the name. */
    public boolean knowHost(HttpHeaders headers, Collection<Server> cluster) {
        return hosts.contain(headers.get(HttpHeaderNames.HOST, ""), cluster)
                || ("same-origin".equals(headers.get(SITE)) && cameOverTls(headers, cluster));
    }

    /** Whether the request is a program's, a person's own, or that of a page of the cluster or of a named site. */
    public boolean admit(HttpHeaders headers, Collection<Server> cluster) {
        if (named.contains("*")) {
            return true;
        }
        if (!knowHost(headers, cluster)) {
            return false;
        }
        String site = headers.get(SITE);
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        if ("same-origin".equals(site)) {
            return true;
        }
        if (origin != null) {
            return isKnown(normal(origin), cluster);
        }
        if (site != null) {
            // What a page has the browser fetch ahead looks like a typed address, but for its purpose.
            return !headers.contains(PURPOSE) && (site.equals("none") || "document".equals(headers.get(DESTINATION)));
        }
        if (!isBrowser(headers)) {
            return true;
        }
        Matcher referrer = REFERRER.matcher(headers.get(HttpHeaderNames.REFERER, ""));
        String page = referrer.lookingAt() ? normal(referrer.group()) : "null";
        return isKnown(page, cluster) || page.equals(normal("http://" + headers.get(HttpHeaderNames.HOST, "")));
    }

    /** The scheme and host that a request was sent to, as its sender saw them, for absolute links. */
    public static String addressed(HttpHeaders headers, Collection<Server> cluster) {
        String hosts = headers.get("x-forwarded-host", headers.get(HttpHeaderNames.HOST, "localhost"));
        return (cameOverTls(headers, cluster) ? "https://" : "http://") + hosts.split(",", 2)[0].strip();
    }

    /** No page can keep these out of a request to another site. */
    private static boolean isBrowser(HttpHeaders headers) {
        return headers.get(HttpHeaderNames.ACCEPT, "").startsWith("image/")
                || (headers.get(HttpHeaderNames.USER_AGENT, "").startsWith("Mozilla/")
                        && headers.contains(HttpHeaderNames.ACCEPT_LANGUAGE));
    }

    private boolean isKnown(String page, Collection<Server> cluster) {
        return named.contains(page) || cluster.stream().anyMatch(server -> page.equals(normal(server.url())));
    }

    /** A page could forge a proxy's header, but not over plain HTTP together with Fetch Metadata. */
    private static boolean cameOverTls(HttpHeaders headers, Collection<Server> cluster) {
        return headers.get("x-forwarded-proto", "").startsWith("https")
                || headers.get("forwarded", "").contains("proto=https")
                || cluster.stream().anyMatch(server -> server.url().startsWith("https:"));
    }

    /** As a browser writes it. */
    private static String normal(String origin) {
        return origin.strip()
                .toLowerCase(Locale.ROOT)
                .replaceFirst("/$", "")
                .replaceFirst("^(http://.*):80$|^(https://.*):443$", "$1$2");
    }
}
