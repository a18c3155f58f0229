package org.harbinger.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens connections to one server, and holds what they share. */
record Dialer(
        URI server,
        Bootstrap bootstrap,
        Lookups lookups,
        EventLoop loop,
        @Nullable SslContext tls,
        Body.Spares spares,
        Runnable onHeard) {
    ChannelFuture connect(ChannelHandler... handlers) {
        int port = server.getPort() >= 0 ? server.getPort() : tls == null ? 80 : 443;
        return bootstrap
                .clone()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(lookups.failureWatch(server.getHost()));
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc(), server.getHost(), port));
                        }
                        channel.pipeline().addLast(handlers);
                    }
                })
                .connect(server.getHost(), port);
    }

    /** A proxy may serve the cluster under a path. */
    String target(Line.Message message) {
        return server.getRawPath() + message.target();
    }

    /** A timer, unlike a queued task, runs after the loop has looked at its sockets. */
    void afterSockets(Runnable task) {
        loop.schedule(task, 0, TimeUnit.NANOSECONDS);
    }
}
