package org.harbinger.server.ogc;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.runtime.Loop;
import org.harbinger.server.routes.SearchRoute;
import org.jspecify.annotations.Nullable;

/** Finds features by an ordinary search, whose range takes in every value. Such a search is no demand, and reads no sensor. */
record FeatureSearch(SearchRoute.Index index) {
    /** A search that names its time verifies nothing, and keeps that time from page to page. */
    static final LaterTime NOW = LaterTime.in(Duration.ZERO);

    static final int MAX_LIMIT = 2_000;

    /** Enough for one page to pass over about a million sensors. */
    private static final int MOST_SEARCHES = 500;

    /** A search that may not wait leaves out a reading whose successor is being saved. That usually takes a few milliseconds. */
    private static final int SAVING_WAIT_MILLIS = 2_000;

    private static final Projection EVERY_FIELD = Projection.USUAL.withFields(Field.values());

    // A page is held as rows, as features and as JSON. The search's own charge ends with its answer.
    private static final long TIMES_ITS_ROWS = 4;
    static final long FEATURE_BYTES = 1_000;

    /** {@code matched} counts the sensors of all pages, wanted or not. */
    record Page(
            List<Feature> features, long matched, @Nullable String nextCursor) {}

    /** It rejects no sensor, so that every row has all its members. */
    static Query everyValue(String kind, Area area) {
        return Query.of(kind, area, Range.UNBOUNDED, Mode.RELIABLE)
                .withWaitMillis(0)
                .withThresholds(0.9, 0)
                .withProjection(EVERY_FIELD)
                .withLater(NOW);
    }

    /** Blocks. The standard cannot say that a page lacks features, so an incomplete answer is refused. {@code hold} charges bytes to the app. */
    Page find(Query query, String app, Loop loop, LongConsumer hold) {
        return findSome(query, _ -> true, app, loop, hold);
    }

    /** The same, for only some features, which may be chosen by their readings. */
    Page find(Query query, Predicate<Feature> wanted, String app, Loop loop, LongConsumer hold) {
        return findSome(query.withWaitMillis(SAVING_WAIT_MILLIS), wanted, app, loop, hold);
    }

    /** It searches on until it has a feature, since GDAL takes an empty page for the last. */
    private Page findSome(Query query, Predicate<Feature> wanted, String app, Loop loop, LongConsumer hold) {
        AtomicLong held = new AtomicLong();
        LongConsumer holdLargest = bytes -> hold.accept(Math.max(0, bytes - held.getAndAccumulate(bytes, Math::max)));
        Query asked = query;
        for (int searches = 0; searches < MOST_SEARCHES; searches++) {
            Page page = findOne(asked, app, loop, holdLargest);
            List<Feature> found = page.features.stream().filter(wanted).toList();
            if (found.size() > query.limit()) {
                asked = asked.withLimit(Math.max(query.limit(), asked.limit() / 2));
            } else if (found.isEmpty() && page.nextCursor != null) {
                asked = asked.withLimit(Math.min(MAX_LIMIT, 2 * asked.limit())).withCursor(page.nextCursor);
            } else {
                return new Page(found, page.matched, page.nextCursor);
            }
        }
        throw Refusal.invalid(TimeFilter.PARAMETER, "selects too few sensors of so large a layer; add a bbox");
    }

    private Page findOne(Query query, String app, Loop loop, LongConsumer hold) {
        Answer answer = CompletableFuture.supplyAsync(
                        () -> index.search(query, app, loop).thenApply(found -> {
                            hold.accept(TIMES_ITS_ROWS * found.rows().heapBytes()
                                    + FEATURE_BYTES * found.rows().size());
                            return found;
                        }),
                        loop)
                .thenCompose(Function.identity())
                .join();
        if (!answer.complete() || (query.waitMillis() > 0 && withholdsReadings(answer.rows()))) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "part of the cluster did not answer, so sensors could be missing; start again from the first page");
        }
        List<Feature> features = IntStream.range(0, answer.rows().size())
                .mapToObj(row -> Feature.of(answer, row))
                .toList();
        return new Page(features, answer.counts().inScope(), answer.nextCursor());
    }

    /** A filter would take such a sensor for one that has never been read. */
    private static boolean withholdsReadings(Rows rows) {
        return IntStream.range(0, rows.size())
                .anyMatch(row -> rows.label(row) == Label.UNCHECKED
                        && !rows.hasReading(row)
                        && rows.reason(row) == Reason.SHARD_UNAVAILABLE);
    }
}
