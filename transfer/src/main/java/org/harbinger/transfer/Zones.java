package org.harbinger.transfer;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the zone that a file states. Letters such as EST stand for one offset all year; Java's own parser would take
 * them for New York, and BST for Bougainville.
 */
final class Zones {
    /** Without those that have several common meanings, such as CST, IST and AST. */
    private static final String HOURS_BY_LETTERS = "UTC 0 GMT 0 UT 0 Z 0 WET 0 WEST 1 BST 1 CET 1 CEST 2 MEZ 1 MESZ 2"
            + " EET 2 EEST 3 MSK 3 SAST 2 JST 9 KST 9 HKT 8 SGT 8 AWST 8 ACST 9.5 ACDT 10.5 AEST 10 AEDT 11 NZST 12"
            + " NZDT 13 HST -10 AKST -9 AKDT -8 PST -8 PDT -7 MST -7 MDT -6 CDT -5 EST -5 EDT -4 ADT -3";

    private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}\\.(0|25|5|75)0*|\\d{1,2}");

    private final Map<String, ZoneOffset> byLetters = new HashMap<>();

    /** The letters of {@code home}, the operator's zone, mean what they mean there. */
    Zones(@Nullable ZoneId home, Instant now) {
        String[] table = HOURS_BY_LETTERS.split(" ", -1);
        for (int i = 0; i < table.length; i += 2) {
            byLetters.put(table[i], ofHours(table[i + 1]));
        }
        if (home != null) {
            TimeZone names = TimeZone.getTimeZone(home);
            for (Instant season : new Instant[] {now, now.minus(Duration.ofDays(182))}) {
                byLetters.put(
                        names.getDisplayName(home.getRules().isDaylightSavings(season), TimeZone.SHORT, Locale.US),
                        home.getRules().getOffset(season));
            }
        }
    }

    /** Null unless {@code text} is known letters, an offset, or a region such as Europe/Paris. */
    @Nullable
    ZoneId parse(String text) {
        ZoneOffset known = byLetters.get(text.toUpperCase(Locale.ROOT));
        if (known != null) {
            return known;
        }
        try {
            return HOURS.matcher(text).matches() ? ofHours(text) : ZoneId.of(text.replace(" ", ""));
        } catch (DateTimeException _) {
            return null;
        }
    }

    private static ZoneOffset ofHours(String hours) {
        return ZoneOffset.ofTotalSeconds((int) Math.round(Double.parseDouble(hours) * 3600));
    }
}
