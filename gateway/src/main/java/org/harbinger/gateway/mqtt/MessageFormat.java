package org.harbinger.gateway.mqtt;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.harbinger.gateway.JsonValues;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.Unusable;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What publishers wrap around a device's own payload. */
public enum MessageFormat {
    /** The JSON uplink events of ChirpStack 4. */
    CHIRPSTACK(
            "application/+/device/+/event/up",
            "/deviceInfo/devEui",
            "/object",
            "/fPort",
            "/data",
            "/time",
            "/rxInfo/0/nsTime"),

    /** The uplink messages of The Things Stack 3. */
    TTS(
            "v3/+/devices/+/up",
            "/end_device_ids/device_id",
            "/uplink_message/decoded_payload",
            "/uplink_message/f_port",
            "/uplink_message/frm_payload",
            "/uplink_message/received_at",
            "/received_at"),

    /** The message is the payload. */
    JSON("#", "/id", "", "", "", "/taken_at");

    /** LoRaWAN counts frames in 32 bits. */
    private static final long HIGHEST_FRAME = 0xffff_ffffL;

    private final String usualTopic;
    private final String usualIdPath;
    private final String payloadPath;
    private final String portPath;
    private final String bytesPath;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> timePaths;

    MessageFormat(
            String usualTopic,
            String usualIdPath,
            String payloadPath,
            String portPath,
            String bytesPath,
            String... timePaths) {
        this.usualTopic = usualTopic;
        this.usualIdPath = usualIdPath;
        this.payloadPath = payloadPath;
        this.portPath = portPath;
        this.bytesPath = bytesPath;
        this.timePaths = List.of(timePaths);
    }

    public String usualTopic() {
        return usualTopic;
    }

    public String usualIdPath() {
        return usualIdPath;
    }

    /**
     * Whether a LoRaWAN event is a frame that can hold a measurement. A network server runs the device's codec on the others too, and a codec that does
     * not look at the port makes zeros of them.
     *
     * @param ports those that the operator has named, if any
     * @throws Unusable if it cannot, and the operator may have expected it to
     */
    boolean mayHoldMeasurement(JsonNode message, Set<Integer> ports) throws Unusable {
        // Joins and other events have no port, and port 0 has only MAC commands.
        int port = message.at(portPath).asInt(0);
        if (port == 0 || (!ports.isEmpty() && !ports.contains(port))) {
            return false;
        }
        // LoRaWAN keeps the ports from 224 on, and its packages for multicast, firmware updates and clocks use 200 to
        // 203.
        if (ports.isEmpty() && (port >= 224 || (port >= 200 && port <= 203))) {
            throw new Unusable("is skipped, since LoRaWAN itself uses port " + port
                    + "; if it has measurements, give --lorawan-port");
        }
        // The Things Stack leaves out each member that is empty.
        JsonNode bytes = message.at(bytesPath);
        if (bytes.isMissingNode() ? this == TTS : bytes.asString("").isEmpty()) {
            throw new Unusable("is skipped, since it has no bytes at " + bytesPath);
        }
        if (message.path("simulated").asBoolean(false)) {
            throw new Unusable("is skipped, since it is simulated");
        }
        return true;
    }

    JsonNode payloadOf(JsonNode message) throws Unusable {
        JsonNode payload = message.at(payloadPath);
        if (this != JSON && !payload.isObject()) {
            throw new Unusable("has no decoded payload at " + payloadPath
                    + "; give the device a codec or payload formatter in the network server");
        }
        return payload;
    }

    /** The earliest of the wrapper's times, since a radio gateway's clock may be wrong, and an error must not make a reading fresher. */
    OptionalLong timeOf(JsonNode message) throws Unusable {
        OptionalLong millis = earliestOf(message);
        if (millis.isEmpty()
                && (this != JSON || !message.at(timePaths.getFirst()).isMissingNode())) {
            throw new Unusable("has no Unix time, or RFC 3339 time with an offset, at " + timePaths.getFirst());
        }
        return millis;
    }

    private OptionalLong earliestOf(JsonNode message) {
        return timePaths.stream()
                .flatMapToLong(path -> JsonValues.unixMillis(message.at(path)).stream())
                .min();
    }

    /** Null unless it is a LoRaWAN uplink with a time. Both servers may leave out a count of 0. */
    Uplinks.@Nullable Uplink uplinkOf(JsonNode message) {
        boolean isUplink = this == TTS
                ? message.has("uplink_message")
                : this == CHIRPSTACK && (message.has("rxInfo") || message.has("fCnt") || message.has("fPort"));
        OptionalLong earliestMillis = earliestOf(message);
        if (!isUplink || earliestMillis.isEmpty()) {
            return null;
        }
        String address = JsonValues.id(message.at(this == TTS ? "/end_device_ids/dev_addr" : "/devAddr"));
        double count = JsonValues.number(message.at(this == TTS ? "/uplink_message/f_cnt" : "/fCnt"));
        long frame = 0 <= count && count <= HIGHEST_FRAME ? (long) count : 0;
        long millis = earliestMillis.getAsLong();
        return this == TTS
                ? new Uplinks.Uplink(Math.min(millis, radioMillis(message).orElse(millis)), millis, address, frame)
                : new Uplinks.Uplink(
                        millis,
                        JsonValues.unixMillis(message.at(timePaths.getLast())).orElse(0),
                        address,
                        frame);
    }

    /** The radio gateways of one message all forwarded it within a second. So if the times that they give differ, the earlier clocks are slow. */
    private static OptionalLong radioMillis(JsonNode message) {
        JsonNode uplink = message.path("uplink_message");
        return Stream.concat(uplink.path("rx_metadata").valueStream(), Stream.of(uplink.path("settings")))
                .flatMapToLong(heard -> JsonValues.unixMillis(heard.path("time")).stream())
                .max();
    }

    /** The payload, with each object of the wrapper that a path leads into, unless the payload has a member of that name. */
    JsonNode payloadFor(JsonNode message, ReplyFormat declared) throws Unusable {
        JsonNode payload = payloadOf(message);
        for (JsonPointer path : Stream.of(declared.valuePath(), declared.timePath(), declared.inServicePath())
                .filter(Objects::nonNull)
                .toList()) {
            String name = path.getMatchingProperty();
            if (payload instanceof ObjectNode members
                    && !members.has(name)
                    && !path.tail().matches()
                    && !timePaths.contains(path.toString())
                    && path.equals(shortened(path))
                    && !message.at(path).isMissingNode()) {
                payload = members.deepCopy().set(name, message.get(name));
            }
        }
        return payload;
    }

    /** Paths start at the payload, but the operator may have written them from the top of the message. */
    ReplyFormat withinPayload(ReplyFormat declared) {
        if (this == JSON) {
            return declared;
        }
        boolean wrappersTime = timePaths.contains(String.valueOf(declared.timePath()));
        return new ReplyFormat(
                shortened(declared.valuePath()),
                wrappersTime ? null : shortened(declared.timePath()),
                shortened(declared.inServicePath()),
                declared.inServiceValue(),
                wrappersTime || declared.measuresOnRequest(),
                declared.valueMap());
    }

    private @Nullable JsonPointer shortened(@Nullable JsonPointer path) {
        return path != null && path.toString().startsWith(payloadPath + "/")
                ? JsonPointer.compile(path.toString().substring(payloadPath.length()))
                : path;
    }
}
