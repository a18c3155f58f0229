package org.harbinger.gateway;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads what a device answered, by its {@link ReplyFormat}. Nothing is inferred from what a member is called or looks like.
 *
 * <p>A reply is a bare number or boolean, or an object with the standard members: {@code value}, {@code time}, {@code
 * age}, {@code in_service}, {@code is_renting} and {@code out_of_service}. A declared path takes the place of the standard
 * members that have its job. Any other member might say that the value is wrong or old, so the reply is then not used,
 * unless a {@code value_path} shows that the operator has looked at it. The standard members then count in each object on
 * the way to the value. See journal/declared-replies.md.
 */
final class Payloads {
    private static final String VALUE = "value";
    private static final String TIME = "time";
    private static final String AGE = "age";
    private static final String OUT_OF_SERVICE = "out_of_service";
    private static final List<String> SERVICE_FLAGS = List.of("in_service", "is_renting", OUT_OF_SERVICE);

    /** A device's clock may be this far from the gateway's before its times mean nothing. */
    private static final long SKEW_MILLIS = 5_000;

    /** Servers learn nothing from an older value. */
    private static final long OLDEST_USEFUL_MILLIS = 3_600_000;

    /** Too old for any search to go by. */
    private static final long UNKNOWN_AGE_MILLIS = 3_653 * 86_400_000L;

    /** The start of 2000. A smaller number is an uptime, or comes from a clock that was never set. */
    private static final double LEAST_UNIX_SECONDS = 946_684_800;

    /** A larger Unix time is in a finer unit: this is 1973 in milliseconds, and 5138 in seconds. */
    private static final double MOST_UNIX_SECONDS = 1e11;

    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .build();

    private final JsonNode root;
    private final ReplyFormat format;

    private Payloads(JsonNode root, ReplyFormat format) {
        this.root = root;
        this.format = format;
    }

    /** The times are the gateway's wall clock. {@code cachedMillis} is an age that came with the body. */
    static Reply read(
            byte[] body, ReplyFormat format, OptionalLong cachedMillis, long sentMillis, long receivedMillis) {
        JsonNode root;
        try {
            root = JSON.readTree(body);
        } catch (JacksonException _) {
            return Reply.unusable("the reply is neither a number nor valid JSON");
        }
        // Jackson takes a binary 55 of two or four bytes for a 7 in UTF-16 or UTF-32.
        if (!root.isContainer() && new String(body, StandardCharsets.ISO_8859_1).contains("\0")) {
            return Reply.unusable("the reply is binary");
        }
        return new Payloads(root, format).reply(cachedMillis, sentMillis, receivedMillis);
    }

    private Reply reply(OptionalLong cachedMillis, long sentMillis, long receivedMillis) {
        List<String> undeclared = undeclaredMembers();
        if (!undeclared.isEmpty()) {
            return Reply.unusable("the reply needs a value_path, since it has the undeclared members "
                    + String.join(", ", undeclared));
        }
        Boolean inService = inService();
        if (inService == null) {
            return Reply.unusable("the reply does not say plainly whether the device is in service, at "
                    + Objects.toString(format.inServicePath(), String.join(" or ", SERVICE_FLAGS)));
        }
        JsonNode given =
                format.valuePath() != null ? root.at(format.valuePath()) : root.isObject() ? root.path(VALUE) : root;
        double value = valueOf(given);
        if (inService && !Double.isFinite(value)) {
            return Reply.unusable("the reply has no number or boolean at "
                    + Objects.toString(format.valuePath(), "its top or in value, and no value_path is declared"));
        }
        Reply reply = dated(value, cachedMillis, sentMillis, receivedMillis);
        if (inService) {
            return given.isBoolean() ? reply.asBoolean() : reply;
        }
        long saidAgoMillis =
                reply.result() == Result.RESULT_READING ? 0 : reply.ageMillis().orElse(UNKNOWN_AGE_MILLIS);
        return saidAgoMillis == 0 ? Reply.OUT_OF_SERVICE : Reply.outOfService(saidAgoMillis);
    }

    private List<String> undeclaredMembers() {
        return format.valuePath() != null
                ? List.of()
                : root.propertyNames().stream()
                        .filter(name -> !isKnown(name))
                        .sorted()
                        .toList();
    }

    private boolean isKnown(String member) {
        return member.equals(VALUE)
                || (format.timePath() == null && (member.equals(TIME) || member.equals(AGE)))
                || (format.inServicePath() == null && SERVICE_FLAGS.contains(member))
                || Stream.of(format.timePath(), format.inServicePath())
                        .anyMatch(path -> path != null
                                && path.matchesProperty(member)
                                && path.tail().matches());
    }

    /** Null if the reply should say, and does not. */
    private @Nullable Boolean inService() {
        JsonPointer path = format.inServicePath();
        if (path != null) {
            JsonNode member = root.at(path);
            if (format.inServiceValue().isEmpty()) {
                return flagIn(member);
            }
            if (format.inServiceValue().equalsIgnoreCase("null")) {
                return isNothing(member);
            }
            return member.isMissingNode() ? null : holds(member, format.inServiceValue());
        }
        boolean inService = true;
        for (String name : SERVICE_FLAGS) {
            for (JsonNode member : standard(name)) {
                Boolean flag = flagIn(member);
                if (flag == null) {
                    return null;
                }
                inService &= name.equals(OUT_OF_SERVICE) ? !flag : flag;
            }
        }
        return inService;
    }

