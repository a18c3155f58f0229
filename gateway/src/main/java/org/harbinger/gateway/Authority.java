package org.harbinger.gateway;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The login, host and port of the URL of a device, a broker or a feed. {@link URI} gives none of them for a host with an underscore, which RFC 3986
 * allows, and which containers and devices often have.
 */
public final class Authority {
    private static final Map<String, Integer> USUAL_PORTS = Map.of(
            "coap", 5683, "http", 80, "https", 443, "ws", 80, "wss", 443, "mqtt", 1883, "tcp", 1883, "mqtts", 8883,
            "ssl", 8883);
    private static final Pattern PARTS =
            Pattern.compile("((?<login>[^@]*)@)?(?<host>[\\w.-]+|\\[[^]]+])(:(?<port>\\d{0,5}))?");

    private final String scheme;
    private final String login;
    private final String host;
    private final int usualPort;
    private final int port;

    /** Throws an {@link IllegalArgumentException} for the operator, which never quotes the URL: that may hold a password. */
    public Authority(URI url) {
        Matcher parts = PARTS.matcher(Objects.toString(url.getRawAuthority(), ""));
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "url must be like %1$s://host or %1$s://user:password@host, with any @, /, ? or # in a login percent-encoded"
                            .formatted(url.getScheme()));
        }
        scheme = url.getScheme().toLowerCase(Locale.ROOT);
        login = Objects.toString(parts.group("login"), "");
        host = parts.group("host");
        usualPort = Objects.requireNonNull(USUAL_PORTS.get(scheme));
        int given = Integer.parseInt("0" + Objects.toString(parts.group("port"), ""));
        port = given > 0 ? given : usualPort;
        if (port > 65_535) {
            throw new IllegalArgumentException("url needs a port up to 65535");
        }
        if (scheme.equals("coap") && !login.isEmpty()) {
            throw new IllegalArgumentException("url has a user's name, which CoAP cannot send");
        }
        if (scheme.equals("https") && host.contains("_")) {
            throw new IllegalArgumentException("url has an underscore in its host, which no certificate can match");
        }
    }

    /** An IPv6 address keeps its brackets. */
    public String host() {
        return host;
    }

    public int port() {
        return port;
    }

    /** The host in one spelling. */
    String canonicalHost() {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address != null
                ? address.getHostAddress()
                : host.toLowerCase(Locale.ROOT).replaceAll("\\.$", "");
    }

    /** Whether the other is this very server (RFC 9110, 4.2.3), or is the same host's HTTPS where this is its HTTP. */
    public boolean maySendSecretsTo(Authority other) {
        boolean isSame = scheme.equals(other.scheme) && port == other.port;
        boolean isUpgrade =
                scheme.equals("http") && other.scheme.equals("https") && hasUsualPort() && other.hasUsualPort();
        return canonicalHost().equals(other.canonicalHost()) && (isSame || isUpgrade);
    }

    boolean hasUsualPort() {
        return port == usualPort;
    }

    public String hostHeader() {
        return hasUsualPort() ? host : host + ":" + port;
    }

    /** Empty if the URL has no login. */
    public String user() {
        return decoded(login.split(":", 2)[0]);
    }

    public String password() {
        return login.contains(":") ? decoded(login.split(":", 2)[1]) : "";
    }

    /** The decoder is for forms, where a plus is a space. */
    private static String decoded(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
    }

    /** The login as an {@code Authorization} header of the Basic scheme (RFC 7617). */
    Optional<String> authorization() {
        if (login.isEmpty()) {
            return Optional.empty();
        }
        String pair = user() + ":" + password();
        return Optional.of("Basic " + Base64.getEncoder().encodeToString(pair.getBytes(StandardCharsets.UTF_8)));
    }
}
