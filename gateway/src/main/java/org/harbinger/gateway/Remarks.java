package org.harbinger.gateway;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * What the other members of a device's reply say about when its value was measured.
 *
 * <p>Vendors agree on no names, so a time is known by its look as well as by its key, at any depth, and the oldest
 * counts. Every doubt goes against the value: to mistake a serial number for a date costs a reading, and the opposite
 * mistake verifies an old one.
 */
final class Remarks {
    /** Stands for a time that cannot be read. */
    static final long UNREADABLE = 0;

    // Keys are matched as lower-case words, joined by underscores.
    private static final Pattern WORD_BREAK = Pattern.compile("(?<=[a-z0-9])(?=[A-Z])|[^A-Za-z0-9]+");
    private static final Pattern TIME_KEY = Pattern.compile("(.*_)?(time|timestamp|datetime|date|epoch|ts|at|when"
            + "|observed|measured|taken|reported|updated?|modified|sampled|recorded|seen)(_(s|ms|us|ns|utc|unix))?");
    private static final Pattern AGE_KEY = Pattern.compile("(.*_)?(age|ago|staleness|elapsed)(_(?<unit>\\w+))?"
            + "|(?<since>[a-z]+)_since(_last)?_(reading|read|sample|measurement|update|report)");
    private static final Pattern OTHER_EVENT_KEY = Pattern.compile("(last_)?(installed|calibrated|calibration|boot"
            + "|booted|uptime|up_time|response_time|next|expires|max_age)(_.*)?");
    /** Such a member is taken for a time only if it reads as one of the past ten years. */
    private static final Pattern NAME_KEY =
            Pattern.compile("(.*_)?(id|serial|sn|mac|imei|iccid|eui|firmware|fw|version|build)(_(no|number))?");