    /** The members of that name at the top of the reply and in each object around the value, the innermost first. */
    private List<JsonNode> standard(String name) {
        JsonPointer around = format.valuePath() == null
                ? JsonPointer.empty()
                : format.valuePath().head();
        return Stream.iterate(around, Objects::nonNull, JsonPointer::head)
                .map(holder -> root.at(holder).path(name))
                .filter(member -> !member.isMissingNode())
                .toList();
    }

    /** Many devices leave their error member out, or empty, while they work. */
    private static boolean isNothing(JsonNode member) {
        return member.isContainer()
                ? member.isEmpty()
                : member.isMissingNode() || member.asString("").isEmpty();
    }

    /** A spreadsheet saves false as FALSE, so case does not count. */
    private static boolean holds(JsonNode member, String text) {
        return member.isNumber()
                ? numberIn(member) == numberIn(text)
                : text.equalsIgnoreCase(member.isString() ? member.stringValue() : member.toString());
    }

    private static @Nullable Boolean flagIn(JsonNode member) {
        double number = member.isString() ? Double.NaN : asNumber(member);
        return (number == 0 || number == 1) ? Boolean.valueOf(number == 1) : null;
    }

    /** A quoted number counts only where the operator has pointed at it. */
    private double valueOf(JsonNode given) {
        return given.isString() && format.valuePath() == null ? Double.NaN : asNumber(given);
    }

    /** An age counts back from the request, however slow the reply was, since the device may have answered at once. */
    private Reply dated(double value, OptionalLong cachedMillis, long sentMillis, long receivedMillis) {
        OptionalLong ageMillis = cachedMillis;
        for (JsonNode age : format.timePath() == null ? standard(AGE) : List.<JsonNode>of()) {
            double seconds = numberIn(age);
            if (!(seconds >= 0)) {
                return Reply.stale(value).withProblem("the reply's age is not a number of seconds");
            }
            ageMillis = OptionalLong.of(ageMillis.orElse(0) + (long) Math.min(1000 * seconds, UNKNOWN_AGE_MILLIS));
        }
        List<JsonNode> times = format.timePath() != null ? List.of(root.at(format.timePath())) : standard(TIME);
        OptionalLong takenMillis =
                times.stream().flatMapToLong(time -> unixMillis(time).stream()).min();
        // In a vendor's own format, a "time" that is no date is not the standard member.
        boolean hasTime =
                format.timePath() != null || takenMillis.isPresent() || (format.valuePath() == null && root.has(TIME));
        if (!hasTime) {
            boolean onRequest = ageMillis.isEmpty() && (format.measuresOnRequest() || !format.hasPath());
            return onRequest ? Reply.fresh(value) : aged(value, ageMillis.orElse(0));
        }
        if (takenMillis.isEmpty()) {
            return Reply.stale(value)
                    .withProblem("the reply has no Unix time, or RFC 3339 time with an offset, at "
                            + Objects.toString(format.timePath(), "/" + TIME));
        }
        return timed(value, takenMillis.getAsLong(), ageMillis, sentMillis, receivedMillis);
    }

    /** Two wall clocks cannot show that a value was measured on request, so a time only ever counts against that. */
    private Reply timed(double value, long takenMillis, OptionalLong ageMillis, long sentMillis, long receivedMillis) {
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
        return ageMillis > OLDEST_USEFUL_MILLIS
                ? reply.withProblem("the reply or its headers make the value over an hour old")
                : reply;
    }

    /** Reads a Unix time, in seconds or a finer unit, or an RFC 3339 time with its offset. */
    private static OptionalLong unixMillis(JsonNode time) {
        double number = numberIn(time);
        if (Double.isFinite(number)) {
            double millis = number < MOST_UNIX_SECONDS ? number * 1000 : number;
            while (millis >= MOST_UNIX_SECONDS * 1000) {
                millis /= 1000;
            }
            return millis >= LEAST_UNIX_SECONDS * 1000 ? OptionalLong.of((long) millis) : OptionalLong.empty();
        }
        try {
            return OptionalLong.of(OffsetDateTime.parse(time.asString("").replace(' ', 'T'))
                    .toInstant()
                    .toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException _) {
            return OptionalLong.empty();
        }
    }

    private static double asNumber(JsonNode member) {
        return member.isBoolean() ? (member.booleanValue() ? 1 : 0) : numberIn(member);
    }

    /** NaN unless it is a number, quoted or not. */
    private static double numberIn(JsonNode member) {
        if (member.isString()) {
            return numberIn(member.stringValue());
        }
        return member.isNumber() ? member.numberValue().doubleValue() : Double.NaN;
    }

    private static double numberIn(String text) {
        try {
            return new BigDecimal(text).doubleValue();
        } catch (NumberFormatException _) {
            return Double.NaN;
        }
    }
}
