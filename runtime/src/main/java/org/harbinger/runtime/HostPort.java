package org.harbinger.runtime;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An address such as {@code 10.0.0.7:7400}, {@code index-1:7400} or {@code [::1]:7400}. */
public record HostPort(String host, int port) {
    private static final Pattern FORM = Pattern.compile("(\\[[0-9A-Za-z:.%]+]|[\\w.-]+):([0-9]{1,5})");
    private static final Pattern NUMBERS_OR_LOCALHOST =
            Pattern.compile("\\[.*|[0-9.]+|.*(localhost|loopback).*", Pattern.CASE_INSENSITIVE);
    private static final int MAX_PORT = 65_535;

    /** Throws {@link IllegalArgumentException} if {@code text} is not an address. */
    public static HostPort parse(String text) {
        Matcher matcher = FORM.matcher(text);
        if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
            throw new IllegalArgumentException("'" + text + "' is not an address like 127.0.0.1:7400");
        }
        return new HostPort(matcher.group(1), Integer.parseInt(matcher.group(2)));
    }

    /** Looks the host up, which may block. The result is unresolved if the name is unknown. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    /**
     * Where to listen so that others reach this address, given what it resolves to here. Debian, for one, resolves a
     * machine's own name to loopback, which hides the interface that others mean by it.
     */
    public InetSocketAddress toListenOn(InetSocketAddress resolved) {
        boolean hidden = resolved.getAddress().isLoopbackAddress()
                && !NUMBERS_OR_LOCALHOST.matcher(host).matches();
        return hidden ? new InetSocketAddress(port) : resolved;
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
