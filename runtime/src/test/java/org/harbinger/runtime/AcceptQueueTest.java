package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A real listener with a queue of 32, and hosts that differ in their loopback address. */
@Timeout(60)
@Tag("fast")
class AcceptQueueTest {
    private static final int LIMIT = 32;
    private static final String FLOOD = "127.0.0.2";
    private static final String OPERATOR = "127.0.0.3";

    private final EventLoopGroup loop = NettyTransport.newEventLoops("test", 1);
    private final AcceptQueue queue = new AcceptQueue();
    private final Semaphore accepted = new Semaphore(0);
    private final List<Socket> sockets = new ArrayList<>();
    private Channel listener;

    @BeforeEach
    void listenAndAcceptAFewOfTheFlood() throws Exception {
        assumeTrue(Epoll.isAvailable());
        listener = new ServerBootstrap()
                .group(loop)
                .channel(NettyTransport.serverChannel())
                .option(ChannelOption.SO_BACKLOG, LIMIT)
                .handler(queue)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new Echo());
                        accepted.release();
                    }
                })
                .bind("127.0.0.1", 0)
                .sync()
                .channel();
        assertThat(dial(OPERATOR, 1) + dial(FLOOD, 8)).isEqualTo(9);
        accepted.acquire(9);
        loop.submit(() -> listener.config().setAutoRead(false)).sync();
    }

    @AfterEach
    void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        loop.shutdownGracefully();
    }

    @Test
    void aBusyHostLeavesAQuarterOfTheQueueToOthers() throws Exception {
        assertThat(dial(FLOOD, 2 * LIMIT)).isEqualTo(LIMIT * 3 / 4 + 1);
        assertThat(dial(OPERATOR, 3)).isEqualTo(3);
    }

    @Test
    void itsConnectionsWorkAndItMayDialAgainOnceThereIsRoom() throws Exception {
        int waiting = dial(FLOOD, 2 * LIMIT);
        Socket madeBeforeTheBar = sockets.getLast();

        listener.config().setAutoRead(true);
        accepted.acquire(waiting);
        madeBeforeTheBar.getOutputStream().write(7);

        assertThat(madeBeforeTheBar.getInputStream().read()).isEqualTo(7);
        assertThat(dial(FLOOD, 3)).isEqualTo(3);
    }

    /** Gives how many connected before the first that was dropped. On loopback the others connect within the call. */
    private int dial(String from, int most) throws Exception {
        for (int made = 0; made < most; made++) {
            loop.submit(() -> queue.look(listener)).get();
            Socket socket = new Socket();
            socket.bind(new InetSocketAddress(from, 0));
            try {
                socket.connect(listener.localAddress(), 500);
            } catch (SocketTimeoutException dropped) {
                socket.close();
                return made;
            }
            sockets.add(socket);
        }
        return most;
    }

    private static final class Echo extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            context.writeAndFlush(bytes);
        }
    }
}
