package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class HandshakeQueueTest {
    private final Queue<Runnable> thread = new ArrayDeque<>();
    private final HandshakeQueue queue = new HandshakeQueue(thread::add);
    private final List<Integer> finished = new ArrayList<>();
    private int steps;

    @Test
    void aHandshakeStallsOnlyInTheOtherSidesTurn() {
        HandshakeQueue.Handshake handshake = queue.enter(0, () -> false);
        long minuteNanos = 60_000_000_000L;
        assertThat(handshake.hasStalled(System.nanoTime() + minuteNanos)).isTrue();

        handshake.execute(() -> {});
        assertThat(handshake.hasStalled(System.nanoTime() + minuteNanos)).isFalse();

        long beforeStepNanos = System.nanoTime();
        thread.remove().run();
        assertThat(handshake.hasStalled(beforeStepNanos + 999_000_000)).isFalse();
        assertThat(handshake.hasStalled(System.nanoTime() + minuteNanos)).isTrue();
    }

    @Test
    void aFloodFromOneHostDelaysAnotherByOneHandshake() {
        Strangers<Integer> strangers = new Strangers<>();
        for (int i = 0; i <= 500; i++) {
            int connection = i;
            String host = connection < 500 ? "flood" : "server";
            int rank = strangers.countOf(host);
            strangers.add(host, connection, () -> false);
            queue.enter(rank, () -> false).execute(() -> finished.add(connection));
        }
        thread.forEach(Runnable::run);

        assertThat(finished).startsWith(0, 500, 1, 2);
    }

    @Test
    void aCrowdThatTimesOutStillFinishesAsManyAsThereWasTimeFor() {
        int stepsBeforeTimeout = 100;
        for (int i = 0; i < 500; i++) {
            int connection = i;
            Executor handshake = queue.enter(0, () -> steps >= stepsBeforeTimeout);
            handshake.execute(() -> {
                steps++;
                if (connection > 0) { // The first peer never answers.
                    handshake.execute(() -> {
                        steps++;
                        finished.add(connection);
                    });
                }
            });
        }
        while (!thread.isEmpty()) {
            thread.remove().run();
        }

        assertThat(finished).hasSize(49).isSorted();
        assertThat(steps).isEqualTo(stepsBeforeTimeout);
    }
}
