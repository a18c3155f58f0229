package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
class CorkTest {
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private final EventLoopGroup group = NettyTransport.newEventLoops("corked", 1);
    private final NettyLoop loop = new NettyLoop(group.next(), (why, _) -> events.add(why));
    private final Runnable flush = this::flush;

    @BeforeEach
    void cork() {
        Cork.install(loop);
    }

    @AfterEach
    void stop() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    @Test
    void aBurstOfTasksFlushesOnceAtItsEnd() throws InterruptedException {
        loop.execute(() -> List.of("first", "second")
                .forEach(task -> loop.execute(() -> {
                    Cork.flushSoon(flush);
                    events.add(task);
                })));

        assertThat(List.of(events.take(), events.take(), events.take())).containsExactly("first", "second", "flush");
        loop.execute(() -> events.add("later"));
        assertThat(events.take()).isEqualTo("later");
    }

    @Test
    void aLoopThatIsNeverIdleStillFlushes() throws InterruptedException {
        AtomicBoolean busy = new AtomicBoolean(true);
        spinWhile(busy);

        loop.execute(() -> Cork.flushSoon(flush));

        assertThat(events.take()).isEqualTo("flush");
        busy.set(false);
    }

    @Test
    void anotherThreadFlushesAtOnce() {
        Cork.flushSoon(flush);

        assertThat(events).containsExactly("flush");
    }

    private void flush() {
        events.add("flush");
    }

    private void spinWhile(AtomicBoolean busy) {
        if (busy.get()) {
            loop.execute(() -> spinWhile(busy));
        }
    }
}
