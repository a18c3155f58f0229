package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.harbinger.api.Refusal;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
@Tag("fast")
class PipelineTest {
    private final Semaphore room = new Semaphore(1);
    private final CompletableFuture<Void> anyRefused = new CompletableFuture<>();

    @Test
    void everyBatchGetsThroughAServerWithRoomForOne() {
        List<Integer> saved = new ArrayList<>();
        try (Pipeline pipeline = new Pipeline()) {
            for (int batch : List.of(0, 1, 2, 3, 4, 5)) {
                pipeline.submit(() -> send(batch), saved::add);
            }
            pipeline.finish();
        }

        assertThat(saved).containsExactly(0, 1, 2, 3, 4, 5);
    }

    private int send(int batch) {
        if (!room.tryAcquire()) {
            anyRefused.complete(null);
            throw new CompletionException(Refusal.overloaded());
        }
        anyRefused.join();
        room.release();
        return batch;
    }

    @Test
    void anyOtherRefusalIsFinal() {
        AtomicInteger tries = new AtomicInteger();
        try (Pipeline pipeline = new Pipeline()) {
            pipeline.submit(
                    () -> {
                        throw Refusal.invalid("body", "is wrong at try " + tries.incrementAndGet());
                    },
                    _ -> {});

            assertThatThrownBy(pipeline::finish).hasMessageContaining("at try 1");
        }
    }
}
