package org.harbinger.gateway;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The devices that a gateway reads, by sensor id. Rows may have one URL only if they name one {@link Device#sharedName device}, whose
 * budget their sensors divide. Otherwise a device that is listed under two ids would be given two budgets.
 */
final class Devices {
    private static final Logger LOG = LoggerFactory.getLogger(Devices.class);
    private static final int MOST_NAMED = 20;

    /** What a request for a URL comes to, however that is spelt. */
    private record Resource(boolean coap, String host, int port, String path, List<String> query) {}

    /** The list itself, since a copy of a long one would take much of a gateway's heap. */
    private final Map<String, Device> listed;

    private final Map<Resource, List<String>> byResource = new HashMap<>();

    private final Set<String> leftOut = new HashSet<>();

    /** Leaves each URL to the first of its ids in sorted order, so that the order of the rows does not matter. The map must not change. */
    Devices(Map<String, Device> listed) {
        this.listed = listed;
        new TreeMap<>(listed).forEach((id, device) -> {
            List<String> sharers = byResource.computeIfAbsent(resourceOf(device.url()), _ -> new ArrayList<>(1));
            if (sharers.isEmpty() || device.sharesBatteryWith(Objects.requireNonNull(listed.get(sharers.getFirst())))) {
                sharers.add(id);
            } else {
                leftOut.add(id);
                LOG.warn(
                        "{} has the same url as {}, and will not be read unless both have the same device",
                        id,
                        sharers.getFirst());
            }
        });
        undeclaredWarning().ifPresent(LOG::warn);
    }

    /** Names the first of the devices that can verify no match. */
    Optional<String> undeclaredWarning() {
        List<String> ids = listed.keySet().stream()
                .filter(id -> !leftOut.contains(id))
                .filter(id -> !Objects.requireNonNull(of(id)).format().measuresOnRequest())
                .sorted()
                .toList();
        return ids.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "These devices cannot verify a match, since measures_on_request is not set for them: "
                                + String.join(", ", ids.subList(0, Math.min(ids.size(), MOST_NAMED)))
                                + (ids.size() > MOST_NAMED ? " and " + (ids.size() - MOST_NAMED) + " more" : "")
                                + ". Set it for each that takes a new reading for every request, with no cache in front of it.");
    }

    @Nullable
    Device of(String sensor) {
        return leftOut.contains(sensor) ? null : listed.get(sensor);
    }

    /** Whether it is listed, but with the URL of another. */
    boolean isLeftOut(String sensor) {
        return leftOut.contains(sensor);
    }

    /** Visits the other sensors whose values are in this one's replies. */
    void forEachSibling(String sensor, BiConsumer<String, Device> visitor) {
        Device asked = Objects.requireNonNull(of(sensor));
        for (String other : byResource.getOrDefault(resourceOf(asked.url()), List.of())) {
            Device its = Objects.requireNonNull(of(other));
            if (!other.equals(sensor) && its.asksAs(asked)) {
                visitor.accept(other, its);
            }
        }
    }

    private static Resource resourceOf(URI url) {
        if (url.getScheme().equals(Lwm2mUrl.SCHEME)) {
            return new Resource(true, "", 0, Lwm2mUrl.of(url).endpoint(), List.of());
        }
        Authority authority = new Authority(url);
        String path = url.normalize().getPath();
        return new Resource(
                url.getScheme().equals("coap"),
                authority.canonicalHost(),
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
