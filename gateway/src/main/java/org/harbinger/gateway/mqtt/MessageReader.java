package org.harbinger.gateway.mqtt;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.harbinger.api.Names;
import org.harbinger.api.Refusal;
import org.harbinger.gateway.JsonValues;
import org.harbinger.gateway.Payload;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.Unusable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds the device that a message is from, and what it says of each of that device's sensors. Thread-safe. */
public final class MessageReader {
    static final int MOST_BYTES = 256 << 10;

    /** A sensor, and where its device's messages have its value. */
    public record Quantity(String sensor, ReplyFormat format) {}

    /**
     * What a message says of one sensor.
     *
     * @param value NaN if it is out of service
     * @param sentMillis empty if the message has no time
     * @param ageMillis how long before that the value was measured
     * @param asOfMillis a time at which it may have been the sensor's newest, or 0
     */
    record Sample(String sensor, double value, OptionalLong sentMillis, long ageMillis, long asOfMillis) {
        Sample(String sensor, double value, OptionalLong sentMillis, long ageMillis) {
            this(sensor, value, sentMillis, ageMillis, 0);
        }
    }

    private final UplinkTimes uplinkTimes = new UplinkTimes();
    private final MessageFormat format;
    private final List<TopicPattern> topics;
    private final JsonPointer idPath;
    private final Function<String, List<Quantity>> quantitiesOfDevice;

    public MessageReader(
            MessageFormat format,
            List<TopicPattern> topics,
            JsonPointer idPath,
            Function<String, List<Quantity>> quantitiesOfDevice) {
        this.format = format;
        this.topics = topics;
        this.idPath = idPath;
        this.quantitiesOfDevice = quantitiesOfDevice;
    }

    /** A sample's {@code as_of}. One that a late uplink may have to put in doubt needs one too. */
    long asOfMillis(Sample sample, long takenMillis) {
        return format == MessageFormat.CHIRPSTACK ? Math.max(sample.asOfMillis, takenMillis) : 0;
    }

    List<String> filters() {
        return topics.stream().map(TopicPattern::filter).toList();
    }

    /** Tells {@code problems} of each part that cannot be used, in the words of {@link Unusable}, and still gives the others. */
    List<Sample> read(Message message, Consumer<String> problems) {
        Optional<TopicPattern> pattern =
                topics.stream().filter(topic -> topic.matches(message.topic())).findFirst();
        byte[] body = message.body();
        if (body != null && body.length == 0) {
            return List.of(); // It only clears a retained message.
        }
        try {
            if (pattern.isEmpty()) {
                throw new Unusable(
                        "matches no --topic; the broker keeps each subscription that was ever made under this --client-id");
            }
            if (body == null || body.length > MOST_BYTES) {
                throw new Unusable("has over " + MOST_BYTES + " bytes");
            }
            JsonNode root = Payload.parse(body);
            String device = pattern.get().idIn(message.topic()).orElseGet(() -> JsonValues.id(root.at(idPath)));
            if (device.isEmpty()) {
                throw new Unusable(
                        "has no id at " + idPath + "; check --format, give --id-path, or put {id} in --topic");
            }
            return format.isHousekeeping(root) ? List.of() : samplesOf(device, root, problems);
        } catch (Unusable why) {
            problems.accept(why.getMessage());
            return List.of();
        }
    }

    private List<Sample> samplesOf(String device, JsonNode root, Consumer<String> problems) throws Unusable {
        List<Quantity> quantities = quantitiesOfDevice.apply(device);
        if (quantities.isEmpty()) {
            throw new Unusable("is from device " + device + ", which the device list lacks");
        }
        OptionalLong wrapperMillis = format.timeOf(root);
        UplinkTimes.Uplink uplink = format.uplinkOf(root);
        JsonNode payload = format.payloadOf(root);
        if (format == MessageFormat.JSON && payload instanceof ObjectNode members) {
            forgetWrapper(members, quantities);
        }
        List<Sample> samples = new ArrayList<>(quantities.size());
        for (Quantity quantity : quantities) {
            try {
                Names.requireId("id", quantity.sensor);
                OptionalLong sentMillis = uplink == null
                        ? wrapperMillis
                        : OptionalLong.of(uplinkTimes.dateMillis(quantity.sensor, uplink));
                Sample sample = sampleOf(
                        quantity.sensor,
                        new Payload(format.payloadFor(root, quantity.format), format.withinPayload(quantity.format)),
                        sentMillis);
                boolean isDatedByUplink = sample.sentMillis.equals(sentMillis) && sample.ageMillis == 0;
                // A fault counts only if it is as of a later time than the value before it.
                samples.add(
                        uplink != null
                                        && !uplinkTimes.isSurelyOvertaken(quantity.sensor, uplink)
                                        && (Double.isNaN(sample.value) || (uplink.isLate() && isDatedByUplink))
                                ? new Sample(
                                        sample.sensor,
                                        sample.value,
                                        sample.sentMillis,
                                        sample.ageMillis,
                                        uplink.receivedMillis())
                                : sample);
            } catch (Unusable why) {
                problems.accept(why.getMessage() + " (sensor " + quantity.sensor + ")");
            } catch (Refusal why) {
                problems.accept("names no sensor: its " + why.getMessage());
            }
        }
        return samples;
    }

    /** The id and {@code taken_at} of a plain message have been read, so they must not count as undeclared members. */
    private void forgetWrapper(ObjectNode members, List<Quantity> quantities) {
        if (idPath.tail().matches()) {
            members.remove(idPath.getMatchingProperty());
        }
        if (quantities.stream().allMatch(quantity -> quantity.format.timePath() == null)) {
            members.remove("taken_at");
        }
    }

    private static Sample sampleOf(String sensor, Payload payload, OptionalLong wrapperMillis) throws Unusable {
        double value = payload.value();
        long ageMillis = payload.ageMillis().orElse(0);
        OptionalLong takenMillis = payload.takenMillis();
        if (!payload.unreadTimes().stream()
                .allMatch(time -> wrapperMillis.isPresent() && JsonValues.isFromUnsetClock(time))) {
            throw new Unusable(
                    "has a time that is no Unix time or RFC 3339 time with an offset; if each value is sent as it is measured, give --measures-on-request");
        }
        if (takenMillis.isEmpty()) {
            return new Sample(sensor, value, wrapperMillis, ageMillis);
        }
        // An age counts back from the sending, and the payload's own time is that of the measurement.
        return new Sample(
                sensor,
                value,
                LongStream.concat(takenMillis.stream(), wrapperMillis.stream().map(sent -> sent - ageMillis))
                        .min(),
                0);
    }
}
