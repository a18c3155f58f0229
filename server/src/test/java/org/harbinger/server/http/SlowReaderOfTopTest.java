package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Attributes;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.runtime.Clock;
import org.harbinger.server.routes.SearchRoute;
import org.harbinger.wire.Json;
import org.harbinger.wire.Url;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A {@code top} whose first 2,000 rows are verified, for up to 5 s, goes through a model of a socket. Time passes only as that is full. */
@Tag("fast")
class SlowReaderOfTopTest implements Clock {
    private static final long SECOND = 1_000_000_000;
    private static final int BUFFERED_BYTES = 160 << 10;

    private long nowNanos;

    @ParameterizedTest
    @ValueSource(ints = {30_000, 300_000, 400_000, 1_000_000, 100_000_000})
    void aSteadyReaderHasItsAnswerBeforeAnyVerificationEnds(int bytesPerSecond) {
        assertThat(read(5_000, "", bytesPerSecond, bytesPerSecond)).doesNotStartWith("reset");
    }

    @Test
    void aFastReaderKeepsTheVerificationsThatLastASecond() {
        JsonNode answer = Json.MAPPER.readTree(read(5_000, "", 100_000_000, 100_000_000));

        assertThat(answer.path("candidates").size()).isEqualTo(5_000);
        assertThat(answer.path("counts").path("verified_match").asInt()).isBetween(1_580, 1_600);
    }

    @Test
    void anAnswerThatFitsTheSocketIsNotPadded() {
        assertThat(read(800, "", 100_000_000, 100_000_000)).contains("in_scope").doesNotContain("  ");
    }

    @Test
    @KnownBug(
            value = "a label that has been written cannot be taken back: journal/bugs/steady-reader-is-reset.md",
            failsWith = "not to start with: .reset")
    void aReaderThatSlowsDownInTheLastPieceHasItsAnswer() {
        assertThat(read(5_000, "", 100_000_000, 300_000)).doesNotStartWith("reset");
    }

    @Test
    @KnownBug(
            value = "binary rows cannot be padded: journal/bugs/steady-reader-is-reset.md",
            failsWith = "not to start with: .reset")
    void aVerySlowReaderOfBinaryRowsHasItsAnswer() {
        assertThat(read(10_000, "&format=binary", 30_000, 30_000)).doesNotStartWith("reset");
    }

    private String read(int rows, String more, int bytesPerSecond, int inLastPiece) {
        SearchRoute search =
                new SearchRoute((_, _, _) -> CompletableFuture.completedFuture(answer(rows)), _ -> List.of(), this);
        Request request = new Request(
                new Request.Caller("app", () -> {}, Runnable::run, _ -> {}),
                new DefaultHttpHeaders(),
                Url.parse("/v1/search?kind=k&gte=5&mode=top&limit=" + rows + more)
                        .parameters(),
                "",
                _ -> {},
                null,
                Receipt.at(0));
        Content content = search.handle(request).join().content();
        ReaderPace pace = new ReaderPace();
        content.sendAt(pace);
        StringBuilder text = new StringBuilder();
        while (!content.isDone()) {
            ByteBuf piece = content.nextPiece(ByteBufAllocator.DEFAULT);
            text.append(piece.toString(US_ASCII));
            long waitingBytes = Math.clamp(text.length() - BUFFERED_BYTES, 0, piece.readableBytes());
            long waitNanos = waitingBytes * SECOND / (content.isDone() ? inLastPiece : bytesPerSecond);
            nowNanos += waitNanos;
            pace.waited(waitNanos);
        }
        return content.hasExpired() ? "reset" : text.toString();
    }

    private static Answer answer(int size) {
        Rows rows = new Rows(0);
        for (int n = 0; n < size; n++) {
            Label label = n < 2_000 ? Label.VERIFIED_MATCH : Label.PREDICTED_MATCH;
            int row = rows.add("dock-%020d".formatted(n).getBytes(US_ASCII), label, 0.99f);
            rows.setReading(row, 7, 1, 1);
            rows.setTexts(row, new byte[0], Attributes.of(Map.of()));
            rows.setVerifiedUntilNanos(row, n * 5L * SECOND / 2_000);
        }
        return new Answer(rows.counts(), 1, rows, true, List.of(), null, 0);
    }

    @Override
    public long monotonicNanos() {
        return nowNanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
