package org.harbinger.server.http;

import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** The value of the {@code Date} header, made once a second. Thread-safe. */
final class DateHeader {
    private record Made(long second, AsciiString text) {}

    private static volatile Made latest = make(0);

    private DateHeader() {}

    static AsciiString now() {
        long second = System.currentTimeMillis() / 1000;
        Made made = latest;
        if (made.second != second) {
            made = make(second);
            latest = made;
        }
        return made.text;
    }

    private static Made make(long second) {
        return new Made(second, AsciiString.of(DateFormatter.format(Date.from(Instant.ofEpochSecond(second)))));
    }
}
