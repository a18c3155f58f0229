package org.harbinger.gateway;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads what a device answered: a number or a boolean, or a JSON object with a {@code value} and members that
 * tell its time ({@link Remarks}) or its {@link Health}. A value that nothing dates is taken to be measured on request.
 */
final class Payloads {
    static final int MAX_BYTES = 1024;

    /** A device's clock may be this far ahead before its times mean nothing. */
    private static final long SKEW_MILLIS = 5_000;

    /** Too old for any search to go by. */
    private static final long UNKNOWN_AGE_MILLIS = 3_653 * 86_400_000L;

    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .build();

    private Payloads() {}

    /** The times are the gateway's wall clock. {@code cachedMillis} is an age that came with the body. */
    static Reply read(byte[] body, OptionalLong cachedMillis, long sentMillis, long receivedMillis, DeviceClock clock) {
        JsonNode root;
        try {
            root = JSON.readTree(body);
        } catch (JacksonException _) {
            return Reply.NONE;
        }
        if (!root.isObject() && new String(body, StandardCharsets.ISO_8859_1).contains("\0")) {
            return Reply.NONE; // Jackson takes a binary 55 of two or four bytes for a 7 in UTF-16 or UTF-32.
        }
        Health health = new Health(root);
        JsonNode given = root.isObject() ? root.path("value") : root;
        double value = given.isBoolean()
                ? (given.booleanValue() ? 1 : 0)
                : given.isNumber() ? given.numberValue().doubleValue() : Double.NaN;
        if (!health.outOfService() && (!Double.isFinite(value) || health.faulty())) {
            return Reply.NONE;
        }
        Remarks remarks = new Remarks(root, receivedMillis);
        // The device may have answered at once, so an age counts back from the request, however slow the reply was.
        OptionalLong ageMillis = cachedMillis.isPresent() || remarks.ageMillis().isPresent() || health.doubtful()
                ? OptionalLong.of(cachedMillis.orElse(0) + remarks.ageMillis().orElse(0))
                : OptionalLong.empty();
        Reply reply = health.old()
                ? Reply.stale(value)
                : dated(value, remarks.takenMillis(), ageMillis, sentMillis, receivedMillis, clock);
        if (health.outOfService()) {
            long saidAgoMillis = reply.result() == Result.RESULT_READING
                    ? 0
                    : reply.ageMillis().orElse(UNKNOWN_AGE_MILLIS);
            return saidAgoMillis == 0 ? Reply.OUT_OF_SERVICE : Reply.outOfService(saidAgoMillis);
        }
        return given.isBoolean() ? reply.asBoolean() : reply;
    }

    private static Reply dated(
            double value,
            OptionalLong taken,
            OptionalLong ageMillis,
            long sentMillis,
            long receivedMillis,
            DeviceClock clock) {
        if (taken.isEmpty()) {
            return ageMillis.isPresent() ? Reply.aged(value, ageMillis.getAsLong()) : Reply.fresh(value);
        }
        long takenMillis = taken.getAsLong();
        boolean onRequest = clock.showsRequest(takenMillis, sentMillis, receivedMillis) && ageMillis.isEmpty();
        if (takenMillis <= Remarks.UNREADABLE || takenMillis > receivedMillis + SKEW_MILLIS) {
            return Reply.stale(value);
        }
        return onRequest
                ? Reply.fresh(value)
                : Reply.aged(value, Math.max(ageMillis.orElse(0), sentMillis - takenMillis));
    }
}
