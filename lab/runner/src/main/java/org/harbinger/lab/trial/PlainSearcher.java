package org.harbinger.lab.trial;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.client.Arrival;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.harbinger.wire.AnswerDecoder;
import org.harbinger.wire.Format;
import org.harbinger.wire.Problem;
import org.harbinger.wire.SearchBody;
import org.harbinger.wire.SearchUrl;
import org.jspecify.annotations.Nullable;

/** Searches as a program with no library of ours would: each goes to a random server, once. */
final class PlainSearcher implements Searcher {
    private static final long TIMEOUT_NANOS = (Query.MAX_WAIT_MILLIS + 2_000) * 1_000_000L;
    private static final long SWEEP_PERIOD_NANOS = 10_000_000;

    private final List<URI> servers;
    private final Format format;
    private final int mostUnderWay;
    private final Map<String, String> headers = new LinkedHashMap<>();
    private final List<Lane> lanes;

    /** {@code mostUnderWay} is for each thread and server. */
    PlainSearcher(
            List<String> urls,
            @Nullable String apiKey,
            Sending sending,
            int mostUnderWay,
            Supplier<Transport> newTransport) {
        servers = urls.stream().map(URI::create).toList();
        format = sending.format();
        this.mostUnderWay = mostUnderWay;
        headers.put("accept", format.mediaType());
        if (apiKey != null) {
            headers.put("x-api-key", apiKey);
        }
        if (sending.gzip()) {
            headers.put("accept-encoding", "gzip");
        }
        lanes = Stream.generate(newTransport)
                .limit(sending.threads())
                .map(Lane::new)
                .toList();
    }

    @Override
    public CompletableFuture<Arrival> search(int user, Query page) {
        Lane lane = lanes.get(Math.floorMod(user, lanes.size()));
        CompletableFuture<Arrival> result = new CompletableFuture<>();
        lane.transport.execute(() -> lane.send(page, result));
        return result;
    }

    @Override
    public void close() {
        lanes.forEach(lane -> lane.transport.close());
    }

    private final class Lane {
        final Transport transport;
        final List<Line> lines;
        final Deque<Search> underWay = new ArrayDeque<>();
        final int[] underWayTo = new int[servers.size()];

        Lane(Transport transport) {
            this.transport = transport;
            this.lines = servers.stream()
                    .map(server -> transport.lineTo(server, () -> {}))
                    .toList();
            transport.execute(this::sweep);
        }

        void send(Query page, CompletableFuture<Arrival> result) {
            int server = transport.random().nextInt(servers.size());
            if (underWayTo[server] < mostUnderWay) {
                underWayTo[server]++;
                underWay.add(new Search(this, server, page, result));
            } else {
                result.completeExceptionally(new Refusal(Refusal.Code.UNAVAILABLE, "every connection is busy"));
            }
        }

        private void sweep() {
            long nowNanos = transport.monotonicNanos();
            while (!underWay.isEmpty() && underWay.getFirst().isOver(nowNanos)) {
                underWay.removeFirst();
            }
            transport.schedule(SWEEP_PERIOD_NANOS, this::sweep);
        }
    }

    private final class Search implements Line.Listener {
        private final Lane lane;
        private final int server;
        private final long sentNanos;
        private final Line.Exchange exchange;
        /** Null once it is complete, so that the queue of searches holds no answers. */
        private @Nullable CompletableFuture<Arrival> result;

        Search(Lane lane, int server, Query page, CompletableFuture<Arrival> result) {
            this.result = result;
            this.lane = lane;
            this.server = server;
            sentNanos = lane.transport.monotonicNanos();
            exchange = lane.lines
                    .get(server)
                    .send(Line.Message.search(SearchUrl.of(page), headers, SearchBody.of(page.area())), this);
        }

        boolean isOver(long nowNanos) {
            if (result != null && nowNanos - sentNanos > TIMEOUT_NANOS) {
                exchange.cancel();
                failed(new IOException("no answer in time"));
            }
            return result == null;
        }

        @Override
        public void replied(Line.Response response) {
            if (response.status() != 200) {
                failed(Problem.refusalOf(response.status(), response.body(), response.length()));
                return;
            }
            try {
                var answer = AnswerDecoder.decode(format, response.body(), response.length(), sentNanos);
                take().complete(new Arrival(answer, servers.get(server), sentNanos, response.sentBytes()));
            } catch (IOException damaged) {
                failed(damaged);
            }
        }

        @Override
        public void failed(Throwable cause) {
            take().completeExceptionally(cause);
        }

        private CompletableFuture<Arrival> take() {
            CompletableFuture<Arrival> taken = Objects.requireNonNull(result);
            result = null;
            lane.underWayTo[server]--;
            return taken;
        }
    }
}
