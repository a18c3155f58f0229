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

    /** A cache need not send an age, and may write a new date. Then only a header such as these tells of it. Names are in lower case, with hyphens. */
    private static final Pattern CACHE_REPORT = Pattern.compile(
            "(?!(.*-)?(no|not|un|skip|bypass|disable)-?cached?$).*cached?(-?(status|state|result|hit|remote|lookup))?");

    /** Says that the device was asked, or that nothing is cached. */
    private static final String MISS_WORD =
            "(miss|pass|passthrough|bypass(ed)?|skip(ped)?|expired|dynamic|private|disabled?|off"
                    + "|(no|not|non|un)[ _-]?(store|cache|cached|cacheable)|config_nocache|client_refresh_miss|refresh_modified"
                    + "|none(/unknown)?|n/a|no|false|0)";

    /** How one cache says that it asked the device: in a word, or by RFC 9211's {@code fwd}. Any other report counts as a hit. */
    private static final Pattern MISS =
            Pattern.compile("(?i)(tcp_)?" + MISS_WORD + "([_/:-]" + MISS_WORD + ")?(\\s[^;]*)?|.*;\\s*fwd=.*|");

    /** A miss in a vendor's own words, as in {@code cp3030 miss} or {@code TCP_REFRESH_MISS}, with no word for a stored copy. */
    private static final Pattern WORDY_MISS =
            Pattern.compile("(?i)(?!.*(hit|stale|old|updating|=))(.*[^a-z])?miss([^a-z].*)?");

    /** A cache that has forwarded a request may still answer from its store, or a parent's, or with the answer to an earlier request. */
    private static final Pattern REUSED = Pattern.compile(
            "(?i)(?<![\\w.=-])(tcp_\\w*)?(hit|stale)(?![\\w.=-])|;\\s*((hit|collapsed)(?!=\\?0)|fwd-status=(?!200))");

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
            } else if (headers.entries().stream().anyMatch(HeaderAge::showsHit)) {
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

    private static boolean showsHit(Map.Entry<String, String> header) {
        String name = header.getKey().toLowerCase(Locale.ROOT).replace('_', '-');
        if (CACHE_REPORT.matcher(name).matches()) {
            return REUSED.matcher(header.getValue()).find()
                    || !Stream.of(header.getValue().split(",", -1))
                            .map(String::strip)
                            .allMatch(MISS.asMatchPredicate().or(WORDY_MISS.asMatchPredicate()));
        }
        return (name.matches(".*cache-?hits") && header.getValue().matches(".*[1-9].*"))
                || (name.matches(".*cache-?info") && header.getValue().matches("(?i)cached\\b.*"));
    }
}
