package org.harbinger.server.access;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.Server;

/**
 * The names under which a server answers requests without a key. Immutable.
 *
 * <p>Any site can point a DNS name of its own at a server. Its pages can then send the very headers that a program sends, but they
 * cannot change {@code Host}. So that must be a name of the cluster, or one that no site can have: an IP address, or a name without
 * a dot. The port is ignored, since it says nothing about whose name it is.
 */
final class KnownHosts {
    private static final Pattern NAME = Pattern.compile("\\*|(\\*\\.)?[\\w-]+(\\.[\\w-]+)*\\.?");

    private final Set<String> names;

    /**
     * @param allowed what the operator has named with {@code --allow-host}
     * @param own the URLs of allowed sites, and the names in this server's certificate
     */
    KnownHosts(Collection<String> allowed, Collection<String> own) {
        List<String> given = allowed.stream()
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .toList();
        given.forEach(name -> Refusal.require(
                NAME.matcher(name).matches(),
                "--allow-host",
                "must be a name with no scheme or port, such as sensors.example.org or *.example.org, or * for all"));
        names = Stream.concat(given.stream(), own.stream())
                .map(KnownHosts::nameIn)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** {@code host} is the value of a {@code Host} header. */
    boolean contain(String host, Collection<Server> cluster) {
        if (isNoSitesName(host)) {
            return true;
        }
        String name = nameIn(host);
        return names.contains(name)
                || names.contains("*")
                || names.contains("*" + name.substring(Math.max(0, name.indexOf('.'))))
                || cluster.stream()
                        .anyMatch(server -> name.equals(nameIn(server.url())) || name.equals(nameIn(server.address())));
    }

    /** Every search without a key comes here, so this allocates nothing. */
    private static boolean isNoSitesName(String host) {
        if (host.startsWith("[") || host.indexOf('.') < 0) {
            return true;
        }
        for (int at = 0; at < host.length(); at++) {
            char c = host.charAt(at);
            if (c != '.' && c != ':' && (c < '0' || c > '9')) {
                return false;
            }
        }
        return true;
    }

    /** The host of a URL or an address, in lower case and without a last dot. */
    private static String nameIn(String address) {
        int scheme = address.indexOf("://");
        int start = scheme < 0 ? 0 : scheme + 3;
        int end = start;
        while (end < address.length() && address.charAt(end) != ':' && address.charAt(end) != '/') {
            end++;
        }
        return address.substring(start, address.startsWith(".", end - 1) ? end - 1 : end)
                .toLowerCase(Locale.ROOT);
    }
}
