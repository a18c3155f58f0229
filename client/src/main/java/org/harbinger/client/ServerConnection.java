package org.harbinger.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, which carries one exchange at a time. It belongs to its {@link ServerLink}'s loop. */
final class ServerConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private static final int MAX_REPLY_BYTES = 64 << 20;

    /** Hears exactly one outcome, unless it calls {@link #cancel} first. */
    interface Listener {
        /** The response is released on return. */
        void replied(FullHttpResponse response);

        void failed(Throwable cause);
    }

    private final ServerLink link;
    private final ChannelFuture connected;
    private @Nullable Listener listener;

    ServerConnection(ServerLink link, Bootstrap bootstrap, @Nullable SslContext tls) {
        this.link = link;
        this.connected = bootstrap
                .clone()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc(), link.host(), link.port()));
                        }
                        HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(MAX_REPLY_BYTES);
                        channel.pipeline()
                                .addLast(new HttpClientCodec(config, false, false))
                                .addLast(new HttpObjectAggregator(MAX_REPLY_BYTES), ServerConnection.this);
                    }
                })
                .connect(link.host(), link.port());
    }

    /** The listener is never called inside this call. */
    void send(FullHttpRequest request, Listener newListener) {
        listener = newListener;
        if (connected.isSuccess()) {
            write(request);
        } else {
            connected.addListener(done -> {
                if (done.isSuccess()) {
                    write(request);
                } else {
                    failSoon(done.cause());
                }
            });
        }
    }

    private void write(FullHttpRequest request) {
        connected.channel().writeAndFlush(request).addListener(done -> {
            if (!done.isSuccess()) {
                failSoon(done.cause());
            }
        });
    }

    /** Gives up on the exchange. HTTP/1.1 can do that only by closing. */
    void cancel() {
        listener = null;
        if (connected.channel().isOpen()) { // One that could not even be created has no loop to close it on.
            connected.channel().close();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (listener != null) {
            link.heard(); // A long reply that is still arriving shows life too.
        }
        context.fireChannelReadComplete();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        Listener waiting = listener;
        if (waiting == null || response.decoderResult().isFailure()) {
            fail(new IOException("the server's reply was cut short, or is not HTTP"));
            return;
        }
        listener = null;
        link.heard();
        if (HttpUtil.isKeepAlive(response)) {
            link.pool().keep(this);
        } else {
            context.close();
        }
        waiting.replied(response);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(new IOException("the server closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    private void failSoon(Throwable cause) {
        link.afterSockets(() -> fail(cause));
    }

    private void fail(Throwable cause) {
        Listener waiting = listener;
        cancel();
        link.pool().forget(this);
        if (waiting != null) {
            link.broke();
            waiting.failed(cause);
        }
    }
}
