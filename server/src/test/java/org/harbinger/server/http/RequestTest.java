package org.harbinger.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.ByteArrayOutputStream;
import java.util.Collections;
import java.util.List;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Loop;
import org.harbinger.wire.Json;
import org.harbinger.wire.Url;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a handler is charged for the reply that it makes. */
@Tag("fast")
class RequestTest implements Loop {
    private static final long ROOM_BYTES = 2_000_000;

    private long chargedBytes;
    private final Request request = new Request(
            new Request.Caller("app", () -> {}, this, bytes -> {
                if (chargedBytes + bytes > ROOM_BYTES) {
                    throw Refusal.overloaded();
                }
                chargedBytes += bytes;
            }),
            EmptyHttpHeaders.INSTANCE,
            new Url("/", "").parameters(),
            "",
            _ -> {},
            this,
            Receipt.at(0));

    @Test
    void jsonIsChargedAsItsEscapesMakeItGrow() {
        List<String> texts = Collections.nCopies(1_000, "\u0001".repeat(250));

        Content content =
                request.replyWithin(250_000, "application/json", texts).content();

        ByteArrayOutputStream body = new ByteArrayOutputStream();
        while (!content.isDone()) {
            body.writeBytes(ByteBufUtil.getBytes(content.nextPiece(UnpooledByteBufAllocator.DEFAULT)));
        }
        assertThat(body.toByteArray()).isEqualTo(Json.lines(List.of(texts)));
        assertThat(250_000 + chargedBytes).isGreaterThanOrEqualTo(body.size());
    }

    @Test
    void andIsRefusedOnceItHasNoRoom() {
        List<String> texts = Collections.nCopies(2_000, "\u0001".repeat(250));

        assertThatThrownBy(() -> request.replyWithin(0, "application/json", texts))
                .isInstanceOf(Refusal.class);
    }

    @Test
    void noReplyIsMadeForAClientThatHasLeft() {
        request.abandon();

        assertThatThrownBy(() -> request.hold(1)).isInstanceOf(Refusal.class);
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean inLoop() {
        return true;
    }
}
