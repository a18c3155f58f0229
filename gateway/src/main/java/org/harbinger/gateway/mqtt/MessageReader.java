package org.harbinger.gateway.mqtt;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.harbinger.api.Names;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.gateway.JsonValues;
import org.harbinger.gateway.Payload;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.Unusable;
import org.jspecify.annotations.Nullable;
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
     * @param value NaN if it is out of service, or unknown
     * @param sentMillis empty if the message has no time that can be used
     * @param ageMillis how long before that the value was measured
     * @param asOfMillis a time at which it may have been the sensor's newest, or 0
     */
    record Sample(String sensor, double value, OptionalLong sentMillis, long ageMillis, long asOfMillis, Form form) {
        enum Form {
            PLAIN,
            BOOLEAN,
            /** The message cannot be used. */
            UNKNOWN
        }

        Sample(String sensor, double value, OptionalLong sentMillis, long ageMillis) {
            this(sensor, value, sentMillis, ageMillis, 0, Form.PLAIN);
        }

        static Sample unknown(String sensor) {
            return unknown(sensor, OptionalLong.empty());
        }

        static Sample unknown(String sensor, OptionalLong sentMillis) {
            return new Sample(sensor, Double.NaN, sentMillis, 0, 0, Form.UNKNOWN);
        }

        Sample asOf(long millis) {
            return new Sample(sensor, value, sentMillis, ageMillis, millis, form);
        }

        boolean isDated() {
            return sentMillis.isPresent();
        }

        boolean isUnknown() {
            return form == Form.UNKNOWN;
        }

        PushedReading takenAt(long millis) {
            return isUnknown()
                    ? PushedReading.unknown(sensor, millis)
                    : new PushedReading(sensor, value, millis, form == Form.BOOLEAN);
        }
    }

    private final Uplinks uplinks = new Uplinks();
    private final MessageFormat format;
    private final List<TopicPattern> topics;
    private final JsonPointer idPath;
    private final Set<Integer> ports;
    private final Function<String, List<Quantity>> quantitiesOfDevice;

    /** {@code ports} are the LoRaWAN ports that have measurements. If there are none, any of an application's may. */
    public MessageReader(
            MessageFormat format,
            List<TopicPattern> topics,
            JsonPointer idPath,
            Set<Integer> ports,
            Function<String, List<Quantity>> quantitiesOfDevice) {
        this.format = format;
        this.topics = topics;
        this.idPath = idPath;
        this.ports = ports;
        this.quantitiesOfDevice = quantitiesOfDevice;
    }

    /** A sample's {@code as_of}. One that a late uplink may have to put in doubt needs one too. */
    long asOfMillis(Sample sample, long takenMillis) {
        return format != MessageFormat.JSON && !sample.isUnknown() ? Math.max(sample.asOfMillis, takenMillis) : 0;
    }

    /** The share of uplinks that the devices' frame counters show to have been lost. */
    double frameLoss() {
        return uplinks.lostShare();
    }

    /** A network server dates each uplink. */
    boolean mayLackTimes() {
        return format == MessageFormat.JSON;
    }

    List<String> filters() {
        return topics.stream().map(TopicPattern::filter).toList();
    }

    List<Sample> read(Message message, Consumer<String> problems) {
        return read(message, problems, () -> {});
    }

    /**
     * Tells {@code problems} of each part that cannot be used, in the words of {@link Unusable}, and still gives the others.
     *
     * @param onLoss runs if the message may have a sensor's new value, and does not show whose or when
     */
    List<Sample> read(Message message, Consumer<String> problems, Runnable onLoss) {
        Optional<TopicPattern> pattern =
                topics.stream().filter(topic -> topic.matches(message.topic())).findFirst();
        byte[] body = message.body();
        if (body != null && body.length == 0) {
            return List.of(); // It only clears a retained message.
        }
        if (pattern.isEmpty()) {
            problems.accept(
                    "matches no --topic; the broker keeps each subscription that was ever made under this --client-id");
            return List.of();
        }
        Optional<String> named = pattern.get().idIn(message.topic());
        try {
            JsonNode root;
            try {
                root = Payload.parse(whole(body));
            } catch (Unusable why) {
                if (format != MessageFormat.JSON || named.isEmpty()) {
                    throw why;
                }
                return eachSensor(named.get(), problems, (quantity, report) -> wordOf(quantity, body, report));
            }
            String device = named.orElseGet(() -> JsonValues.id(root.at(idPath)));
            if (device.isEmpty()) {
                throw new Unusable(
                        "has no id at " + idPath + "; check --format, give --id-path, or put {id} in --topic");
            }
            return format == MessageFormat.JSON
                    ? eachSensor(device, problems, (quantity, report) -> plainSampleIn(root, quantity, report))
                    : samplesOfUplink(device, root, problems);
        } catch (Unusable why) {
            problems.accept(why.getMessage());
            onLoss.run();
            return List.of();
        }
    }

    /** An uplink that was lost may have had a value, so the next one leaves a doubt for each sensor of which it says nothing. */
    private List<Sample> samplesOfUplink(String device, JsonNode root, Consumer<String> problems) throws Unusable {
        boolean hasMeasurement = mayHoldMeasurement(root, problems);
        Uplinks.Uplink uplink = format.uplinkOf(root);
        if (uplink == null) {
            if (hasMeasurement) {
                var _ = format.timeOf(root); // It names what is missing.
            }
            return List.of();
        }
        Uplinks.Place place = uplinks.place(device, uplink);
        OptionalLong sentMillis = OptionalLong.of(place.dateMillis());
        if (place.order() == Uplinks.Order.UNDATED) {
            problems.accept("is skipped, since a frame with a higher count has overtaken it");
            return List.of();
        }
        if (!hasMeasurement && place.missedBefore() == 0) {
            return List.of();
        }
        return eachSensor(device, problems, (quantity, report) -> {
            Optional<Sample> sample =
                    hasMeasurement ? uplinkSampleIn(root, uplink, place, quantity, report) : Optional.empty();
            return sample.isEmpty() && place.missedBefore() > 0
                    ? Optional.of(Sample.unknown(quantity.sensor, sentMillis))
                    : sample;
        });
    }

    private boolean mayHoldMeasurement(JsonNode root, Consumer<String> problems) {
        try {
            return format.mayHoldMeasurement(root, ports);
        } catch (Unusable skipped) {
            problems.accept(skipped.getMessage());
            return false;
        }
    }

    private static byte[] whole(byte @Nullable [] body) throws Unusable {
        if (body == null || body.length > MOST_BYTES) {
            throw new Unusable("has over " + MOST_BYTES + " bytes");
        }
        return body;
    }

    private List<Sample> eachSensor(
            String device,
            Consumer<String> problems,
            BiFunction<Quantity, Consumer<Unusable>, Optional<Sample>> reader) {
        List<Quantity> quantities = quantitiesOfDevice.apply(device);
        if (quantities.isEmpty()) {
            problems.accept("is from device " + device + ", which the device list lacks");
        }
        List<Sample> samples = new ArrayList<>(quantities.size());
        for (Quantity quantity : quantities) {
            try {
                Names.requireId("id", quantity.sensor);
                reader.apply(quantity, why -> problems.accept(why.getMessage() + " (sensor " + quantity.sensor + ")"))
                        .ifPresent(samples::add);
            } catch (Refusal why) {
                problems.accept("names no sensor: its " + why.getMessage());
            }
        }
        return samples;
    }

    /** For a body that is no JSON. */
    private static Optional<Sample> wordOf(Quantity quantity, byte @Nullable [] body, Consumer<Unusable> problems) {
        try {
            return Optional.of(
                    sampleOf(quantity.sensor, Payload.of(whole(body), quantity.format), OptionalLong.empty()));
        } catch (Unusable why) {
            problems.accept(why);
            return Optional.of(Sample.unknown(quantity.sensor));
        }
    }

    /** Empty if the message says nothing of this sensor. */
    private Optional<Sample> plainSampleIn(JsonNode root, Quantity quantity, Consumer<Unusable> problems) {
        Payload payload = new Payload(withoutWrapper(root, quantity), quantity.format);
        OptionalLong sentMillis = OptionalLong.empty();
        try {
            sentMillis = format.timeOf(root);
            return Optional.of(sampleOf(quantity.sensor, payload, sentMillis));
        } catch (Unusable why) {
            problems.accept(why);
            return doubtOf(quantity, payload, sentMillis);
        }
    }

    /** Empty if the uplink says nothing of this sensor. */
    private Optional<Sample> uplinkSampleIn(
            JsonNode root, Uplinks.Uplink uplink, Uplinks.Place place, Quantity quantity, Consumer<Unusable> problems) {
        OptionalLong sentMillis = OptionalLong.of(place.dateMillis());
        Payload payload = null;
        try {
            payload = new Payload(format.payloadFor(root, quantity.format), format.withinPayload(quantity.format));
            Sample sample = sampleOf(quantity.sensor, payload, sentMillis);
            if (place.order() == Uplinks.Order.UNSURE && payload.takenMillis().isEmpty()) {
                throw new Unusable("has a lower frame count than the uplink before it, so either may be the later");
            }
            boolean isDatedByUplink = sample.sentMillis.equals(sentMillis) && sample.ageMillis == 0;
            // A fault counts only if it is as of a later time than the value before it.
            return Optional.of(
                    place.order() == Uplinks.Order.MAY_BE_NEWEST && (Double.isNaN(sample.value) || isDatedByUplink)
                            ? sample.asOf(uplink.receivedMillis())
                            : sample);
        } catch (Unusable why) {
            problems.accept(why);
            return payload == null
                    ? Optional.of(Sample.unknown(quantity.sensor, sentMillis))
                    : doubtOf(quantity, payload, sentMillis);
        }
    }

    private static Optional<Sample> doubtOf(Quantity quantity, Payload payload, OptionalLong sentMillis) {
        return payload.speaksOfValue()
                ? Optional.of(Sample.unknown(quantity.sensor, earliestOf(payload, sentMillis)))
                : Optional.empty();
    }

    /** An unusable record from a device's log says nothing against the values since. */
    private static OptionalLong earliestOf(Payload payload, OptionalLong sentMillis) {
        try {
            return LongStream.concat(payload.takenMillis().stream(), sentMillis.stream())
                    .min();
        } catch (Unusable _) {
            return sentMillis;
        }
    }

    /** The id and {@code taken_at} of a plain message have been read, so they must not count as undeclared members. */
    private JsonNode withoutWrapper(JsonNode message, Quantity quantity) {
        if (!(message instanceof ObjectNode whole)) {
            return message;
        }
        ObjectNode members = whole.objectNode().setAll(whole);
        if (idPath.tail().matches()) {
            members.remove(idPath.getMatchingProperty());
        }
        if (quantity.format.timePath() == null) {
            members.remove("taken_at");
        }
        return members;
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
        Sample.Form form = payload.isBoolean() && !Double.isNaN(value) ? Sample.Form.BOOLEAN : Sample.Form.PLAIN;
        if (takenMillis.isEmpty()) {
            return new Sample(sensor, value, wrapperMillis, ageMillis, 0, form);
        }
        // An age counts back from the sending, and the payload's own time is that of the measurement.
        return new Sample(
                sensor,
                value,
                LongStream.concat(takenMillis.stream(), wrapperMillis.stream().map(sent -> sent - ageMillis))
                        .min(),
                0,
                0,
                form);
    }
}
