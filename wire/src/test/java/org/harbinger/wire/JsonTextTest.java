package org.harbinger.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.function.ToIntFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class JsonTextTest {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("'\"'uuuu-MM-dd'T'HH:mm:ss.SSS'Z\"'").withZone(ZoneOffset.UTC);

    @Test
    void writesEveryValueOfEachHalfOfEightDigits() {
        for (long half = 0; half < 10_000; half++) {
            long value = half * 10_000 + 9_999 - half;
            assertThat(text(out -> JsonText.integer(out, 0, value))).isEqualTo(Long.toString(value));
        }
    }

    @Property(seed = "1", tries = 5000)
    void writesDecimalsAsTheLibraryDoes(
            @ForAll @LongRange(min = -9_000_000_000L, max = 9_000_000_000L) long digits,
            @ForAll @IntRange(max = 9) int zeros) {
        long scaled = digits * Math.powExact(10L, zeros);
        assertThat(text(out -> JsonText.fourPlaces(out, 0, scaled))).isEqualTo(plain(scaled, 4));
        assertThat(text(out -> JsonText.ninePlaces(out, 0, scaled))).isEqualTo(plain(scaled, 9));
    }

    @Property(seed = "1", tries = 5000)
    void writesEveryDigitOfAnyLong(@ForAll @LongRange(min = Long.MIN_VALUE + 1) long scaled) {
        assertThat(text(out -> JsonText.integer(out, 0, scaled))).isEqualTo(plain(scaled, 0));
        assertThat(text(out -> JsonText.fourPlaces(out, 0, scaled))).isEqualTo(plain(scaled, 4));
        assertThat(text(out -> JsonText.ninePlaces(out, 0, scaled))).isEqualTo(plain(scaled, 9));
    }

    @Test
    void escapesEachCharacterAtEachPlaceInStringsOfEachLength() {
        for (int length = 1; length <= 18; length++) {
            for (int place = 0; place < length; place++) {
                for (char odd : "\0\37 !\"#[\\]\177é".toCharArray()) {
                    String id = "a".repeat(place) + odd + "z".repeat(length - place - 1);
                    byte[] among = ("\"" + id + "\"").getBytes(UTF_8);
                    String written = text(out -> JsonText.escaped(out, 0, among, 1, among.length - 1));
                    assertThat(Json.MAPPER.readValue('"' + written + '"', String.class))
                            .isEqualTo(id);
                }
            }
        }
    }

    @Property(seed = "1", tries = 5000)
    void writesTimesAsTheLibraryDoes(@ForAll @LongRange(max = 253_402_300_799_999L) long unixMillis) {
        assertThat(text(out -> JsonText.time(out, 0, unixMillis)))
                .isEqualTo(TIME.format(Instant.ofEpochMilli(unixMillis)));
    }

    private static String plain(long scaled, int places) {
        return BigDecimal.valueOf(scaled, places).stripTrailingZeros().toPlainString();
    }

    private static String text(ToIntFunction<byte[]> writer) {
        byte[] out = new byte[256];
        return new String(out, 0, writer.applyAsInt(out), UTF_8);
    }
}
