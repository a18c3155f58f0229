package org.harbinger.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.harbinger.api.Answer;
import org.harbinger.api.Field;
import org.harbinger.api.Query;
import org.harbinger.api.WatchEvent;
import org.harbinger.client.transport.Line;
import org.harbinger.wire.AnswerDecoder;
import org.harbinger.wire.Format;
import org.harbinger.wire.SearchBody;
import org.harbinger.wire.SearchUrl;

/**
 * Searches on behalf of one user: across its answers and its watches' events, in the order in which they complete, no sensor's sequence number
 * goes back. A session is a few hundred bytes, shares its client's connections and needs no closing. It is thread-safe.
 *
 * <p>Futures complete on one of the client's threads, so their callbacks must not block. They fail with a {@link Refusal}.
 */
public final class Session {
    private final ClientLane lane;
    private final Format format;
    private final Map<String, String> headers;
    private final Delivery delivery = new Delivery();

    Session(ClientLane lane, Format format, Map<String, String> headers) {
        this.lane = lane;
        this.format = format;
        this.headers = headers;
    }

    /** One answer, or in reliable mode one page. A row that it calls verified is so as the future completes. */
    public CompletableFuture<Answer> search(Query query) {
        return search(query, arrival -> {});
    }

    /** As {@link #search(Query)}, but first shows {@code observer} what the server sent. */
    public CompletableFuture<Answer> search(Query query, Consumer<Arrival> observer) {
        return lane.submit(() -> {
            long ticket = delivery.begin();
            long sleptMillis = lane.suspends().sleptMillis();
            return lane.call(requestFor(query))
                    .thenApply(arrival -> {
                        observer.accept(arrival);
                        return delivery.deliver(
                                ticket, query, timed(query, arrival), () -> expiredThroughNanos(sleptMillis));
                    })
                    .whenComplete((answer, failure) -> {
                        if (failure != null) {
                            delivery.abandon(ticket);
                        }
                    });
        });
    }

    /** Hands each page to {@code consumer} as it arrives, and completes after the last. */
    public CompletableFuture<Void> forEachPage(Query query, Consumer<Answer> consumer) {
        return search(query).thenCompose(page -> {
            consumer.accept(page);
            return page.nextCursor() == null
                    ? CompletableFuture.allOf()
                    : forEachPage(query.withCursor(page.nextCursor()), consumer);
        });
    }

    /**
     * Starts to watch a reliable search. The listener gets one snapshot, and then changes and statuses, until the watch is closed.
     * It is called on one of the client's threads, and must not block. See {@link Watch} for what happens when a server fails.
     */
    public Watch watch(Query query, Consumer<WatchEvent> listener) {
        return Watch.start(lane, delivery, headers, query, listener);
    }

    /** A count that comes with no time verifies nothing. Later pages only repeat the first one's totals. */
    private static Answer timed(Query query, Arrival arrival) {
        Answer answer = arrival.answer();
        return query.cursor() == null && answer.countedUntilNanos().isEmpty()
                ? answer.countedUntil(arrival.sentNanos())
                : answer;
    }

    /** A suspend since the request began leaves it unknown how long ago that was, and so verifies nothing. */
    private long expiredThroughNanos(long sleptBeforeMillis) {
        long nowNanos = lane.nowNanos();
        return lane.suspends().sleptMillis() == sleptBeforeMillis ? nowNanos : nowNanos + Long.MAX_VALUE / 2;
    }

    /** A proxy may have dropped or spoilt the header, and then no forecast is trusted after a verification. */
    private static int maxAgeSeconds(Line.Response response) {
        String stated = response.header(SearchUrl.MAX_AGE_HEADER);
        try {
            return stated == null ? 0 : Integer.parseInt(stated);
        } catch (NumberFormatException ignored) {
            return 0;
        }
    }

    private ApiRequest<Arrival> requestFor(Query asked) {
        // Every row has a label, so one that was not sent would have to be made up.
        Query query = asked.withProjection(asked.projection().withFields(Field.LABEL));
        byte[] body = SearchBody.of(query);
        return new ApiRequest<>(
                ApiRequest.Kind.SEARCH,
                waitMillis -> Line.Message.search(SearchUrl.of(query.withWaitMillis(waitMillis)), headers, body),
                TimeUnit.MILLISECONDS.toNanos(query.waitMillis()),
                (response, server, sentNanos) -> new Arrival(
                        AnswerDecoder.decode(format, query, response.body(), response.length(), sentNanos)
                                .withKindMaxAgeSeconds(maxAgeSeconds(response)),
                        server,
                        sentNanos,
                        response.sentBytes()),
                arrival -> arrival.answer().complete(),
                Holders.Place.of(query));
    }
}
