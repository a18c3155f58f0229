package org.harbinger.gateway;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.NettyTransport;

/**
 * Reads a device with one GET on a connection of its own, and follows no redirect. The JDK's clients are no use here:
 * both silently repeat a GET whose connection closes before the reply.
 */
final class HttpLink implements DeviceLink {
    private static final int MAX_BODY_BYTES = 65_536;
    private static final Pattern TEXT_TYPE = Pattern.compile("(?i)text/.*|.*(json|javascript) *");

    /** How long the rest of a number may follow the stated end of a body, if the device does not close. */
    private static final long SURPLUS_WAIT_MILLIS = 50;

    private final Bootstrap bootstrap;
    private final Clock clock;
    private final Addresses addresses;
    private final SslContext tls;
    private final HiddenCaches caches = new HiddenCaches();

    HttpLink(EventLoopGroup loops, Clock clock, Addresses addresses, TlsFiles files) throws IOException {
        this.tls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(files.trustManagers())
                .endpointIdentificationAlgorithm("HTTPS")
                .build();
        this.addresses = addresses;
        this.clock = clock;
        // After an ordinary close TCP goes on resending for minutes, and the request could arrive long after its
        // outcome
        // was reported. Without lingering, a close or the death of this process discards what has not been delivered.
        bootstrap = new Bootstrap()
                .group(loops)
                .channel(NettyTransport.socketChannel())
                .option(ChannelOption.SO_LINGER, 0);
    }

