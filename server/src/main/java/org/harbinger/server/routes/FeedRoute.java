package org.harbinger.server.routes;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import org.harbinger.api.FeedGap;
import org.harbinger.api.FeedPage;
import org.harbinger.api.FeedReading;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.feed.Feed;
import org.harbinger.server.http.Content;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.FeedLines;
import org.harbinger.wire.Parameters;
import org.harbinger.wire.Problem;

/** The feed of readings. A gap is an error status, so that a reader who knows nothing of gaps cannot pass one. */
public final class FeedRoute {
    /** Each open request asks every shard for news twice a second. */
    private static final int MOST_OPEN_FOR_A_CALLER = 8;

    private static final int MOST_OPEN = 32;

    /** A reading as the shards send it, some to spare, its object, and its line twice. */
    private static final long READING_BYTES = 600;

    /** Encoding so many takes about a millisecond. */
    private static final int READINGS_IN_A_TURN = 2_000;

    private final IndexNode node;
    private final LongConsumer given;
    private final Runnable gapStated;
    private final Map<String, Integer> openByCaller = new HashMap<>();
    private int open;
    private volatile boolean stopping;

    /** {@code given} hears how many readings each page has. */
    public FeedRoute(IndexNode node, LongConsumer given, Runnable gapStated) {
        this.node = node;
        this.given = given;
        this.gapStated = gapStated;
    }

    public Route route() {
        return Route.of("GET " + FeedLines.PATH, Route.Access.FEED, this::read)
                .taking("kind", "after", "wait_s", "limit");
    }

    /** Ends the waits, so that their readers go on at another server. */
    public void stop() {
        stopping = true;
    }

    private Reply read(Request request) {
        Parameters parameters = request.parameters();
        Feed.Ask ask = new Feed.Ask(
                parameters.optional("kind"),
                parameters.optional("after"),
                parameters.integer("limit", FeedPage.MOST_READINGS),
                (long) Math.floor(1_000 * parameters.number("wait_s", 0)));
        enter(request.caller());
        try {
            FeedPage page = node.feed().read(ask, askerOf(request, ask.limit())).join();
            request.requireStillAllowed();
            FeedGap gap = page.gap();
            return gap == null ? replyWith(page, request) : replyWith(gap, page.cursor());
        } finally {
            leave(request.caller());
        }
    }

    /** A request that only waits has no lines, and so is charged for them only once there are some. */
    private Feed.Asker askerOf(Request request, int limit) {
        AtomicBoolean held = new AtomicBoolean();
        return new Feed.Asker() {
            @Override
            public boolean keepsWaiting() {
                return !stopping && !request.isAbandoned();
            }

            @Override
            public void makeRoom() {
                if (!held.getAndSet(true)) {
                    request.hold(READING_BYTES * limit);
                }
            }
        };
    }

    private Reply replyWith(FeedPage page, Request request) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (List<FeedReading> some : page.readings().stream()
                .gather(Gatherers.windowFixed(READINGS_IN_A_TURN))
                .toList()) {
            request.inTurn(() -> lines.writeBytes(FeedLines.write(some)));
        }
        given.accept(page.readings().size());
        return Reply.of(FeedLines.MEDIA_TYPE, lines.toByteArray())
                .with(FeedLines.CURSOR_HEADER, page.cursor())
                .with(FeedLines.MORE_HEADER, Boolean.toString(page.more()));
    }

    /** It has no cursor header, which a script might save without a look at the status. */
    private Reply replyWith(FeedGap gap, String cursor) {
        gapStated.run();
        return Reply.of(HttpResponseStatus.GONE, Problem.MEDIA_TYPE, Content.of(FeedLines.writeProblem(gap, cursor)));
    }

    private synchronized void enter(String caller) {
        if (openByCaller.getOrDefault(caller, 0) == MOST_OPEN_FOR_A_CALLER) {
            throw new Refusal(
                    Refusal.Code.OVER_QUOTA,
                    "X-Api-Key",
                    "a key may have " + MOST_OPEN_FOR_A_CALLER + " requests for the feed open on each server");
        }
        // The last places are for callers that have none, so that a few cannot shut the rest out.
        if (open >= (openByCaller.containsKey(caller) ? MOST_OPEN / 2 : MOST_OPEN)) {
            throw Refusal.overloaded();
        }
        open++;
        openByCaller.merge(caller, 1, Integer::sum);
    }

    private synchronized void leave(String caller) {
        open--;
        openByCaller.computeIfPresent(caller, (_, count) -> count == 1 ? null : count - 1);
    }
}
