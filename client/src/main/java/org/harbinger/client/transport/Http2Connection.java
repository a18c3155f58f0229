package org.harbinger.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 connection, which carries many reads at once, and calls one off without closing. */
final class Http2Connection extends ChannelInboundHandlerAdapter {
    /** Replies are read as they come, so flow control has nothing to protect, and could only delay them. */
    private static final int WINDOW_BYTES = 1 << 30;

    /** Most replies then fit in one frame. */
    private static final int FRAME_BYTES = 128 << 10;

    private static final int LAST_STREAM_ID = 1 << 30;
    private static final int MOST_SILENT_SECONDS = 5;

    private final Dialer dialer;
    private final Http2Line line;
    private final Http2ConnectionHandler codec;
    private final ChannelFuture connected;
    private final Map<Integer, Stream> streams = new LinkedHashMap<>();
    private final List<Integer> unwanted = new ArrayList<>();
    /** Null until requests may be written. */
    private @Nullable ChannelHandlerContext context;

    private int nextStreamId = 1;
    private int cancelledSinceHeard;
    private int silentSeconds;
    private boolean everHeard;
    private boolean flushDue;
    private boolean retired;

    Http2Connection(Dialer dialer, Http2Line line) {
        this.dialer = dialer;
        this.line = line;
        Frames frames = new Frames();
        this.codec = new Http2ConnectionHandlerBuilder()
                .server(false)
                .frameListener(frames)
                .initialSettings(Http2Settings.defaultSettings()
                        .pushEnabled(false)
                        .maxHeaderListSize(Line.MOST_HEADER_BYTES)
                        .initialWindowSize(WINDOW_BYTES)
                        .maxFrameSize(FRAME_BYTES))
                // An address is never sent twice, and would only push the other headers out of the table.
                .headerSensitivityDetector((name, value) ->
                        Http2Headers.PseudoHeaderName.PATH.value().contentEquals(name))
                .gracefulShutdownTimeoutMillis(0)
                .build();
        codec.connection().addListener(frames);
        this.connected = dialer.connect(this);
        connected.addListener(done -> {
            if (!done.isSuccess()) {
                dialer.afterSockets(() -> fail(done.cause()));
            }
        });
    }

    /** Cancelled requests count until the server is next heard, or a dead connection would seem the freest. */
    int load() {
        return streams.size() + cancelledSinceHeard;
    }

    Line.Exchange send(Line.Message message, Line.Listener listener) {
        Stream stream = new Stream(nextStreamId, message, listener);
        streams.put(stream.id, stream);
        nextStreamId += 2;
        if (nextStreamId > LAST_STREAM_ID) {
            retire();
        }
        if (context != null) {
            stream.write(context);
        }
        return stream;
    }

    @Override
    public void channelActive(ChannelHandlerContext own) throws Http2Exception {
        if (dialer.tls() == null) {
            begin(own);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext own, Object event) throws Http2Exception {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (!handshake.isSuccess()) {
                fail(handshake.cause());
            } else if (ApplicationProtocolNames.HTTP_2.equals(
                    own.pipeline().get(SslHandler.class).applicationProtocol())) {
                begin(own);
            } else {
                fallBack();
            }
        }
    }

