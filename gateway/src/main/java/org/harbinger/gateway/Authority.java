package org.harbinger.gateway;

import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The login, host and port of a device's URL. {@link URI} gives none of them for a host with an underscore, which RFC 3986
 * allows, and which containers and devices often have.
 */
final class Authority {
    private static final Map<String, Integer> USUAL_PORTS = Map.of("coap", 5683, "http", 80, "https", 443);
    private static final Pattern PARTS =
            Pattern.compile("((?<login>[^@]*)@)?(?<host>[\\w.-]+|\\[[^]]+])(:(?<port>\\d{0,5}))?");

    private final String login;
    private final String host;
    private final int usualPort;
    private final int port;

    /** Throws an {@link IllegalArgumentException} for the operator, which never quotes the URL: that may hold a password. */
    Authority(URI url) {
        Matcher parts = PARTS.matcher(Objects.toString(url.getRawAuthority(), ""));
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "url must be like http://host/path or http://user:password@host/path, with any @, /, ? or # in a password percent-encoded");
        }
        login = Objects.toString(parts.group("login"), "");
        host = parts.group("host");
        usualPort = Objects.requireNonNull(USUAL_PORTS.get(url.getScheme()));
        int given = Integer.parseInt("0" + Objects.toString(parts.group("port"), ""));
        port = given > 0 ? given : usualPort;
        if (port > 65_535) {
            throw new IllegalArgumentException("url needs a port up to 65535");
        }
        if (url.getScheme().equals("coap") && !login.isEmpty()) {
            throw new IllegalArgumentException("url has a user's name, which CoAP cannot send");
        }
        if (url.getScheme().equals("https") && host.contains("_")) {
            throw new IllegalArgumentException("url has an underscore in its host, which no certificate can match");
        }
    }

    /** An IPv6 address keeps its brackets. */
    String host() {
        return host;
    }

    int port() {
        return port;
    }

    boolean hasUsualPort() {
        return port == usualPort;
    }

    String hostHeader() {
        return hasUsualPort() ? host : host + ":" + port;
    }

    /** The login as an {@code Authorization} header of the Basic scheme (RFC 7617). */
    Optional<String> authorization() {
        if (login.isEmpty()) {
            return Optional.empty();
        }
        // The decoder is for forms, where a plus is a space.
        String plain = URLDecoder.decode(login.replace("+", "%2B"), StandardCharsets.UTF_8);
        String pair = login.contains(":") ? plain : plain + ":";
        return Optional.of("Basic " + Base64.getEncoder().encodeToString(pair.getBytes(StandardCharsets.UTF_8)));
    }
}
