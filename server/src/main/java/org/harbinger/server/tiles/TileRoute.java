package org.harbinger.server.tiles;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Answer;
import org.harbinger.api.Field;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.Tile;
import org.harbinger.api.TileGrid;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.server.routes.SearchRoute;
import org.harbinger.wire.SearchUrl;

/** A tile is a count of its box, cell by cell. If that finds only a few sensors, it is an ordinary listing of them. */
public record TileRoute(SearchRoute.Index index) {
    private static final String MEDIA_TYPE = "application/vnd.mapbox-vector-tile";
    private static final Pattern PLACE = Pattern.compile("(\\d{1,8})/(\\d{1,8})/(\\d{1,8})\\.mvt");

    /** The grid, the rows, and the longest tile as a layer, whole and in gzip. */
    private static final long HELD_BYTES = 700_000;

    /** So many rows fit in that, if no point is written. */
    private static final int LONG_PAGE_ROWS = 2_000;

    public Route route() {
        return Route.of("GET /v1/tiles/{z}/{x}/{y}.mvt", Route.Access.APP, this::tile)
                .taking("kind gte gt lte lt in_s at confidence reject_below max_age_s where where.KEY".split(" "));
    }

    private Reply tile(Request request) {
        Tile tile = tileAt(request.pathValue());
        Query asked = SearchUrl.parseIn(request.parameters(), tile.box());
        Refusal.require(asked.confidence() < 1, "confidence", "must be under 1, since a tile verifies nothing");
        // A search that names its time verifies nothing.
        Query listing = asked.withoutDemand()
                .withLater(Objects.requireNonNullElse(asked.later(), LaterTime.in(Duration.ZERO)))
                .withLimit(TileEncoder.MOST_SENSORS)
                .withProjection(Projection.USUAL.only(Field.LABEL, Field.PROBABILITY, Field.LAT, Field.LON));
        request.hold(HELD_BYTES);
        return Reply.of(MEDIA_TYPE, encode(tile, listing, query -> search(query, request)))
                .with(HttpHeaderNames.CACHE_CONTROL, "max-age=2")
                .with(HttpHeaderNames.VARY, "accept-encoding, authorization, x-api-key");
    }

    private static Tile tileAt(String path) {
        Matcher numbers = PLACE.matcher(path);
        if (!numbers.matches()) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "a tile's path is like /v1/tiles/12/2046/1362.mvt");
        }
        return new Tile(
                Integer.parseInt(numbers.group(1)),
                Integer.parseInt(numbers.group(2)),
                Integer.parseInt(numbers.group(3)));
    }

    static byte[] encode(Tile tile, Query listing, Function<Query, Answer> search) {
        Answer count = search.apply(
                listing.withMode(Mode.COUNT).withProjection(listing.projection().withGrid()));
        int inScope = count.counts().inScope();
        if (inScope == 0 || inScope > TileEncoder.MOST_SENSORS) {
            return TileEncoder.encode(
                    tile, listing, Objects.requireNonNull(count.extras().grid()), new Rows(0));
        }
        Answer page = search.apply(listing);
        TileGrid grid = new TileGrid(tile).addAll(page.rows());
        if (page.nextCursor() == null) {
            return TileEncoder.encode(tile, listing, grid, page.rows());
        }
        // The count is older than the listing, and its cells would add up to a number that calls for points.
        while (page.nextCursor() != null) {
            page = search.apply(listing.withLimit(LONG_PAGE_ROWS).withCursor(page.nextCursor()));
            grid.addAll(page.rows());
        }
        return TileEncoder.encode(tile, listing, grid, new Rows(0));
    }

    private Answer search(Query query, Request request) {
        Answer answer = CompletableFuture.supplyAsync(() -> index.searchFor(request, query), request.loop())
                .thenCompose(Function.identity())
                .join();
        if (!answer.complete()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, TileGrid.INCOMPLETE);
        }
        return answer;
    }
}
