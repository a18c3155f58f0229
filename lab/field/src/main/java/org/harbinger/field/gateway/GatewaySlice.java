package org.harbinger.field.gateway;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.runtime.HostPort;
import org.jspecify.annotations.Nullable;

/**
 * The gateways that one process runs, both ends included, and where they listen.
 *
 * @param basePort gateway n listens on this plus n; with 0, each picks a free port
 */
public record GatewaySlice(int first, int last, String host, int basePort) {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

    public GatewaySlice {
        if (basePort < 0 || basePort > 65_535 - last) {
            throw new IllegalArgumentException("the base port must be from 0 to " + (65_535 - last));
        }
    }

    /** Reads "7" or "0-99"; null means all of the city's gateways. */
    public static GatewaySlice parse(@Nullable String range, int gateways, String host, int basePort) {
        if (range == null) {
            return new GatewaySlice(0, gateways - 1, host, basePort);
        }
        Matcher ends = RANGE.matcher(range);
        if (ends.matches()) {
            int first = Integer.parseInt(ends.group(1));
            int last = ends.group(2) == null ? first : Integer.parseInt(ends.group(2));
            if (first <= last && last < gateways) {
                return new GatewaySlice(first, last, host, basePort);
            }
        }
        throw new IllegalArgumentException("'" + range + "' is not a range of gateways within 0-" + (gateways - 1));
    }

    public int size() {
        return last - first + 1;
    }

    String address(int gateway) {
        return new HostPort(host, basePort == 0 ? 0 : basePort + gateway).toString();
    }
}
