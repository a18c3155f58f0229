package org.harbinger.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, which carries one exchange at a time. */
final class Http1Connection extends SimpleChannelInboundHandler<HttpObject> {
    /** A longer body goes in slices, each of which shows that the server is still taking it. */
    private static final int SLICE_BYTES = 16 << 10;

    private final Dialer dialer;
    private final Http1Line line;
    private final ChannelFuture connected;
    private Line.@Nullable Listener listener;
    private @Nullable Body body;
    private boolean keepAlive;
    private boolean closed;
    private long exchanges;

    Http1Connection(Dialer dialer, Http1Line line) {
        this.dialer = dialer;
        this.line = line;
        HttpDecoderConfig config =
                new HttpDecoderConfig().setMaxChunkSize(Integer.MAX_VALUE).setMaxHeaderSize(Line.MOST_HEADER_BYTES);
        this.connected = dialer.connect(new HttpClientCodec(config, false, false), this);
    }

    void send(Line.Message message, Line.Listener newListener) {
        listener = newListener;
        exchanges++;
        if (connected.isSuccess()) {
            write(message);
        } else {
            connected.addListener(done -> {
                if (done.isSuccess()) {
                    write(message);
                } else {
                    dialer.afterSockets(() -> fail(done.cause()));
                }
            });
        }
    }

    private void write(Line.Message message) {
        byte[] content = message.body();
        HttpMethod method = HttpMethod.valueOf(message.method());
        HttpRequest request = content.length > SLICE_BYTES
                ? new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, dialer.target(message))
                : new DefaultFullHttpRequest(
                        HttpVersion.HTTP_1_1, method, dialer.target(message), Unpooled.wrappedBuffer(content));
        request.headers().set(HttpHeaderNames.HOST, dialer.server().getRawAuthority());
        message.headers().forEach(request.headers()::set);
        if (!request.method().equals(HttpMethod.GET)) {
            HttpUtil.setContentLength(request, message.body().length);
        }
        Channel channel = connected.channel();
        ChannelFuture written = channel.write(request);
        if (content.length > SLICE_BYTES) {
            long exchange = exchanges;
            for (int from = 0; from < content.length; from += SLICE_BYTES) {
                int bytes = Math.min(SLICE_BYTES, content.length - from);
                ByteBuf slice = Unpooled.wrappedBuffer(content, from, bytes);
                channel.write(new DefaultHttpContent(slice)).addListener(done -> {
                    if (done.isSuccess() && listener != null && exchanges == exchange) {
                        listener.progressed(bytes);
                    }
                });
            }
            written = channel.write(LastHttpContent.EMPTY_LAST_CONTENT);
        }
        written.addListener(done -> {
            if (!done.isSuccess()) {
                dialer.afterSockets(() -> fail(done.cause()));
            }
        });
        channel.flush();
    }

    /** How many it has begun. */
    long exchanges() {
        return exchanges;
    }

    /** Closes it if an exchange is under way: HTTP/1.1 has no other way to give one up. */
    void giveUp() {
        if (listener != null) {
            close();
        }
    }

    private void close() {
        listener = null;
        if (!closed) {
            closed = true;
            line.closed(this);
            if (connected.channel().isOpen()) { // One that could not even be created has no loop to close it on.
                connected.channel().close();
            }
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
        Line.Listener waiting = listener;
        if (waiting == null || part.decoderResult().isFailure()) {
            throw new IOException("the server's reply was cut short, or is not HTTP");
        }
        dialer.onHeard().run();
        // A 1xx comes before the real reply. With no body made for it, its end is passed over too.
        if (part instanceof HttpResponse head && head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            keepAlive = HttpUtil.isKeepAlive(head);
            body = new Body(
                    dialer.spares(),
                    waiting,
                    head.status().code(),
                    head.headers()::get,
                    head.headers().get(HttpHeaderNames.CONTENT_ENCODING));
        }
        Body reply = body;
        if (reply != null && part instanceof HttpContent content) {
            reply.append(content.content());
        }
        // A stream's listener may have just closed the connection.
        if (reply != null && part instanceof LastHttpContent && !closed) {
            listener = null;
            body = null;
            if (keepAlive) {
                line.keep(this);
            } else {
                close();
            }
            reply.deliver();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(new IOException("the server closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    private void fail(Throwable cause) {
        Line.Listener waiting = listener;
        close();
        if (waiting != null) {
            waiting.failed(cause);
        }
    }
}
