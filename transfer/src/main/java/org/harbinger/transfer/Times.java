package org.harbinger.transfer;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Reads the times of past readings, on one thread. It never guesses a zone, a unit or the order of day and month. The
 * zone is the time's own, or else the one that the file states for it, or else the operator's.
 */
public final class Times {
    /** Anything earlier is an unset clock, or a number that is not Unix time. */
    private static final long EARLIEST_MILLIS =
            Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();

    private static final int MAX_KNOWN = 100_000;
    private static final long CLOCK_SLACK_MILLIS = 60_000;
    private static final double LEAST_THAT_LOOKS_LIKE_MILLIS = 1e11;
    private static final Pattern UNIX = Pattern.compile("-?\\d{1,19}([.,]\\d{1,20})?");
    private static final Pattern COMPACT_DATE = Pattern.compile("20\\d\\d[01]\\d[0-3]\\d(\\d{4}|\\d{6})?");
    private static final Pattern LOCAL_DATE = Pattern.compile("\\d{1,2}[./-]\\d{1,2}[./-]\\d{2,4}\\b");
    private static final Pattern TIME_OF_DAY = Pattern.compile("\\d{1,2}:\\d\\d.*|\\d{1,6}");
    private static final Pattern END_OF_DAY = Pattern.compile("(?<=[ T])24(?=(:00){1,2}(\\.0+)?(?![\\d:.]))");
    private static final Pattern ZONE_LETTERS = Pattern.compile("(?<=\\d|\\d |[AaPp][Mm] )"
            + "(?![AaPp][Mm]\\b)([A-Z]{2,5}([+-][\\d:]{1,5})?|[A-Z]\\w+/[\\w/+-]+)(?=$| \\d{4}$)");
    /** The letters of a pattern that stand for a zone's name, or for hours up to 24, outside quotes. */
    private static final Pattern OWN_LETTERS = Pattern.compile("'[^']*'|[zv]+|k");

