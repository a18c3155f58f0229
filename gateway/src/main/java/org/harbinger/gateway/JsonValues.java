package org.harbinger.gateway;

import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads numbers, flags, ids and times in the spellings that devices and feeds use for them. */
public final class JsonValues {
    /** The start of 2000. A smaller number is an uptime, or comes from a clock that was never set. */
    static final double LEAST_UNIX_SECONDS = 946_684_800;

    /** A larger Unix time is in a finer unit: this is 1973 in milliseconds, and 5138 in seconds. */
    static final double MOST_UNIX_SECONDS = 1e11;

    /** The offset may be Z, +01, +0100 or +01:00. */
    private static final DateTimeFormatter ISO_8601 = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[ ][XXXXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /** Nothing, a date that starts with a year before 2000, or one in any order from the start of Unix time. No offset makes these recent. */
    private static final Pattern UNSET_TIME = Pattern.compile("|[01]\\d{3}[-/]\\d\\d?[-/].*|.*[ /]19(69|70)( .*)?");

    private JsonValues() {}

    /** Reads a time since 2000: a Unix time, in seconds or a finer unit, or an ISO 8601 time with its offset. */
    public static OptionalLong unixMillis(JsonNode time) {
        return statedMillis(time).stream()
                .filter(millis -> millis >= LEAST_UNIX_SECONDS * 1000)
                .findAny();
    }

    /** Whether it is an uptime, or comes from a clock that was never set. */
    public static boolean isFromUnsetClock(JsonNode time) {
        return time.isNull()
                || (time.isString()
                        && UNSET_TIME.matcher(time.stringValue().strip()).matches())
                || (statedMillis(time).isPresent() && unixMillis(time).isEmpty());
    }

    private static OptionalLong statedMillis(JsonNode time) {
        double number = number(time);
        if (Double.isFinite(number)) {
            double millis = number < MOST_UNIX_SECONDS ? number * 1000 : number;
            while (millis >= MOST_UNIX_SECONDS * 1000) {
                millis /= 1000;
            }
            return OptionalLong.of((long) millis);
        }
        if (!time.isString()) {
            return OptionalLong.empty();
        }
        try {
            return OptionalLong.of(OffsetDateTime.parse(time.stringValue().replaceFirst("^(.{10}) ", "$1T"), ISO_8601)
                    .toInstant()
                    .toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException _) {
            return OptionalLong.empty();
        }
    }

    /** Null unless it is true, false, 1 or 0. */
    public static @Nullable Boolean flag(JsonNode member) {
        double number = member.isString() ? Double.NaN : numberOrBoolean(member);
        return (number == 0 || number == 1) ? Boolean.valueOf(number == 1) : null;
    }

    /** Empty unless it is a text or a whole number. */
    public static String id(JsonNode member) {
        return member.isString() || member.isIntegralNumber() ? member.asString() : "";
    }

    /** NaN unless it is a number, quoted or not. */
    public static double number(JsonNode member) {
        if (member.isString()) {
            return numberIn(member.stringValue());
        }
        return member.isNumber() ? member.numberValue().doubleValue() : Double.NaN;
    }

    static double numberOrBoolean(JsonNode member) {
        return member.isBoolean() ? (member.booleanValue() ? 1 : 0) : number(member);
    }

    static double numberIn(String text) {
        try {
            return new BigDecimal(text).doubleValue();
        } catch (NumberFormatException _) {
            return Double.NaN;
        }
    }
}
