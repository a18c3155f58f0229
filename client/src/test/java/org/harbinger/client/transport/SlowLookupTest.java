package org.harbinger.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
@Tag("fast")
class SlowLookupTest {
    /** A look-up that never ends must fail its requests too, since a write moves on only after a failure. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false"})
    void theLoopRunsOnWhileANameIsLookedUp(boolean http2, boolean ends) throws Exception {
        CompletableFuture<Void> asked = new CompletableFuture<>();
        CompletableFuture<Void> answered = new CompletableFuture<>();
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        AtomicInteger lookups = new AtomicInteger();
        Line.Listener listener = new Line.Listener() {
            @Override
            public void replied(Line.Response response) {
                failure.completeExceptionally(new AssertionError("there is no such server"));
            }

            @Override
            public void failed(Throwable cause) {
                failure.complete(cause);
            }
        };
        HttpTransport transport = new HttpTransport(http2, null, 8, host -> {
            lookups.incrementAndGet();
            asked.complete(null);
            answered.join();
            throw new UnknownHostException(host);
        });
        try {
            transport.execute(() -> {
                for (int i = 0; i < 3; i++) {
                    transport
                            .lineTo(URI.create("http://dead.invalid:1"), () -> {})
                            .send(Line.Message.get("/", Map.of()), listener);
                }
            });
            asked.get();

            CompletableFuture<Integer> lookupsAtDeadline = new CompletableFuture<>();
            transport.schedule(0, () -> lookupsAtDeadline.complete(lookups.get()));
            assertThat(lookupsAtDeadline.get()).isOne();

            if (ends) {
                answered.complete(null);
            }
            assertThat(failure.get()).isInstanceOf(UnknownHostException.class);
        } finally {
            answered.complete(null);
            transport.close();
        }
    }
}
