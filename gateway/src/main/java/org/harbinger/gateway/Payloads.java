package org.harbinger.gateway;

import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.harbinger.gateway.DeviceLink.Answer;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;

/** Turns the {@link Payload} of a device's answer into a reply, and judges whether it was measured on request. */
final class Payloads {
    /** A device's clock may be this far from the gateway's before its times mean nothing. */
    private static final long SKEW_MILLIS = 5_000;

    /** Servers learn nothing from an older value. */
    static final long OLDEST_USEFUL_MILLIS = 3_600_000;

    private Payloads() {}

    /** The times are the gateway's wall clock. {@code cachedMillis} is an age that came with the body. */
    static Reply read(
            byte[] body, ReplyFormat format, OptionalLong cachedMillis, long sentMillis, long receivedMillis) {
        Payload payload;
        double value;
        try {
            payload = Payload.of(body, format);
            value = payload.value();
        } catch (Unusable why) {
            return Reply.unusable("the reply " + why.getMessage());
        }
        Reply reply;
        try {
            reply = dated(value, payload, format, cachedMillis, sentMillis, receivedMillis);
        } catch (Unusable why) {
            reply = Reply.stale(value).withProblem("the reply " + why.getMessage());
        }
        if (!Double.isNaN(value)) {
            return payload.isBoolean() ? reply.asBoolean() : reply;
        }
        long saidAgoMillis =
                reply.result() == Result.RESULT_READING ? 0 : reply.ageMillis().orElse(Payload.UNKNOWN_AGE_MILLIS);
        return saidAgoMillis == 0 ? Reply.OUT_OF_SERVICE : Reply.outOfService(saidAgoMillis);
    }

    /** Whether a body states this very time for its value, and so needs no rounded age. */
    static boolean statesTime(byte[] body, ReplyFormat format, long millis) {
        try {
            return Payload.of(body, format).takenMillis().equals(OptionalLong.of(millis));
        } catch (Unusable _) {
            return false;
        }
    }

    /**
     * For an answer that gave no value that can be dated: from when it puts the sensor's last value in doubt. Empty if it is about
     * something else, or is too old to matter.
     */
    static OptionalLong doubtMillis(Answer answer, ReplyFormat format, long sentMillis) {
        if (!answer.flaw().isEmpty() && !answer.isGarbled()) {
            return OptionalLong.empty();
        }
        long millis = sentMillis - answer.cachedMillis().orElse(0);
        try {
            Payload payload = Payload.of(answer.body(), format);
            if (!answer.isGarbled() && !payload.speaksOfValue()) {
                return OptionalLong.empty();
            }
            millis -= payload.ageMillis().orElse(0);
            millis = Math.min(millis, payload.takenMillis().orElse(millis));
        } catch (Unusable _) {
            // It may be as new as the request.
        }
        return sentMillis - millis <= OLDEST_USEFUL_MILLIS ? OptionalLong.of(millis) : OptionalLong.empty();
    }

    /** An age counts back from the request, however slow the reply was, since the device may have answered at once. */
    private static Reply dated(
            double value,
            Payload payload,
            ReplyFormat format,
            OptionalLong cachedMillis,
            long sentMillis,
            long receivedMillis)
            throws Unusable {
        OptionalLong ageMillis = LongStream.concat(cachedMillis.stream(), payload.ageMillis().stream())
                .reduce(Long::sum);
        OptionalLong takenMillis = payload.takenMillis();
        if (takenMillis.isPresent()) {
            return timed(value, format, takenMillis.getAsLong(), ageMillis, sentMillis, receivedMillis);
        }
        return format.measuresOnRequest() && ageMillis.isEmpty()
                ? Reply.fresh(value)
                : aged(value, ageMillis.orElse(0));
    }

    /** Two wall clocks cannot show that a value was measured on request, so a time only ever counts against that. */
    private static Reply timed(
            double value,
            ReplyFormat format,
            long takenMillis,
            OptionalLong ageMillis,
            long sentMillis,
            long receivedMillis) {
        long earlierMillis = sentMillis - takenMillis;
        if (format.measuresOnRequest() && ageMillis.isEmpty()) {
            return earlierMillis <= SKEW_MILLIS
                    ? Reply.fresh(value)
                    : Reply.aged(value, earlierMillis)
                            .withProblem(
                                    "measures_on_request is set, but the reply's time is over 5 s before the request");
        }
        return takenMillis > receivedMillis + SKEW_MILLIS
                ? Reply.stale(value).withProblem("the reply's time is over 5 s ahead of the gateway's clock")
                : aged(value, Math.max(ageMillis.orElse(0), earlierMillis));
    }

    private static Reply aged(double value, long ageMillis) {
        Reply reply = Reply.aged(value, ageMillis);
        if (ageMillis >= HeaderAge.UNREADABLE_MILLIS) {
            return reply.withProblem(
                    "the reply may be cached, for an unknown time: it has an unreadable date or age, or a header with cache in its name that is no known miss");
        }
        return ageMillis > OLDEST_USEFUL_MILLIS
                ? reply.withProblem("the reply or its headers make the value over an hour old")
                : reply;
    }
}