    private static final Pattern NUMBER = Pattern.compile("\\d+(\\.\\d+)?");
    private static final Pattern DATE_LIKE = Pattern.compile(
            "\\d{4}[-/.]\\d\\d?[-/.]\\d|\\d[-/.]\\d\\d?[-/.]\\d{4}|\\d/\\d\\d?/\\d\\d|\\d:\\d\\d|\\d{8}T\\d|\\d{12}"
                    + "|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[ ,.-]+\\d|\\bago\\b",
            Pattern.CASE_INSENSITIVE);
    /** Keys such as "junction-1" and a MAC address, which only have the look of a day in June or of an hour. */
    private static final Pattern THING_KEY = Pattern.compile(
            "(?!.*(?<![a-z])(ago\\b|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\\b"
                    + "|jan[uv]|febr|mar[csz]|apri|ju[nl][eiy]|augu|sept|oct[ou]b|nov[ei]|dece))[a-z _.-]+\\d{1,3}"
                    + "|(?=.*[a-f])(\\p{XDigit}{2}:){5}\\p{XDigit}{2}",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern DAY_KEY = Pattern.compile("20\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])");
    /** Smaller numbers are not taken for times by their look. It is 2000 in seconds since 1970. */
    private static final double LEAST_UNIX_SECONDS = 946_684_800;
    /** A larger Unix time is in a finer unit: this is 1973 in milliseconds, and 5138 in seconds. */
    private static final double MOST_UNIX_SECONDS = 1e11;

    private static final long TEN_YEARS_MILLIS = 3_653 * 86_400_000L;

    private final long nowMillis;
    private OptionalLong takenMillis = OptionalLong.empty();
    private OptionalLong ageMillis = OptionalLong.empty();
    private int timesFound;

    Remarks(JsonNode reply, long nowMillis) {
        this.nowMillis = nowMillis;
        reply.forEachEntry((name, member) -> {
            if (!name.equals("value")) {
                noteEntry(name, member);
            }
        });
    }

    /** Empty if no member gives a time. */
    OptionalLong takenMillis() {
        return takenMillis;
    }

    /** Counts back from some moment between the request and the reply. Empty if no member gives an age. */
    OptionalLong ageMillis() {
        return ageMillis;
    }

    /** A key may be the time of its member. It may also be an address or a tariff's hour, so most only raise doubt. */
    private void noteEntry(String name, JsonNode member) {
        JsonNode key = StringNode.valueOf(name);
        if (DAY_KEY.matcher(name).matches()
                || (looksLikeTime(key) && !THING_KEY.matcher(name).matches())) {
            long millis = unixMillis(key);
            if (isRecent(millis)) {
                takenBy(millis);
            } else {
                ageMillis = OptionalLong.of(ageMillis.orElse(0));
            }
        }
        noteTimes(words(name), member);
    }

    private boolean isRecent(long millis) {
        return nowMillis - TEN_YEARS_MILLIS < millis && millis < nowMillis;
    }

    private void noteTimes(String key, JsonNode member) {
        if (member.isContainer()) {
            int foundBefore = timesFound;
            member.forEachEntry(this::noteEntry);
            if (member.isArray()) {
                member.forEach(inner -> noteTimes(key, inner));
            }
            if (timesFound == foundBefore && isAboutTime(key)) {
                takenBy(UNREADABLE);
            }
            return;
        }
        if (OTHER_EVENT_KEY.matcher(key).matches()) {
            return;
        }
        Matcher age = AGE_KEY.matcher(key);
        if (age.matches()) {
            long unitMillis = switch (String.valueOf(age.group(age.group("since") == null ? "unit" : "since"))) {
                case "ms", "millis" -> 1;
                case "null", "s", "sec", "secs", "seconds" -> 1000;
                default -> 0;
            };
            double number = numberIn(member);
            if (unitMillis > 0 && number >= 0) {
                timesFound++;
                long millis = (long) Math.min(number * unitMillis, TEN_YEARS_MILLIS);
                ageMillis = OptionalLong.of(Math.max(millis, ageMillis.orElse(0)));
            } else {
                takenBy(UNREADABLE);
            }
        } else if (NAME_KEY.matcher(key).matches()) {
            long millis = unixMillis(member);
            if (isRecent(millis)) {
                takenBy(millis);
            }
        } else if (TIME_KEY.matcher(key).matches() || looksLikeTime(member)) {
            takenBy(unixMillis(member));
        }
    }

    private static boolean isAboutTime(String key) {
        return (TIME_KEY.matcher(key).matches() || AGE_KEY.matcher(key).matches())
                && !OTHER_EVENT_KEY.matcher(key).matches();
    }

    private void takenBy(long millis) {
        timesFound++;
        takenMillis = OptionalLong.of(Math.min(millis, takenMillis.orElse(millis)));
    }

    private static boolean looksLikeTime(JsonNode member) {
        return numberIn(member) >= LEAST_UNIX_SECONDS
                || (member.isString() && DATE_LIKE.matcher(member.stringValue()).find());
    }

    /** Reads a Unix time, in seconds or a finer unit, or an RFC 3339 time with its offset. */
    private static long unixMillis(JsonNode time) {
        double number = numberIn(time);
        if (Double.isFinite(number)) {
            double millis = number < MOST_UNIX_SECONDS ? number * 1000 : number;
            while (millis >= MOST_UNIX_SECONDS * 1000) {
                millis /= 1000;
            }
            return (long) millis;
        }
        try {
            return OffsetDateTime.parse(time.asString("").replace(' ', 'T'))
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeParseException | ArithmeticException _) {
            return UNREADABLE;
        }
    }

    /** NaN unless it is a number, quoted or not. */
    private static double numberIn(JsonNode member) {
        if (member.isString() && NUMBER.matcher(member.stringValue()).matches()) {
            return Double.parseDouble(member.stringValue());
        }
        return member.isNumber() ? member.numberValue().doubleValue() : Double.NaN;
    }

    static String words(String name) {
        return WORD_BREAK.matcher(name).replaceAll("_").replaceAll("^_|_$", "").toLowerCase(Locale.ROOT);
    }
}
