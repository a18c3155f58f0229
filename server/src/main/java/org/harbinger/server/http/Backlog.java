package org.harbinger.server.http;

import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Stops and resumes the reading of one HTTP/1 connection, and knows how old what it left in the socket may be. On its loop. */
final class Backlog {
    private final int connection = ThreadLocalRandom.current().nextInt();

    private boolean mayExist;
    private long sinceNanos;
    private int reads;

    /** For what is being read now. */
    Receipt receipt() {
        long nowNanos = System.nanoTime();
        return new Receipt(nowNanos, mayExist ? sinceNanos : nowNanos, connection);
    }

    void stopReading(Channel channel) {
        reads++;
        channel.config().setAutoRead(false);
        if (!mayExist) {
            mayExist = true;
            sinceNanos = System.nanoTime();
        }
    }

    void resumeReading(Channel channel) {
        channel.config().setAutoRead(true);
        int before = reads;
        Runnable forgetUnlessRead = () -> {
            if (reads == before) {
                mayExist = false;
            }
        };
        // The loop polls its sockets between one round of timers and the next.
        inNextRound(channel, () -> inNextRound(channel, forgetUnlessRead));
    }

    /** Call it after each spell of reading. One that did not fill its buffer has emptied the socket. */
    @SuppressWarnings("deprecation") // Netty has no other name for the handle.
    void readEnded(Channel channel) {
        reads++;
        RecvByteBufAllocator.Handle last = channel.unsafe().recvBufAllocHandle();
        if (mayExist && last.lastBytesRead() < last.attemptedBytesRead()) {
            mayExist = !channel.config().isAutoRead();
            sinceNanos = System.nanoTime();
        }
    }

    private static void inNextRound(Channel channel, Runnable task) {
        channel.eventLoop().schedule(task, 0, TimeUnit.NANOSECONDS);
    }
}
