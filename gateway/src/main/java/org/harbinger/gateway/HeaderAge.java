package org.harbinger.gateway;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** How old an HTTP answer's headers say that it is (RFC 9110, 6.6.1 and 8.8.2; RFC 9111, 5.1). The oldest counts. */
final class HeaderAge {
    /** An age or a date that cannot be read counts as too great to be of use. */
    private static final long UNREADABLE_MILLIS = 1000L * Integer.MAX_VALUE;

    private HeaderAge() {}

    /** Counts back from {@code sentMillis}, when the request left. Empty if nothing puts the value before that. */
    static OptionalLong of(HttpHeaders headers, long sentMillis) {
        LongStream.Builder ages = LongStream.builder();
        for (String age : headers.getAll(HttpHeaderNames.AGE)) {
            ages.add(age.matches("\\d{1,9}") ? 1000 * Long.parseLong(age) : UNREADABLE_MILLIS);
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
}
