package org.harbinger.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class JsonTextTest {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("'\"'uuuu-MM-dd'T'HH:mm:ss.SSS'Z\"'").withZone(ZoneOffset.UTC);

    @Test
    void writesEveryValueOfEachHalfOfEightDigits() {
        for (long half = 0; half < 10_000; half++) {
            long value = half * 10_000 + 9_999 - half;
            assertThat(text(out -> JsonText.integer(out, value))).isEqualTo(Long.toString(value));
        }
    }

    @Property(seed = "1", tries = 5000)
    void writesDecimalsAsTheLibraryDoes(
            @ForAll @LongRange(min = Long.MIN_VALUE + 1) long scaled, @ForAll @IntRange(max = 9) int places) {
        assertThat(text(out -> JsonText.decimal(out, scaled, Math.powExact(10, places))))
                .isEqualTo(
                        BigDecimal.valueOf(scaled, places).stripTrailingZeros().toPlainString());
    }

    @Property(seed = "1", tries = 5000)
    void writesTimesAsTheLibraryDoes(@ForAll @LongRange(max = 253_402_300_799_999L) long unixMillis) {
        assertThat(text(out -> JsonText.time(out, unixMillis)))
                .isEqualTo(TIME.format(Instant.ofEpochMilli(unixMillis)));
    }

    private static String text(Consumer<Bytes> writer) {
        Bytes out = new Bytes();
        writer.accept(out);
        return new String(out.array(), 0, out.size(), UTF_8);
    }
}
