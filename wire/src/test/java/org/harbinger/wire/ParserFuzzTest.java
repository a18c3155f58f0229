package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds each parser damaged copies of good input. It must accept one or refuse it in its own terms, never crash. */
class ParserFuzzTest {
    private static final int CASES = Integer.getInteger("fuzz.cases", 20_000);

    private interface Parser {
        void parse(byte[] input) throws MalformedAnswerException;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/v1/search?kind=bike-dock&lat=51.5&lon=-0.12&radius=2km&gte=5&lt=1e2&wait_ms=0&cursor=a%2Fb",
                "/v1/sensors/%C3%A9?kind=a&bbox=-1,50,1,52&gt=0&mode=top&limit=5&confidence=0.8&reject_below=0"
            })
    void anAcceptedSearchSurvivesBeingWrittenAgain(String target) {
        fuzz(target.getBytes(StandardCharsets.ISO_8859_1), input -> {
            Url url = Url.parse(new String(input, StandardCharsets.ISO_8859_1));
            assertThat(url.segments()).isNotEmpty();
            Query query = SearchUrl.parse(url.parameters());
            assertThatCode(() -> assertThat(SearchUrl.parse(
                                    Url.parse(SearchUrl.of(query)).parameters()))
                            .isEqualTo(query))
                    .doesNotThrowAnyException();
        });
    }

    @Test
    void acceptHeaders() {
        byte[] header = "application/json;q=0.5, application/geo+json ;v=1; q=1".getBytes(StandardCharsets.ISO_8859_1);
        fuzz(
                header,
                input -> assertThat(Format.accepted(new String(input, StandardCharsets.ISO_8859_1)))
                        .isNotNull());
    }

    @Test
    void bodies() {
        Sensor sensor = new Sensor("é", "bike-dock", "g", -37.814, 144.963, "n", 20, 6, true);
        fuzz(Json.lines(List.of(sensor)), input -> Bodies.sensor(Fields.parse(input), null));
        fuzz(
                Json.lines(List.of(new Gateway("g", "h:1", 2.5, true))),
                input -> Bodies.gateway(Fields.parse(input), null));
        fuzz(Json.lines(List.of(Kind.BIKE_DOCK)), input -> Bodies.kind(Fields.parse(input), "bike-dock"));
        fuzz(Json.lines(List.of(Model.of("a", new byte[20]))), input -> Bodies.model(Fields.parse(input), null));
    }

    @Test
    void jsonAnswers() {
        fuzz(sample(Format.JSON), input -> AnswerDecoder.decode(Format.JSON, input, input.length, 0));
    }

    @Test
    void binaryAnswersWithARepairedChecksum() {
        fuzz(sample(Format.BINARY), input -> {
            int end = input.length - 8;
            if (end >= 0) {
                CRC32C crc = new CRC32C();
                crc.update(input, 0, end);
                ByteBuffer.wrap(input, end, 8)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(end)
                        .putInt((int) crc.getValue());
            }
            AnswerDecoder.decode(Format.BINARY, input, input.length, 0);
        });
    }

    private static byte[] sample(Format format) {
        return Samples.encode(format, Samples.QUERY, Samples.answer(2, 6), 1 << 20, () -> 0);
    }

    private static void fuzz(byte[] good, Parser parser) {
        int refused = 0;
        for (int seed = 0; seed < CASES; seed++) {
            try {
                parser.parse(Samples.mutate(good, new SplittableRandom(seed)));
            } catch (Refusal | MalformedAnswerException expected) {
                refused++;
            } catch (RuntimeException crash) {
                throw new AssertionError("seed " + seed + " crashed the parser", crash);
            }
        }
        assertThat(refused)
                .as("some cases are refused, and some get all the way")
                .isBetween(1, CASES * 99 / 100);
    }
}
