package org.harbinger.gateway;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.OptionalLong;
import org.harbinger.protocol.Radio.Reply;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads what a device answered: a number or a boolean, or a JSON object with a {@code value} and perhaps the
 * {@code time} at which it was measured. A value with no time is taken to be measured on request.
 */
final class Payloads {
    static final int MAX_BYTES = 1024;

    /** A device's clock may be this far ahead before its times mean nothing. */
    private static final long SKEW_MILLIS = 5_000;
    /** Unix times above this are in milliseconds: it is 1973 in those, and 5138 in seconds. */
    private static final double FIRST_MILLIS = 1e11;

    private static final JsonMapper JSON = new JsonMapper();

    private Payloads() {}

    /** The times are the gateway's wall clock. {@code cachedMillis} is set if a cache on the way owned up to answering. */
    static Reply read(byte[] body, OptionalLong cachedMillis, long sentMillis, long receivedMillis) {
        JsonNode root;
        try {
            root = JSON.readTree(body);
        } catch (JacksonException _) {
            return Reply.NONE;
        }
        JsonNode given = root.isObject() ? root.path("value") : root;
        double value = given.isBoolean()
                ? (given.booleanValue() ? 1 : 0)
                : given.isNumber() ? given.numberValue().doubleValue() : Double.NaN;
        if (!Double.isFinite(value)) {
            return Reply.NONE;
        }
        if (!root.has("time")) {
            return cachedMillis.isPresent() ? Reply.aged(value, cachedMillis.getAsLong()) : Reply.fresh(value);
        }
        long takenMillis = unixMillis(root.path("time"));
        if (takenMillis <= 0 || takenMillis > receivedMillis + SKEW_MILLIS) {
            return Reply.stale(value);
        }
        boolean onRequest = cachedMillis.isEmpty() && sentMillis <= takenMillis && takenMillis <= receivedMillis;
        return onRequest ? Reply.fresh(value) : Reply.aged(value, Math.max(0, sentMillis - takenMillis));
    }

    /** 0 for anything but a Unix time or an RFC 3339 time with its offset. */
    private static long unixMillis(JsonNode time) {
        if (time.isNumber()) {
            double number = time.numberValue().doubleValue();
            return (long) (number < FIRST_MILLIS ? number * 1000 : number);
        }
        try {
            return time.isString()
                    ? OffsetDateTime.parse(time.stringValue()).toInstant().toEpochMilli()
                    : 0;
        } catch (DateTimeParseException | ArithmeticException _) {
            return 0;
        }
    }
}
