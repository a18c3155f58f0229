package org.harbinger.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.junit.jupiter.api.Test;

/** Rows whose numbers lie on both sides of every limit of a word read as the library would write them. */
class RowDigitsTest {
    private static final Query QUERY = Query.of("k", Area.EVERYWHERE, Range.atLeast(0), Mode.RELIABLE);
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void everyNumberOfARowIsExactWhetherOrNotItFitsAWord() {
        for (int answer = 0; answer < 300; answer++) {
            // A round coordinate and a midnight, so that neighbours differ in their stems and their days.
            long billionths = answer % 5 == 0 ? 0 : random.nextLong(-890, 890) * 100_000_000;
            long midnightMillis = random.nextLong(20, 40_000) * JsonText.MILLIS_PER_DAY;
            Rows rows = new Rows(0);
            StringBuilder expected = new StringBuilder();
            for (int left = random.nextInt(1, 3 * RowDigits.MOST_ROWS); left > 0; left--) {
                expected.append(addRow(rows, billionths, midnightMillis));
            }

            Bytes out = new Bytes();
            JsonRows writer = new JsonRows(false, QUERY);
            int[] order = IntStream.range(0, rows.size()).toArray();
            for (int next = 0; next < order.length; ) {
                next = writer.candidates(out, rows, order, next, order.length, Integer.MAX_VALUE, 0);
            }
            assertThat(new String(out.array(), 0, out.size(), UTF_8)).isEqualTo(expected.toString());
        }
    }

    /** Returns the row's JSON. */
    private String addRow(Rows rows, long billionths, long midnightMillis) {
        long chance = Math.min(10_000, upTo(4));
        int age = (int) upTo(9);
        long lat = billionths + signed(upTo(8));
        long lon = 2 * billionths + signed(upTo(9));
        long centimeters = upTo(9);
        long value = signed(upTo(9));
        long seq = 1 + upTo(10);
        long millis = midnightMillis + signed(upTo(9));
        int row = rows.add(("s" + rows.size()).getBytes(UTF_8), Label.PREDICTED_MATCH, (float) chance / 10_000);
        rows.setAgeSeconds(row, age);
        rows.setPlace(row, lat / 1e9, lon / 1e9, (centimeters + 0.5) / 100);
        rows.setReading(row, value / 1e4, seq, millis);
        return ("{\"id\":\"s%d\",\"label\":\"predicted-match\",\"probability\":%s,\"age_s\":%d,\"lat\":%s,\"lon\":%s,"
                        + "\"distance_m\":%s,\"reading\":{\"value\":%s,\"seq\":%d,\"taken_at\":\"%s\"}},")
                .formatted(
                        row,
                        plain(chance, 4),
                        age,
                        plain(lat, 9),
                        plain(lon, 9),
                        plain(centimeters, 2),
                        plain(value, 4),
                        seq,
                        TIME.format(Instant.ofEpochMilli(millis)));
    }

    /** A number of up to about so many digits, which is often a power of ten or next to one. */
    private long upTo(int digits) {
        long power = Math.powExact(10L, random.nextInt(digits + 1));
        return random.nextBoolean() ? power + random.nextInt(-1, 2) : random.nextLong(power);
    }

    private long signed(long number) {
        return random.nextBoolean() ? number : -number;
    }

    private static String plain(long scaled, int places) {
        return BigDecimal.valueOf(scaled, places).stripTrailingZeros().toPlainString();
    }
}
