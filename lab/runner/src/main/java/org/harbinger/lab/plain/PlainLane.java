package org.harbinger.lab.plain;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.load.Lane;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.NettyLoop;
import org.harbinger.runtime.RealHost;
import org.harbinger.wire.AnswerDecoder;
import org.harbinger.wire.Format;
import org.harbinger.wire.Problem;
import org.harbinger.wire.SearchBody;
import org.harbinger.wire.SearchUrl;
import org.jspecify.annotations.Nullable;

/**
 * Sends each search once, with no retry. It receives every answer whole, but of a JSON answer that nobody judges it
 * parses only the summary. A judged answer is parsed on another thread, so that it delays no other search.
 */
final class PlainLane implements Lane {
    private static final long TIMEOUT_NANOS = (Query.MAX_WAIT_MILLIS + 2_000) * 1_000_000L;
    private static final long EXPIRY_PERIOD_NANOS = 100_000_000;
    private static final int HTTP_PORT = 80;
    /** Enough for a summary, unless it names many missing parts or a long link. Then the whole answer is parsed. */
    private static final int SUMMARY_BYTES = 1024;

    private final PlainLanes shared;
    private final Format format;
    private final Loop loop;
    private final List<Connections> connections;
    private final String commonHeaders;
    private final SplittableRandom random = new SplittableRandom();
    private final Unpacker unpacker = new Unpacker();

    PlainLane(PlainLanes shared, EventLoop thread, Consumer<Throwable> onBug) {
        this.shared = shared;
        format = shared.sending.format();
        loop = new NettyLoop(thread, (_, cause) -> onBug.accept(cause));
        int most = Math.ceilDiv(PlainLanes.MOST_CONNECTIONS, shared.sending.threads());
        connections = shared.servers.stream()
                .map(server -> new Connections(
                        thread,
                        InetSocketAddress.createUnresolved(
                                server.getHost(), server.getPort() < 0 ? HTTP_PORT : server.getPort()),
                        most))
                .toList();
        commonHeaders =
                "accept: " + format.mediaType() + "\r\n" + (shared.sending.gzip() ? "accept-encoding: gzip\r\n" : "");
        loop.execute(this::expire);
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public CompletableFuture<Received> search(PlannedQuery request, Query page) {
        return request.app() == null
                ? send(page, request.isJudged(), null)
                : shared.keys.apply(request.app()).thenComposeAsync(key -> send(page, request.isJudged(), key), loop);
    }

    private CompletableFuture<Received> send(Query page, boolean judged, @Nullable String key) {
        int server = shared.routing.pick(page, random);
        Search search = new Search(shared.servers.get(server), page, judged, key);
        Connections toServer = connections.get(server);
        if (toServer.areAllBusy()) {
            shared.tally.foundNoConnection();
            if (shared.sending.client() == Sending.Client.PLAIN_UNQUEUED) {
                search.failed(new Refusal(Refusal.Code.UNAVAILABLE, "every connection is busy"));
                return search.result;
            }
        }
        toServer.send(search);
        return search.result;
    }

    private void expire() {
        long nowNanos = System.nanoTime();
        connections.forEach(toServer -> toServer.expire(nowNanos));
        loop.schedule(EXPIRY_PERIOD_NANOS, this::expire);
    }

    private final class Search implements Connections.Exchange {
        final CompletableFuture<Received> result = new CompletableFuture<>();
        private final URI server;
        private final Query page;
        private final boolean judged;
        private final @Nullable String key;
        private final long sentNanos = System.nanoTime();

        Search(URI server, Query page, boolean judged, @Nullable String key) {
            this.server = server;
            this.page = page;
            this.judged = judged;
            this.key = key;
        }

        @Override
        public long deadlineNanos() {
            return sentNanos + TIMEOUT_NANOS;
        }

        @Override
        public void writeTo(ByteBuf request) {
            byte[] body = SearchBody.of(page);
            String head = (body.length == 0 ? "GET " : "POST ") + SearchUrl.of(page)
                    + " HTTP/1.1\r\nhost: " + server.getRawAuthority() + "\r\n" + commonHeaders
                    + (key == null ? "" : "x-api-key: " + key + "\r\n")
                    + (body.length == 0
                            ? ""
                            : "content-type: application/json\r\ncontent-length: " + body.length + "\r\n")
                    + "\r\n";
            request.writeBytes(head.getBytes(ISO_8859_1)).writeBytes(body);
        }

        @Override
        public void replied(Reply reply) {
            Moment at = Moment.now(RealHost.CLOCK);
            int status = reply.head().status().code();
            if (status != HttpResponseStatus.OK.code()) {
                failed(Problem.refusalOf(status, reply.last(reply.length()), reply.length()));
                return;
            }
            shared.tally.answered(reply.length());
            String holders = reply.head().headers().get(SearchUrl.HOLDERS_HEADER);
            if (holders != null) {
                shared.routing.learn(page, holders);
            }
            if (judged) {
                byte[] body = reply.last(reply.length());
                boolean gzipped = reply.isGzipped();
                ForkJoinPool.commonPool().execute(() -> read(body, gzipped ? new Unpacker() : null, at));
            } else if (reply.isGzipped()) {
                read(reply.last(reply.length()), unpacker, at);
            } else {
                byte[] end = reply.last(SUMMARY_BYTES);
                if (!skim(end, end.length, at)) {
                    read(reply.last(reply.length()), null, at);
                }
            }
        }

        @Override
        public void failed(Throwable cause) {
            shared.tally.failed(cause);
            result.completeExceptionally(cause);
        }

        /** Reads a whole body. It needs {@code gzip} if it is compressed. */
        private void read(byte[] body, @Nullable Unpacker gzip, Moment at) {
            try {
                int length = gzip == null ? body.length : gzip.inflate(body);
                byte[] bytes = gzip == null ? body : gzip.bytes();
                if (judged || !skim(bytes, length, at)) {
                    decode(bytes, length, at);
                }
            } catch (IOException damaged) {
                failed(damaged);
            }
        }

        /** Whether the bytes end with a summary, which then stands for the answer. */
        private boolean skim(byte[] bytes, int length, Moment at) {
            AnswerSummary summary = format == Format.JSON ? AnswerSummary.find(bytes, length) : null;
            if (summary != null) {
                byte[] json = summary.withoutRows(summary.inScope());
                decode(json, json.length, at);
            }
            return summary != null;
        }

        private void decode(byte[] bytes, int length, Moment at) {
            try {
                result.complete(new Received(AnswerDecoder.decode(format, bytes, length, sentNanos), at));
            } catch (IOException | RuntimeException damaged) {
                failed(damaged);
            }
        }
    }
}
