package org.harbinger.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Spreads connections over the loops for queries.
 *
 * <p>New connections go to each loop in turn, but that does not spread the work. Most pools reuse the connection that was
 * freed last, and a slow loop frees its connections last, so it gets ever more of the requests. An HTTP/1 connection therefore
 * moves again if its request finds a much longer queue than another loop has. See journal/loop-balancing.md.
 */
final class LoopBalancer {
    /** A move costs a fraction of a search, so it is not worth making to save less than this. */
    private static final long LEAST_GAIN_NANOS = 1_500_000;

    private final List<HttpLane> lanes;
    private int next;

    LoopBalancer(List<HttpLane> lanes) {
        this.lanes = lanes;
    }

    /** The lane for a connection that leaves the reserve. Call it on the reserve's loop. */
    HttpLane nextLane() {
        HttpLane lane = lanes.get(next);
        next = (next + 1) % lanes.size();
        return lane;
    }

    /**
     * A lane that would serve a request much sooner, or null. It looks at only one, at random, so that a burst does not all go
     * to the same place. In an overload every queue is about as long, and nothing moves. Any loop may call it.
     */
    @Nullable
    HttpLane lighterThan(HttpLane own) {
        long ownNanos = own.queue().backlogNanos();
        if (ownNanos <= LEAST_GAIN_NANOS) {
            return null;
        }
        HttpLane other = lanes.get(ThreadLocalRandom.current().nextInt(lanes.size()));
        return ownNanos > 2 * other.queue().backlogNanos() + LEAST_GAIN_NANOS ? other : null;
    }

    /** Stops reading from a connection with no reply under way, moves it, and runs {@code arrived} on its new loop. */
    static void move(Channel channel, HttpLane to, Runnable arrived) {
        // A client that has hung up its own side meanwhile still gets the replies that need no waiting.
        channel.config().setAutoRead(false).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        // However long the other loop takes, that is not the client's silence.
        Turn turn = channel.attr(ConnectionLimiter.TURN).get();
        turn.handlingBegan();
        channel.deregister()
                .addListener(_ -> to.eventLoop().register(channel).addListener(registered -> {
                    if (registered.isSuccess()) {
                        turn.handlingEnded();
                        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
                        arrived.run();
                        if (((DuplexChannel) channel).isInputShutdown()) {
                            Transfer.drop(channel);
                        }
                    }
                }));
    }
}
