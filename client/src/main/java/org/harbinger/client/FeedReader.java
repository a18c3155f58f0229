package org.harbinger.client;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.FeedPage;
import org.harbinger.api.Refusal;
import org.harbinger.client.transport.Line;
import org.harbinger.wire.FeedLines;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;

/**
 * Reads the feed of every saved reading, a page at a time. It is thread-safe, and keeps no place of its own: store each page's cursor
 * together with what you make of its readings.
 */
public final class FeedReader {
    /** Besides its wait, a server may take this long over a page before another is asked too. */
    private static final int PAGE_MILLIS = 4_000;

    private final Supplier<ClientLane> lanes;
    private final Map<String, String> headers;
    private final String parameters;

    FeedReader(Supplier<ClientLane> lanes, Map<String, String> headers, String parameters) {
        this.lanes = lanes;
        this.headers = headers;
        this.parameters = parameters;
    }

    /** A reader of one kind's readings. Its cursors serve only for that kind. */
    public FeedReader ofKind(String kind) {
        return new FeedReader(lanes, headers, "&kind=" + Url.encode(kind));
    }

    /**
     * The readings that follow a cursor, or else a {@linkplain FeedPage#gap gap}. Fails with a {@link Refusal}; after {@code UNAVAILABLE}
     * or {@code OVER_QUOTA}, pause and ask again with the same cursor.
     *
     * @param after a page's cursor, {@link FeedPage#NOW}, or null for the oldest readings that are kept
     * @param wait how long to wait for a reading if there is none, up to a minute
     */
    public CompletableFuture<FeedPage> next(@Nullable String after, Duration wait) {
        Refusal.require(
                !wait.isNegative() && wait.toSeconds() <= FeedPage.MOST_WAIT_SECONDS,
                "wait",
                "must be from 0 to " + FeedPage.MOST_WAIT_SECONDS + " s");
        String rest = parameters + (after == null ? "" : "&after=" + Url.encode(after));
        // A second try of "now" would start later than the first, so it must not be long in coming.
        long waitNanos = FeedPage.NOW.equals(after) ? 0 : wait.toNanos();
        ApiRequest<FeedPage> request = new ApiRequest<>(
                ApiRequest.Kind.READ,
                leftMillis -> new Line.Message(
                        "GET",
                        FeedLines.PATH + "?wait_s=" + Math.max(0, leftMillis - PAGE_MILLIS + 999) / 1_000 + rest,
                        headers,
                        new byte[0]),
                waitNanos + PAGE_MILLIS * 1_000_000L,
                new PageReader(),
                page -> true,
                null);
        ClientLane lane = lanes.get();
        return lane.submit(() -> lane.call(request));
    }

    private static final class PageReader implements ApiRequest.Reader<FeedPage> {
        @Override
        public boolean takes(int status) {
            return status < 300 || status == FeedLines.GAP_STATUS;
        }

        @Override
        public FeedPage read(Line.Response reply, URI server, long sentNanos) throws IOException {
            String cursor = reply.header(FeedLines.CURSOR_HEADER);
            try {
                if (reply.status() == FeedLines.GAP_STATUS) {
                    return FeedLines.readProblem(reply.body(), reply.length());
                }
                if (cursor == null || (reply.length() > 0 && reply.body()[reply.length() - 1] != '\n')) {
                    throw new IOException("a page of the feed lacks its cursor or its end");
                }
                boolean more = !"false".equals(reply.header(FeedLines.MORE_HEADER));
                return FeedLines.read(reply.body(), reply.length(), cursor, more);
            } catch (Refusal malformed) {
                throw new IOException("a page of the feed is malformed: " + malformed.getMessage(), malformed);
            }
        }
    }
}
