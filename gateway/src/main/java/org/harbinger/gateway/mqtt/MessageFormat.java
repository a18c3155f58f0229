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
     * Whether it is a frame that can hold a measurement. A network server runs the device's codec on the others too, and a codec that does
     * not look at the port makes zeros of them.
     *
     * @param ports those that the operator has named, if any
     * @throws Unusable if it cannot, and the operator may have expected it to
     */
    boolean mayHoldMeasurement(JsonNode message, Set<Integer> ports) throws Unusable {
        if (this == JSON) {
            return true;
        }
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
        OptionalLong millis = timePaths.stream()
                .flatMapToLong(path -> JsonValues.unixMillis(message.at(path)).stream())
                .min();
        if (millis.isEmpty()
                && (this != JSON || !message.at(timePaths.getFirst()).isMissingNode())) {
            throw new Unusable("has no Unix time, or RFC 3339 time with an offset, at " + timePaths.getFirst());
        }
        return millis;
    }

    /** Null unless it is a LoRaWAN uplink. Both servers may leave out a count of 0. */
    FrameLoss.@Nullable Frame frameOf(JsonNode message) {
        if (this == JSON || !message.has(this == TTS ? "uplink_message" : "rxInfo")) {
            return null;
        }
        return new FrameLoss.Frame(
                JsonValues.id(message.at(this == TTS ? "/end_device_ids/dev_addr" : "/devAddr")),
                message.at(this == TTS ? "/uplink_message/f_cnt" : "/fCnt").asLong(0));
    }

    /** Null unless the message has a network server's time beside the radio gateway's. */
    UplinkTimes.@Nullable Uplink uplinkOf(JsonNode message) throws Unusable {
        OptionalLong receivedMillis =
                this == CHIRPSTACK ? JsonValues.unixMillis(message.at(timePaths.getLast())) : OptionalLong.empty();
        return receivedMillis.isEmpty()
                ? null
                : new UplinkTimes.Uplink(
                        timeOf(message).orElseThrow(),
                        receivedMillis.getAsLong(),
                        JsonValues.id(message.path("devAddr")),
                        (long) JsonValues.number(message.path("fCnt")));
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
