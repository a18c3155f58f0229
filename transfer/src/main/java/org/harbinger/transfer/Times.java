package org.harbinger.transfer;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/** Reads the times of past readings, on one thread. It never guesses a zone, a unit or the order of day and month. */
public final class Times {
    /** Anything earlier is an unset clock, or a number that is not Unix time. */
    private static final long EARLIEST_MILLIS =
            Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();

    private static final int MAX_KNOWN = 100_000;
    private static final long CLOCK_SLACK_MILLIS = 60_000;
    private static final double LEAST_THAT_LOOKS_LIKE_MILLIS = 1e11;
    private static final Pattern UNIX = Pattern.compile("-?\\d{1,19}([.,]\\d{1,9})?");
    private static final Pattern LOCAL_DATE = Pattern.compile("\\d{1,2}[./-]\\d{1,2}[./-]\\d{2,4}\\b");
    private static final DateTimeFormatter ISO = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("uuuu[-][/]MM[-][/]dd['T'][ ]")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[ ][XXX][X]['UTC']")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /** Sensors are usually polled together, so the same times recur, and parsing one is the dearest part of a row. */
    private final Map<String, Long> known = new HashMap<>();

    private final boolean millis;
    private final DateTimeFormatter format;
    private final @Nullable ZoneId zone;
    private final long nowMillis;

    /**
     * Describes a file's times.
     *
     * @param format {@code unix-ms}, a {@link DateTimeFormatter} pattern, or null for RFC 3339 and Unix seconds
     * @param zone of times that state no offset
     */
    public Times(@Nullable String format, @Nullable ZoneId zone, long nowMillis) {
        this.millis = "unix-ms".equals(format);
        this.format = format == null || millis
                ? ISO
                : new DateTimeFormatterBuilder()
                        .parseCaseInsensitive()
                        .appendPattern(format)
                        .parseDefaulting(ChronoField.ERA, 1)
                        .toFormatter(Locale.ENGLISH)
                        .withResolverStyle(ResolverStyle.STRICT);
        this.zone = zone;
        this.nowMillis = nowMillis;
    }

    long millisOf(Row row) {
        if (known.size() == MAX_KNOWN) {
            known.clear();
        }
        return known.computeIfAbsent(row.text(Column.TIME).strip(), text -> parse(row.line(), text));
    }

    private long parse(long line, String text) {
        Refusal.require(!Numbers.isBlank(text), "time", "is missing");
        long timeMillis = isIso() && UNIX.matcher(text).matches() ? unix(text) : civil(line, text);
        Refusal.require(timeMillis >= EARLIEST_MILLIS, "time", "is before the year 2000");
        Refusal.require(timeMillis <= nowMillis + CLOCK_SLACK_MILLIS, "time", "is in the future");
        return timeMillis;
    }

    private boolean isIso() {
        return format.equals(ISO);
    }

    private long unix(String text) {
        double number = Double.parseDouble(text.replace(',', '.'));
        Refusal.require(
                millis || number < LEAST_THAT_LOOKS_LIKE_MILLIS,
                "time",
                "is too large for Unix seconds; for a file in milliseconds give --time-format unix-ms");
        return Math.round(millis ? number : number * 1000);
    }

    private long civil(long line, String text) {
        if (isIso() && LOCAL_DATE.matcher(text).lookingAt()) {
            throw new BadFile(
                    line,
                    "the time " + text + " may start with the day or the month;"
                            + " give its pattern, such as --time-format 'dd/MM/yyyy HH:mm'");
        }
        try {
            TemporalAccessor parsed = format.parse(text);
            ZoneId stated = text.endsWith("UTC") ? ZoneOffset.UTC : null;
            ZoneId in = parsed.isSupported(ChronoField.OFFSET_SECONDS)
                    ? ZoneOffset.from(parsed)
                    : parsed.query(TemporalQueries.zone());
            in = Stream.of(in, stated, zone)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElseThrow(() -> new BadFile(
                            line,
                            "the time " + text + " has no zone; give one, such as --zone Europe/Paris or --zone UTC"));
            LocalDateTime local = LocalDateTime.from(parsed);
            List<ZoneOffset> offsets = in.getRules().getValidOffsets(local);
            Refusal.require(offsets.size() == 1, "time", "was skipped or repeated when the clocks changed");
            return local.toInstant(offsets.getFirst()).toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw Refusal.invalid("time", "is not a date and time; see --time-format");
        }
    }
}