    private static final DateTimeFormatter ISO = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("uuuu[-][/][.]M[-][/][.]d[['T'][ ]H:mm[:ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .appendPattern("]][ ][XXX][X]['['VV']'][VV]")
            .toFormatter(Locale.ENGLISH)
            .withResolverStyle(ResolverStyle.STRICT);

    /** No tariff zone or gauge's offset is written so. */
    private static final Pattern SURELY_A_ZONE =
            Pattern.compile("\\w+/[\\w/+-]+|[+-]\\d\\d:\\d\\d|(?i:UTC|GMT) ?([+-][\\d: ]+)?");

    private static final Pattern LIKELY_A_ZONE = Pattern.compile("(?!WEST$|WET$)[A-Z]{3,4}|Z|[+-][01]\\d(00|30|45)");

    /**
     * What a file says of a row's zone, outside its time.
     *
     * @param column that says it; empty for the time's own header
     * @param ofClocks whether that is surely about time zones
     */
    record Stated(String text, String column, boolean ofClocks) {
        static final Stated NOTHING = new Stated("", "", true);
    }

    private final Set<String> zoneColumns = new LinkedHashSet<>();

    /** Sensors are usually polled together, so the same times recur, and parsing one is the dearest part of a row. */
    private final Map<String, Long> known = new HashMap<>();

    private final boolean millis;
    private final DateTimeFormatter format;
    private final boolean takesLetters;
    private final @Nullable ZoneId zone;
    private final Zones zones;
    private final long nowMillis;

    /**
     * Describes a file's times.
     *
     * @param format {@code unix-ms}, a {@link DateTimeFormatter} pattern, or null for RFC 3339 and Unix seconds
     * @param zone of times for which the file states none
     */
    public Times(@Nullable String format, @Nullable ZoneId zone, long nowMillis) {
        this.millis = "unix-ms".equals(format);
        String pattern = format == null || millis
                ? null
                : OWN_LETTERS.matcher(format).replaceAll(found -> switch (found.group()
                        .charAt(0)) {
                    case '\'' -> "$0";
                    case 'k' -> "H";
                    default -> "VV";
                });
        this.format = pattern == null
                ? ISO
                : new DateTimeFormatterBuilder()
                        .parseCaseInsensitive()
                        .appendPattern(pattern + "[[ ]VV]")
                        .parseDefaulting(ChronoField.ERA, 1)
                        .toFormatter(Locale.ENGLISH)
                        .withResolverStyle(ResolverStyle.STRICT);
        this.takesLetters = pattern == null || !pattern.matches(".*'[^']*[A-Z]{2}[^']*'.*");
        this.zone = zone;
        this.zones = new Zones(zone, Instant.ofEpochMilli(nowMillis));
        this.nowMillis = nowMillis;
    }

    long millisOf(Row row) {
        return millisOf(row, Stated.NOTHING);
    }

    long millisOf(Row row, Stated statedZone) {
        if (known.size() == MAX_KNOWN) {
            known.clear();
        }
        String text = textOf(row);
        return known.computeIfAbsent(
                statedZone.text.isEmpty() ? text : text + '\0' + statedZone.text + '\0' + statedZone.column,
                _ -> parse(row.line(), text, statedZone));
    }

    /** The columns whose zones have been used. */
    Set<String> zoneColumns() {
        return zoneColumns;
    }

    /** Whether two texts are offsets, and differ. */
    boolean contradict(String one, String other) {
        return zones.parse(one) instanceof ZoneOffset first
                && zones.parse(other) instanceof ZoneOffset second
                && !first.equals(second);
    }

    boolean isZone(String text) {
        return zones.parse(text) != null;
    }

    private static String textOf(Row row) {
        String time = row.text(Column.TIME).strip();
        String date = row.text(Column.DATE).strip();
        if (date.isEmpty() || !row.layout().positions().containsKey(Column.TIME)) {
            return date.isEmpty() ? time : date;
        }
        return TIME_OF_DAY.matcher(time).matches() ? date + " " + time : time;
    }

    private long parse(long line, String text, Stated statedZone) {
        Refusal.require(!Numbers.isBlank(text), "time", "is missing");
        long timeMillis = isIso() && UNIX.matcher(text).matches() ? unix(text) : civil(line, text, statedZone);
        Refusal.require(timeMillis >= EARLIEST_MILLIS, "time", "is before the year 2000");
        Refusal.require(timeMillis <= nowMillis + CLOCK_SLACK_MILLIS, "time", "is in the future");
        return timeMillis;
    }

    private boolean isIso() {
        return format.equals(ISO);
    }

    private long unix(String text) {
        Refusal.require(
                !COMPACT_DATE.matcher(text).matches(),
                "time",
                "looks like a date without marks; give its pattern, such as --time-format yyyyMMddHHmm");
        double number = Double.parseDouble(text.replace(',', '.'));
        Refusal.require(
                millis || number < LEAST_THAT_LOOKS_LIKE_MILLIS,
                "time",
                "is too large for Unix seconds; for a file in milliseconds give --time-format unix-ms");
        return Math.round(millis ? number : number * 1000);
    }

    private long civil(long line, String text, Stated statedZone) {
        if (isIso() && LOCAL_DATE.matcher(text).lookingAt()) {
            throw new BadFile(
                    line,
                    "the time " + text + " may start with the day or the month;"
                            + " give its pattern, such as --time-format 'dd/MM/yyyy HH:mm'");
        }
        try {
            Matcher endOfDay = END_OF_DAY.matcher(withZoneId(line, text));
            int daysLater = endOfDay.find() ? 1 : 0;
            TemporalAccessor parsed = format.parse(endOfDay.replaceFirst("00"));
            LocalDateTime local = LocalDate.from(parsed).plusDays(daysLater).atTime(timeOfDay(parsed));
            ZoneId own = parsed.isSupported(ChronoField.OFFSET_SECONDS)
                    ? ZoneOffset.from(parsed)
                    : parsed.query(TemporalQueries.zone());
            ZoneId in =
                    own != null ? own : text.endsWith("UTC") ? ZoneOffset.UTC : zoneFor(line, text, local, statedZone);
            List<ZoneOffset> offsets = in.getRules().getValidOffsets(local);
            Refusal.require(offsets.size() == 1, "time", "was skipped or repeated when the clocks changed");
            return local.toInstant(offsets.getFirst()).toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw Refusal.invalid("time", "is not a date and time; see --time-format");
        }
    }

    /** The text with any zone letters replaced by what they stand for. */
    private String withZoneId(long line, String text) {
        Matcher letters = ZONE_LETTERS.matcher(text);
        return takesLetters && letters.find()
                ? letters.replaceFirst(known(line, letters.group()).getId())
                : text;
    }

    /** A date alone stands for its start. Hours that do not make a time, as 1 to 12 without a.m. or p.m., are refused. */
    private static LocalTime timeOfDay(TemporalAccessor parsed) {
        return Stream.of(ChronoField.values()).anyMatch(field -> field.isTimeBased() && parsed.isSupported(field))
                ? LocalTime.from(parsed)
                : LocalTime.MIDNIGHT;
    }

    private ZoneId zoneFor(long line, String text, LocalDateTime local, Stated statedZone) {
        if (!statedZone.text.isEmpty()) {
            ZoneId stated = known(line, statedZone.text);
            if (!statedZone.ofClocks && !isBelievable(statedZone.text, stated, local)) {
                throw new BadFile(
                        line,
                        "the " + statedZone.column + " '" + statedZone.text + "' may or may not be a time zone;"
                                + " if it is not, give --ignore-column '" + statedZone.column + "' and --zone;"
                                + " if it is, name its column time_zone");
            }
            if (!statedZone.column.isEmpty()) {
                zoneColumns.add(statedZone.column);
            }
            return stated;
        }
        if (zone == null) {
            throw new BadFile(
                    line, "the time " + text + " has no zone; give one, such as --zone Europe/Paris or --zone UTC");
        }
        return zone;
    }

    /** Whether a column that may hold something else holds a time zone: by its spelling, or as the operator's agrees. */
    private boolean isBelievable(String text, ZoneId stated, LocalDateTime local) {
        boolean letters = LIKELY_A_ZONE.matcher(text).matches();
        ZoneOffset offset = stated.getRules().getOffset(local);
        return SURELY_A_ZONE.matcher(text).matches()
                || (zone == null
                        ? letters
                        : zone.getRules().isValidOffset(local, offset)
                                || (letters
                                        && zone.getRules()
                                                .getStandardOffset(local.toInstant(offset))
                                                .equals(offset)));
    }

    private ZoneId known(long line, String text) {
        ZoneId stated = zones.parse(text);
        if (stated == null) {
            throw new BadFile(
                    line,
                    "the zone " + text + " is unknown or has several meanings; give the --zone that uses it, such as"
                            + " America/Chicago for CST, or --ignore-column if its column holds something else");
        }
        return stated;
    }
}
