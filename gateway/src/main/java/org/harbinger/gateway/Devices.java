package org.harbinger.gateway;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a device that is listed under two ids from being given two budgets. */
final class Devices {
    private static final Logger LOG = LoggerFactory.getLogger(Devices.class);

    /** What a request for a URL comes to, however that is spelt. */
    private record Resource(boolean coap, String host, int port, String path, List<String> query) {}

    private Devices() {}

    /** Leaves each URL to the first of its ids in sorted order, so that the order of the rows does not matter. */
    static Map<String, Device> distinct(Map<String, Device> listed) {
        Map<Resource, String> owners = new HashMap<>();
        Map<String, Device> devices = new HashMap<>();
        new TreeMap<>(listed).forEach((id, device) -> {
            String owner = owners.putIfAbsent(resourceOf(device.url()), id);
            if (owner == null) {
                devices.put(id, device);
            } else {
                LOG.warn("{} has the same url as {}, and will not be read: a device has only one budget", id, owner);
            }
        });
        return Map.copyOf(devices);
    }

    private static Resource resourceOf(URI url) {
        Authority authority = new Authority(url);
        String path = url.normalize().getPath();
        return new Resource(
                url.getScheme().equals("coap"),
                authority.host().toLowerCase(Locale.ROOT).replaceAll("\\.$", ""),
                // One device may serve both http and https.
                authority.hasUsualPort() ? 0 : authority.port(),
                path.replaceAll("/+$", ""),
                Pattern.compile("&")
                        .splitAsStream(Objects.requireNonNullElse(url.getQuery(), ""))
                        .filter(part -> !part.isEmpty())
                        .sorted()
                        .toList());
    }
}
