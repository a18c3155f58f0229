package org.harbinger.gateway.lwm2m;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.harbinger.gateway.Device;
import org.harbinger.gateway.Lwm2mUrl;
import org.harbinger.gateway.ReplyFormat;
import tools.jackson.core.JsonPointer;

/** One LwM2M device, with the sensors that the list gives it, and the format of each. */
record ListedDevice(Lwm2mUrl url, List<String> sensors, List<ReplyFormat> formats) {
    /** They fit the heap that the manual gives a gateway. */
    static final int MOST_DEVICES = 20_000;

    /** Each sensor has a share of the 30 reads an hour. */
    private static final int MOST_SENSORS = 30;

    private static final Pattern RESOURCE = Pattern.compile("(/(0|[1-9]\\d{0,4})){3,4}");
    private static final int MOST_ID = 65_534;

    /** The LwM2M devices of a list, by endpoint. Throws an {@link IllegalArgumentException} for the operator. */
    static Map<String, ListedDevice> allIn(Map<String, Device> rows) {
        Map<String, ListedDevice> devices = new HashMap<>();
        Map<String, String> endpointOfIdentity = new HashMap<>();
        new TreeMap<>(rows).forEach((sensor, row) -> {
            if (!row.isLwm2m()) {
                return;
            }
            Lwm2mUrl url = Lwm2mUrl.of(row.url());
            ListedDevice device = devices.computeIfAbsent(
                    url.endpoint(), _ -> new ListedDevice(url, new ArrayList<>(1), new ArrayList<>(1)));
            require(device.url.equals(url), sensor, "gives its endpoint another key or identity than an earlier row");
            require(
                    endpointOfIdentity
                            .computeIfAbsent(url.identity(), _ -> url.endpoint())
                            .equals(url.endpoint()),
                    sensor,
                    "has the identity of another endpoint");
            require(
                    device.sensors.size() < MOST_SENSORS,
                    sensor,
                    "is on a device with over " + MOST_SENSORS + " sensors");
            require(
                    devices.size() <= MOST_DEVICES,
                    sensor,
                    "is past the " + MOST_DEVICES + " LwM2M devices that one gateway takes");
            require(
                    row.format().valuePath() != null && pointersOf(row.format()).allMatch(ListedDevice::isResource),
                    sensor,
                    "needs a value_path, and each of its paths must name an LwM2M resource, as /3303/0/5700 does");
            device.sensors.add(sensor);
            device.formats.add(row.format());
        });
        return devices;
    }

    /** The resources of all its sensors. */
    List<LwM2mPath> resources() {
        return formats.stream()
                .flatMap(format -> resourcesOf(format).stream())
                .distinct()
                .toList();
    }

    /** The resources of one sensor, its value's first. */
    static List<LwM2mPath> resourcesOf(ReplyFormat format) {
        return pointersOf(format).distinct().map(LwM2mPath::new).toList();
    }

    private static Stream<String> pointersOf(ReplyFormat format) {
        return Stream.of(format.valuePath(), format.timePath(), format.inServicePath())
                .filter(Objects::nonNull)
                .map(JsonPointer::toString);
    }

    static boolean isResource(String path) {
        return RESOURCE.matcher(path).matches()
                && Stream.of(path.substring(1).split("/")).allMatch(id -> Integer.parseInt(id) <= MOST_ID);
    }

    private static void require(boolean holds, String sensor, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException("the sensor " + sensor + " " + otherwise);
        }
    }
}