    private void begin(ChannelHandlerContext own) throws Http2Exception {
        ChannelHandlerContext writer = own.pipeline().addLast(codec).context(codec);
        context = writer;
        codec.decoder()
                .flowController()
                .incrementWindowSize(
                        codec.connection().connectionStream(), WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
        List.copyOf(streams.values()).forEach(stream -> stream.write(writer));
        var watch = dialer.loop().scheduleWithFixedDelay(() -> checkLife(writer), 1, 1, TimeUnit.SECONDS);
        own.channel().closeFuture().addListener(closed -> watch.cancel(false));
    }

    /** TCP may take minutes to give up on a path that has gone, and as long to notice that it is back. */
    private void checkLife(ChannelHandlerContext writer) {
        if (retired && streams.isEmpty()) {
            writer.close();
        } else if (load() > 0 && ++silentSeconds > MOST_SILENT_SECONDS) {
            fail(new IOException("the server has been silent for " + MOST_SILENT_SECONDS + " s"));
        } else if (silentSeconds == 2) {
            codec.encoder().writePing(writer, false, 0, writer.newPromise());
            flushSoon(writer);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext own, Object message) {
        // A server's first frame starts with a zero, and an HTTP/1.1 reply with its name.
        if (!everHeard
                && message instanceof ByteBuf bytes
                && bytes.isReadable()
                && bytes.getByte(bytes.readerIndex()) == 'H') {
            ReferenceCountUtil.release(message);
            fallBack();
            return;
        }
        everHeard = true;
        silentSeconds = 0;
        cancelledSinceHeard = 0;
        dialer.onHeard().run();
        own.fireChannelRead(message);
    }

    @Override
    public void channelInactive(ChannelHandlerContext own) {
        fail(new IOException("the server closed the connection"));
        own.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext own, Throwable cause) {
        fail(cause);
    }

    private void fallBack() {
        Line http1 = line.fallBack();
        close().forEach(stream -> stream.moved = http1.send(stream.message, stream.listener));
    }

    private void fail(Throwable cause) {
        close().forEach(stream -> stream.fail(cause));
    }

    /** Gives the requests that were under way. */
    private List<Stream> close() {
        retire();
        List<Stream> open = new ArrayList<>(streams.values());
        streams.clear();
        if (connected.channel().isOpen()) {
            connected.channel().pipeline().firstContext().close(); // Past the goodbyes, which could wait for ever.
        }
        return open;
    }

    private void retire() {
        retired = true;
        line.retire(this);
    }

    /** Requests that are made together leave in one packet. */
    private void flushSoon(ChannelHandlerContext writer) {
        if (!flushDue) {
            flushDue = true;
            dialer.loop().execute(() -> {
                flushDue = false;
                // Only now, since Netty logs each frame that it reads between a reset and its flush.
                for (int id : unwanted) {
                    if (codec.connection().stream(id) != null) {
                        codec.resetStream(writer, id, Http2Error.CANCEL.code(), writer.newPromise());
                    }
                }
                unwanted.clear();
                writer.channel().flush();
            });
        }
    }

    private final class Stream implements Line.Exchange {
        private final int id;
        private final Line.Message message;
        private final Line.Listener listener;
        private @Nullable Body body;
        private Line.@Nullable Exchange moved;
        private boolean cancelled;

        Stream(int id, Line.Message message, Line.Listener listener) {
            this.id = id;
            this.message = message;
            this.listener = listener;
        }

        void write(ChannelHandlerContext writer) {
            if (!codec.connection().local().canOpenStream()) {
                overflow();
                return;
            }
            Http2Headers headers = new DefaultHttp2Headers(false)
                    .method(message.method())
                    .scheme(dialer.server().getScheme())
                    .authority(dialer.server().getRawAuthority())
                    .path(dialer.target(message));
            message.headers().forEach(headers::add);
            codec.encoder()
                    .writeHeaders(writer, id, headers, 0, true, writer.newPromise())
                    .addListener(done -> {
                        if (!done.isSuccess()) {
                            failSoon(id, done.cause());
                        }
                    });
            flushSoon(writer);
        }

        /** The other end allows no more streams, and has not seen this request. That says nothing against its health. */
        void overflow() {
            streams.remove(id);
            moved = line.http1().send(message, listener);
        }

        void fail(Throwable cause) {
            if (!cancelled) {
                listener.failed(cause);
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
            if (moved != null) {
                moved.cancel();
            } else if (streams.remove(id) != null && context != null) {
                cancelledSinceHeard++;
                unwanted.add(id);
                flushSoon(context);
            }
        }
    }

    private void failSoon(int streamId, Throwable cause) {
        dialer.afterSockets(() -> {
            Stream stream = streams.remove(streamId);
            if (stream != null) {
                stream.fail(cause);
            }
        });
    }

    private final class Frames extends Http2EventAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext reader,
                int id,
                Http2Headers headers,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean last) {
            Stream stream = streams.get(id);
            if (stream != null && headers.status() != null) {
                stream.body = new Body(
                        dialer.spares(),
                        stream.listener,
                        Integer.parseInt(headers.status().toString()),
                        headers::get,
                        headers.get(HttpHeaderNames.CONTENT_ENCODING));
            }
            deliverIf(last, stream);
        }

        @Override
        public int onDataRead(ChannelHandlerContext reader, int id, ByteBuf data, int padding, boolean last)
                throws Http2Exception {
            Stream stream = streams.get(id);
            if (stream != null && stream.body != null) {
                try {
                    stream.body.append(data);
                } catch (IOException tooLong) {
                    failSoon(id, tooLong);
                    throw Http2Exception.streamError(id, Http2Error.CANCEL, tooLong, "the reply is too long");
                }
            }
            deliverIf(last, stream);
            return data.readableBytes() + padding;
        }

        private void deliverIf(boolean last, @Nullable Stream stream) {
            if (last && stream != null && stream.body != null && !stream.cancelled) {
                streams.remove(stream.id);
                stream.body.deliver();
            }
        }

        /** The first requests leave before the other end has said how many it allows. */
        @Override
        public void onRstStreamRead(ChannelHandlerContext reader, int id, long errorCode) {
            Stream stream = streams.get(id);
            if (stream != null && errorCode == Http2Error.REFUSED_STREAM.code()) {
                stream.overflow();
            }
        }

        @Override
        public void onStreamClosed(Http2Stream closed) {
            if (streams.containsKey(closed.id())) {
                failSoon(closed.id(), new IOException("the server dropped the request"));
            }
        }

        @Override
        public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
            retire();
        }
    }
}
