package org.harbinger.peers;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.server.http.SharedBody;
import org.harbinger.wire.AnswerEncoder;
import org.harbinger.wire.Bytes;
import org.harbinger.wire.Format;
import org.harbinger.wire.SearchUrl;

/**
 * The least that any index behind our HTTP server could cost, and a server that is fast enough to test the load. It
 * parses each search, and sends the stored answer of a like one at another place. So its answers have real sizes, and
 * are wrong.
 */
final class Floor {
    /** For each line of a mix. That is enough for answers of all sizes, which together fill more than a CPU's caches. */
    private static final int PLACES = 64;

    /** What a search has in common with those that get its answer. */
    private record Sort(Query anywhere, double radiusMeters, int place) {
        static Sort of(Query query) {
            return query.area() instanceof Area.Circle circle
                    ? new Sort(
                            query.withArea(Area.EVERYWHERE),
                            circle.radiusMeters(),
                            Math.floorMod(Math.round(circle.lat() * 1e6), PLACES))
                    : new Sort(query, 0, 0);
        }
    }

    private final Map<String, Finder> finders;
    private final Map<Sort, SharedBody> answers = new ConcurrentHashMap<>();

    Floor(Map<String, Finder> finders) {
        this.finders = finders;
    }

    Route route() {
        return Route.onLoop("GET " + SearchUrl.PATH, Route.Access.APP, this::search)
                .taking(SearchUrl.PARAMETERS.toArray(String[]::new));
    }

    private CompletableFuture<Reply> search(Request request) {
        Query query = SearchUrl.parse(request.parameters());
        SharedBody answer = answers.computeIfAbsent(Sort.of(query), _ -> answer(query));
        return CompletableFuture.completedFuture(answer.lasting(request, Format.JSON.mediaType()));
    }

    private SharedBody answer(Query query) {
        try {
            Finder finder = Objects.requireNonNull(finders.get(query.kind()));
            AnswerEncoder encoder = new AnswerEncoder(Format.JSON, query, finder.search(query), 0);
            Bytes json = new Bytes();
            encoder.nextPiece(json, 1 << 30);
            encoder.appendTail(json, () -> 0, () -> 0);
            return new SharedBody(Arrays.copyOf(json.array(), json.size()));
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
}
