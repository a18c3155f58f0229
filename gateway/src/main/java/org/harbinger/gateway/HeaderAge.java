package org.harbinger.gateway;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How old an HTTP answer's headers say that it is (RFC 9110, 6.6.1 and 8.8.2; RFC 9111, 5.1). The oldest counts. */
final class HeaderAge {
    /** An age or a date that cannot be read counts as too great to be of use. */
    static final long UNREADABLE_MILLIS = 1000L * Integer.MAX_VALUE;

    /** The warnings from 100 to 199 are about freshness (RFC 7234, 5.5). */
    private static final Pattern STALE_WARNING = Pattern.compile("(^|\",)\\s*+1\\d\\d\\b");

    /** A cache need not send an age, and may write a new date. Then only a header's name tells of it. Cache-Control only instructs caches. */
    private static final Pattern ABOUT_A_CACHE = Pattern.compile("(?!.*cache-control$).*cach.*");

    /** Says that the device was asked, or that nothing is cached. */
    private static final String MISS_WORD =
            "(miss|pass|passthrough|bypass(ed)?|skip(ped)?|expired|dynamic|private|disabled?|off"
                    + "|(no|not|non|un)[ _-]?(store|cache|cached|cacheable)|config_nocache|(client_)?refresh_miss"
                    + "|refresh_modified|private_nostore|none(/unknown)?|n/a)";

    /** All that one cache may say, if it has asked the device: a word and its own name, or RFC 9211's {@code fwd}. */
    private static final Pattern MISS = Pattern.compile("(?i)(tcp_)?" + MISS_WORD + "(/200)?( from [\\w.:-]+)?"
            + "|[^;]+; *fwd=[a-z-]+(; *(fwd-status=200|stored|ttl=-?\\d+|(hit|collapsed)=\\?0))*");

    /** A number or a flag means nothing without its header's name. */
    private static final Pattern MISS_BY_NAME = Pattern.compile(
            "(?i)x-cache-hits: 0(, *0)*|x-cache(d|-hit)?: (0|false|no)|x-(no-?cache|uncached): (1|true|yes)");

    private HeaderAge() {}

    /** Counts back from {@code sentMillis}, when the request left. Empty if nothing puts the value before that. */
    static OptionalLong of(HttpHeaders headers, long sentMillis) {
        LongStream.Builder ages = LongStream.builder();
        for (String age : headers.getAll(HttpHeaderNames.AGE)) {
            ages.add(age.matches("\\d{1,9}") ? 1000 * Long.parseLong(age) : UNREADABLE_MILLIS);
        }
        if (!headers.contains(HttpHeaderNames.AGE)) {
            if (headers.getAll(HttpHeaderNames.WARNING).stream().anyMatch(STALE_WARNING.asPredicate())) {
                ages.add(UNREADABLE_MILLIS);
            } else if (headers.entries().stream().anyMatch(HeaderAge::mayShowHit)) {
                ages.add(headers.contains(HttpHeaderNames.LAST_MODIFIED) ? 0 : UNREADABLE_MILLIS);
            }
        }
        // A date has whole seconds. One within the request's own second is all that a new message can show.
        long madeAgoMillis =
                millisBefore(headers, HttpHeaderNames.DATE, sentMillis).orElse(0);
        if (madeAgoMillis >= 1000) {
            ages.add(madeAgoMillis);
        }
        millisBefore(headers, HttpHeaderNames.LAST_MODIFIED, sentMillis).ifPresent(changedAgoMillis -> {
            // Where the device's clock is ahead, its own date shows by how much.
            long agoMillis = changedAgoMillis - Math.min(0, madeAgoMillis);
            if (agoMillis > 0 || changedAgoMillis < -1000) {
                ages.add(Math.max(0, agoMillis));
            }
        });
        return ages.build().max();
    }

    private static OptionalLong millisBefore(HttpHeaders headers, CharSequence name, long sentMillis) {
        return headers.getAll(name).stream()
                .map(DateFormatter::parseHttpDate)
                .mapToLong(date -> date == null
                        ? UNREADABLE_MILLIS
                        : sentMillis - date.toInstant().toEpochMilli())
                .max();
    }

    /** Whether they say if the reply was stored, one way or the other. */
    static boolean speaksOfCache(HttpHeaders headers) {
        return headers.contains(HttpHeaderNames.AGE)
                || headers.entries().stream().map(HeaderAge::nameOf).anyMatch(ABOUT_A_CACHE.asMatchPredicate());
    }

    private static String nameOf(Map.Entry<String, String> header) {
        return header.getKey().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private static boolean mayShowHit(Map.Entry<String, String> header) {
        String name = nameOf(header);
        return ABOUT_A_CACHE.matcher(name).matches()
                && !MISS_BY_NAME.matcher(name + ": " + header.getValue()).matches()
                && !Stream.of(header.getValue().split(",", -1))
                        .map(String::strip)
                        .allMatch(MISS.asMatchPredicate());
    }
}
