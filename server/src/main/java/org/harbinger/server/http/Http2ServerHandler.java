package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One client's HTTP/2 connection, on its loop. It serves many requests at once, and {@link Http2Replies} sends. */
final class Http2ServerHandler extends Http2ConnectionHandler {
    private static final int MAX_STREAMS = 1024;
    private static final int BODY_WINDOW_BYTES = 1 << 20;
    private static final long GOODBYE_MILLIS = 5_000;
    /** A client that leaves a paused server calls off all its requests at once. Netty's own limit is 200 in 30 s. */
    private static final int MAX_RESETS_A_SECOND = 4 * MAX_STREAMS;

    /** Flow control hands the socket only so much at a time, and each time is a system call. */
    private static final WriteBufferWaterMark A_TURN_OF_REPLIES = new WriteBufferWaterMark(128 << 10, 320 << 10);

    private static final DefaultHttpHeadersFactory CHECKED_BY_THE_CODEC =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    private final HttpFront front;
    private final HttpLane lane;
    private final Turn turn;
    private final Footprint footprint;
    private final Http2Connection.PropertyKey exchangeKey = connection().newKey();
    private @Nullable Http2Replies replies;

    private Http2ServerHandler(
            Http2ConnectionDecoder decoder,
            Http2ConnectionEncoder encoder,
            Http2Settings settings,
            HttpFront front,
            HttpLane lane,
            Turn turn,
            Footprint footprint) {
        super(decoder, encoder, settings);
        this.footprint = footprint;
        this.front = front;
        this.lane = lane;
        this.turn = turn;
        Frames frames = new Frames();
        decoder.frameListener(frames);
        connection().addListener(frames);
    }

    static Http2ServerHandler create(HttpFront front, HttpLane lane, Turn turn, Footprint footprint) {
        final class Builder extends AbstractHttp2ConnectionHandlerBuilder<Http2ServerHandler, Builder> {
            @Override
            protected Http2ServerHandler build(
                    Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
                return new Http2ServerHandler(decoder, encoder, settings, front, lane, turn, footprint);
            }

            Http2ServerHandler finish() {
                // Replies leave whole and in turn, which costs less than weighing their streams.
                Http2Connection connection = new DefaultHttp2Connection(true);
                UniformStreamByteDistributor inTurn = new UniformStreamByteDistributor(connection);
                inTurn.minAllocationChunk(2 * Content.PIECE_BYTES);
                connection.remote().flowController(new DefaultHttp2RemoteFlowController(connection, inTurn));
                return connection(connection)
                        .initialSettings(new Http2Settings()
                                .maxConcurrentStreams(MAX_STREAMS)
                                .maxHeaderListSize(Heads.MAX_LINE_BYTES + Heads.MAX_HEADER_BYTES)
                                .initialWindowSize(BODY_WINDOW_BYTES))
                        .decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_A_SECOND, 1)
                        .encoderEnforceMaxRstFramesPerWindow(MAX_RESETS_A_SECOND, 1)
                        .gracefulShutdownTimeoutMillis(GOODBYE_MILLIS)
                        .build();
            }
        }
        return new Builder().finish();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        super.handlerAdded(context);
        replies = new Http2Replies(this, context, lane);
        context.channel().config().setWriteBufferWaterMark(A_TURN_OF_REPLIES);
        decoder().flowController().incrementWindowSize(connection().connectionStream(), BODY_WINDOW_BYTES);
    }

    /** Every byte that flow control has held leaves through here. */
    @Override
    public void flush(ChannelHandlerContext context) {
        if (replies != null) {
            replies.dropExpired();
        }
        super.flush(context);
        if (replies != null) {
            replies.flushed();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (HttpFront.CLOSE_IF_IDLE.equals(event)) {
            context.channel().close(); // Says goodbye, and waits for the requests under way.
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (Http2CodecUtil.getEmbeddedHttp2Exception(cause) == null) {
            HttpFront.logBroken(cause);
            context.close();
        } else {
            onError(context, false, cause);
        }
    }

    private final class Frames extends Http2EventAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int id,
                Http2Headers head,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean last)
                throws Http2Exception {
            footprint.caughtUp();
            Http2Stream stream = connection().stream(id);
            StreamExchange exchange = stream.getProperty(exchangeKey);
            if (exchange == null) {
                exchange = open(context, stream, head);
            }
            if (last) {
                exchange.dispatch();
            } else {
                exchange.expectMore();
            }
        }

        private StreamExchange open(ChannelHandlerContext context, Http2Stream stream, Http2Headers head)
                throws Http2Exception {
            HttpMethod method;
            try {
                method = HttpMethod.valueOf(String.valueOf(head.method()));
            } catch (IllegalArgumentException malformed) {
                throw Http2Exception.streamError(stream.id(), Http2Error.PROTOCOL_ERROR, "the method is no token");
            }
            HttpHeaders headers = CHECKED_BY_THE_CODEC.newHeaders();
            for (Map.Entry<CharSequence, CharSequence> header : head) {
                if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(header.getKey())) {
                    headers.add(header.getKey(), header.getValue());
                }
            }
            if (head.authority() != null) {
                headers.set(HttpHeaderNames.HOST, head.authority());
            }
            StreamExchange exchange = new StreamExchange(context, stream, method);
            stream.setProperty(exchangeKey, exchange);
            String target = String.valueOf(head.path());
            Reply refusal = Heads.refusalOf(target, headers);
            if (refusal == null) {
                refusal = exchange.open(method, target, headers, head.getLong(HttpHeaderNames.CONTENT_LENGTH, 0));
            }
            if (refusal != null) {
                exchange.reply(refusal);
            }
            return exchange;
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean last) {
            StreamExchange exchange = connection().stream(id).getProperty(exchangeKey);
            if (exchange != null) {
                exchange.read(data);
                if (last) {
                    exchange.dispatch();
                }
            }
            return data.readableBytes() + padding;
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            StreamExchange exchange = stream.getProperty(exchangeKey);
            if (exchange != null) {
                exchange.streamClosed();
            }
        }
    }

    private final class StreamExchange extends Exchange {
        private final ChannelHandlerContext context;
        private final Http2Stream stream;
        private final HttpMethod method;
        private Http2Replies.@Nullable Outgoing outgoing;

        StreamExchange(ChannelHandlerContext context, Http2Stream stream, HttpMethod method) {
            super(front, lane, turn, footprint, Receipt.at(System.nanoTime()));
            this.context = context;
            this.stream = stream;
            this.method = method;
        }

        @Override
        void transmit(HttpResponseStatus status, HttpHeaders replyHeaders, Content content) {
            Http2Headers head = new DefaultHttp2Headers(false).status(status.codeAsText());
            replyHeaders
                    .iteratorCharSequence()
                    .forEachRemaining(
                            header -> head.add(AsciiString.of(header.getKey()).toLowerCase(), header.getValue()));
            outgoing = Objects.requireNonNull(replies)
                    .send(
                            this,
                            stream,
                            head,
                            method.equals(HttpMethod.HEAD) ? Content.of(new byte[0]) : content,
                            () -> sent(status));
            if (front.isDraining() && !connection().goAwaySent()) {
                context.channel().close();
            }
        }

        @Override
        void cut() {
            Objects.requireNonNull(replies).cut(stream);
        }

        void streamClosed() {
            if (outgoing != null) {
                outgoing.forget();
            }
            finish();
        }

        @Override
        void broke(RuntimeException cause) {
            exceptionCaught(context, cause);
        }
    }
}