    @Override
    public Optional<Answer> ask(Device device, Duration patience) throws IOException {
        boolean secure = device.url().getScheme().equals("https");
        Authority authority = new Authority(device.url());
        long sentMillis = clock.wallMillis();
        CompletableFuture<Optional<Answer>> answer = new CompletableFuture<>();
        ChannelFuture connecting = bootstrap
                .clone()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (secure) {
                            channel.pipeline()
                                    .addLast(tls.newHandler(channel.alloc(), authority.host(), authority.port()));
                        }
                        // Small devices end their lines with LF alone, which RFC 9112, 2.2 lets a client accept.
                        HttpDecoderConfig lenient = new HttpDecoderConfig().setStrictLineParsing(false);
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(lenient, false, false),
                                        new Aggregator(),
                                        new Exchange(device, caches, sentMillis, answer));
                    }
                })
                .connect(addresses.of(device.url()));
        connecting.addListener(attempt -> {
            if (!attempt.isSuccess()) {
                answer.complete(Optional.empty());
            }
        });
        try {
            return answer.completeOnTimeout(Optional.empty(), patience.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } finally {
            connecting.channel().close().awaitUninterruptibly();
        }
    }

    private static final class Exchange extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final Device device;
        private final HiddenCaches caches;
        private final String mark;
        private final long sentMillis;
        private final CompletableFuture<Optional<Answer>> answer;

        /** The answer, unless its number goes on. */
        private Optional<Answer> received = Optional.empty();

        Exchange(Device device, HiddenCaches caches, long sentMillis, CompletableFuture<Optional<Answer>> answer) {
            this.device = device;
            this.caches = caches;
            this.mark = caches.markFor(device);
            this.sentMillis = sentMillis;
            this.answer = answer;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            URI url = device.url();
            String target = (url.getRawPath().isEmpty() ? "/" : url.getRawPath())
                    + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery())
                    + (mark.isEmpty() ? "" : (url.getRawQuery() == null ? "?" : "&") + mark);
            FullHttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target);
            Authority authority = new Authority(url);
            authority.authorization().ifPresent(login -> request.headers().set(HttpHeaderNames.AUTHORIZATION, login));
            request.headers()
                    .set(HttpHeaderNames.HOST, authority.hostHeader())
                    .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE)
                    .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            device.headers().forEach(header -> request.headers().set(header.name(), header.value()));
            context.writeAndFlush(request);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            if (response.status().codeClass() == HttpStatusClass.INFORMATIONAL) {
                return;
            }
            received = Optional.of(answerIn(response));
            ByteBuf body = response.content();
            if (body.isReadable()
                    && isPartOfNumber(body.getByte(body.writerIndex() - 1))
                    && context.channel().isActive()
                    && !context.pipeline().get(Aggregator.class).isChunked) {
                context.pipeline().remove(HttpClientCodec.class); // It hands on the bytes that it has left.
                context.executor()
                        .schedule(() -> answer.complete(received), SURPLUS_WAIT_MILLIS, TimeUnit.MILLISECONDS);
            } else {
                answer.complete(received);
            }
        }

        /** Many devices send a line break that their length leaves out, which does no harm. */
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
            if (message instanceof ByteBuf surplus && surplus.isReadable()) {
                answer.complete(
                        isPartOfNumber(surplus.readByte())
                                ? Optional.of(Answer.flawed("the reply is longer than its Content-Length"))
                                : received);
            }
            super.channelRead(context, message);
        }

        private static boolean isPartOfNumber(byte character) {
            return "0123456789.eE".indexOf(character) >= 0;
        }

        /** Some servers give a range of rows, or one that covers the whole body. */
        private static boolean isPart(FullHttpResponse response) {
            String range = response.headers().get(HttpHeaderNames.CONTENT_RANGE, "");
            return range.matches("(?i)bytes\\b.*")
                    && !range.matches(
                            "(?i)bytes[ =]0-\\d+/" + response.content().readableBytes());
        }

        private Answer answerIn(FullHttpResponse response) {
            if (response.decoderResult().isFailure()) {
                return Answer.flawed("the reply is not valid HTTP");
            }
            Optional<String> cached = caches.flawIn(response, device, mark);
            if (cached.isPresent()) {
                return Answer.flawed(cached.get());
            }
            if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
                boolean digest = response.headers()
                        .get(HttpHeaderNames.WWW_AUTHENTICATE, "")
                        .startsWith("Digest");
                return Answer.flawed("the reply has the HTTP status 401: "
                        + (digest
                                ? "the device wants a Digest login, which would cost two contacts for each read"
                                : "check the login in url or http_header"));
            }
            if (!response.status().equals(HttpResponseStatus.OK)) {
                return Answer.flawed(
                        "the reply has the HTTP status " + response.status().code());
            }
            if (isPart(response)) {
                return Answer.flawed("the reply's Content-Range shows that it is only a part");
            }
            if (!isText(response)) {
                return Answer.flawed("the reply's Content-Type is neither text nor JSON");
            }
            return new Answer(
                    ByteBufUtil.getBytes(response.content()),
                    HeaderAge.of(response.headers().copy().add(response.trailingHeaders()), sentMillis));
        }

        /** The byte for 53 would pass for the digit 5. A JSON object is known for one under any type. */
        private static boolean isText(FullHttpResponse response) {
            CharSequence type = HttpUtil.getMimeType(response);
            return type == null
                    || TEXT_TYPE.matcher(type).matches()
                    || response.content().bytesBefore((byte) '{') >= 0;
        }

        /** A body with no stated length is decoded just before this, which is after the channel's close future. */
        @Override
        public void channelInactive(ChannelHandlerContext context) {
            answer.complete(received);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause.getCause() instanceof SSLHandshakeException) {
                answer.complete(Optional.of(Answer.flawed(
                        "TLS failed; if the device's certificate is a private one, name it with --source-trust")));
            }
            // Or the close would pass off part of such a body as the whole.
            answer.complete(
                    cause instanceof TooLongFrameException
                            ? Optional.of(Answer.flawed("the reply has over " + MAX_BODY_BYTES + " bytes"))
                            : received);
            context.close();
        }
    }

    /** Notes how a body was framed, which the whole reply no longer shows. */
    private static final class Aggregator extends HttpObjectAggregator {
        private boolean isChunked;

        Aggregator() {
            super(MAX_BODY_BYTES);
        }

        @Override
        protected FullHttpMessage beginAggregation(HttpMessage start, ByteBuf content) throws Exception {
            isChunked = HttpUtil.isTransferEncodingChunked(start);
            return super.beginAggregation(start, content);
        }
    }
}
