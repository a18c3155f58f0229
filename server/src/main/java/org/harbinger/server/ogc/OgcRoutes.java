package org.harbinger.server.ogc;

import static org.harbinger.server.http.Route.Access.APP;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Names;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.server.access.Origins;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.server.ogc.FeatureSearch.Page;
import org.harbinger.wire.Json;
import org.harbinger.wire.Parameters;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The resources under {@code /ogc}. A kind is a collection, and its sensors are the features. */
public final class OgcRoutes {
    private static final int USUAL_LIMIT = 1_000;
    private static final int MAX_LIMIT = FeatureSearch.MAX_LIMIT;

    /** Many clients add it to every request, though the standard leaves it to each server. */
    private static final String FORMAT = "f";

    private static final List<String> FILTERS = List.of("bbox", TimeFilter.PARAMETER, "limit");
    private static final String STANDARD = "http://www.opengis.net/spec/ogcapi-features-1/1.0/conf/";

    private record Landing(String title, List<Link> links) {}

    private record Conformance(@JsonProperty("conformsTo") List<String> classes) {}

    private record Catalog(List<Layer> collections, List<Link> links) {}

    private record Layer(String id, String title, String description, List<Link> links) {}

    private record Items(
            String type,

            @JsonProperty("numberMatched") @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long matched,

            @JsonProperty("numberReturned") int returned,
            List<Link> links,
            List<Feature> features) {}

    private final IndexNode node;
    private final FeatureSearch search;
    private final JsonNode definition = Json.MAPPER.readTree(OgcRoutes.class.getResourceAsStream("api.json"));
    private final JsonNode schema = Json.MAPPER.readTree(OgcRoutes.class.getResourceAsStream("schema.json"));

    public OgcRoutes(IndexNode node) {
        this.node = node;
        this.search = new FeatureSearch(node::search);
    }

    public List<Route> routes() {
        return List.of(
                get("/ogc", this::landing),
                get("/ogc/", this::landing),
                get("/ogc/api", _ -> reply(Link.OPENAPI, definition)),
                get("/ogc/schema", _ -> reply(Link.SCHEMA, schema)),
                get("/ogc/conformance", _ -> new Conformance(List.of(STANDARD + "core", STANDARD + "geojson"))),
                get("/ogc/collections", this::catalog),
                get("/ogc/collections/{kind}", request -> layer(kind(request.pathValue()), request)),
                get("/ogc/collections/{kind}/items", this::items)
                        .taking("bbox", TimeFilter.PARAMETER, "limit", "cursor", FORMAT, "in_s", "at"),
                get("/ogc/collections/{kind}/items/{id}", this::item));
    }

    private static Route get(String path, Route.Blocking handler) {
        return Route.of("GET " + path, APP, request -> {
                    String format = request.parameters().optional(FORMAT);
                    Refusal.require(
                            format == null || format.matches("(?i)(geo)?json"), FORMAT, "must be json or geojson");
                    return handler.handle(request);
                })
                .taking(FORMAT, "in_s", "at"); // GDAL repeats the parameters of a source's address in every request.
    }

    private Landing landing(Request request) {
        String root = root(request);
        return new Landing(
                "Harbinger",
                List.of(
                        new Link("self", Link.JSON, root),
                        new Link("service-desc", Link.OPENAPI, root + "/api"),
                        new Link("conformance", Link.JSON, root + "/conformance"),
                        new Link("data", Link.JSON, root + "/collections")));
    }

    private Catalog catalog(Request request) {
        return new Catalog(
                node.topology().kinds().stream()
                        .map(kind -> layer(kind, request))
                        .toList(),
                List.of(new Link("self", Link.JSON, root(request) + "/collections")));
    }

    private Layer layer(Kind kind, Request request) {
        String url = urlOf(kind, request);
        return new Layer(
                kind.name(),
                kind.name(),
                "Sensors with their expected values, in " + kind.unit(),
                List.of(
                        new Link("self", Link.JSON, url),
                        new Link("items", Link.GEOJSON, url + "/items"),
                        new Link(Link.DESCRIBED_BY, Link.SCHEMA, root(request) + "/schema")));
    }

    private Reply items(Request request) {
        Kind kind = kind(request.pathValue());
        boolean selects = request.parameters().has(TimeFilter.PARAMETER);
        String cursor = request.parameters().optional("cursor");
        Page page = page(kind, cursor, request);
        List<Link> links = new ArrayList<>();
        links.add(new Link("self", Link.GEOJSON, pageUrl(kind, cursor, request)));
        if (page.nextCursor() != null) {
            links.add(new Link("next", Link.GEOJSON, pageUrl(kind, page.nextCursor(), request)));
        }
        return request.replyWithin(
                FeatureSearch.FEATURE_BYTES * page.features().size(),
                Link.GEOJSON,
                new Items(
                        "FeatureCollection",
                        selects ? null : page.matched(),
                        page.features().size(),
                        links,
                        page.features()));
    }

    private Page page(Kind kind, @Nullable String cursor, Request request) {
        Parameters given = request.parameters();
        Query query = FeatureSearch.everyValue(
                        kind.name(), given.has("bbox") ? box(given.text("bbox")) : Area.EVERYWHERE)
                .withLimit(Math.min(given.integer("limit", USUAL_LIMIT), MAX_LIMIT));
        // The cursor keeps the first page's time, so a listing goes on even if that time passes meanwhile.
        query = cursor == null ? query.withLater(forecastTime(request)) : query.withCursor(cursor);
        if (given.has(TimeFilter.PARAMETER)) {
            TimeFilter time = TimeFilter.parse(given.text(TimeFilter.PARAMETER));
            return search.find(query, time::holdsLastReadingOf, request.caller(), request.loop(), request::hold);
        }
        return search.find(query, request.caller(), request.loop(), request::hold);
    }

    private static LaterTime forecastTime(Request request) {
        return Objects.requireNonNullElse(SearchUrl.later(request.parameters()), FeatureSearch.NOW);
    }

    /** The standard also allows a box with heights, which sensors do not have. */
    private static Area box(String text) {
        String[] edges = text.split(",", -1);
        return SearchUrl.box(edges.length == 6 ? new String[] {edges[0], edges[1], edges[3], edges[4]} : edges);
    }

    private Reply item(Request request) {
        String[] kindAndId = request.pathValue().split("/", 2);
        Kind kind = kind(kindAndId[0]);
        String id = kindAndId[1];
        Names.requireId("id", id);
        Sensor sensor = node.registry().get(id).join().sensor();
        if (!sensor.kind().equals(kind.name())) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "that sensor is of another kind");
        }
        String layer = urlOf(kind, request);
        Link self = new Link("self", Link.GEOJSON, layer + "/items/" + Url.encode(id));
        return reply(Link.GEOJSON, featureOf(sensor, request).with(self, new Link("collection", Link.JSON, layer)));
    }

    private Feature featureOf(Sensor sensor, Request request) {
        Query atItsPlace = FeatureSearch.everyValue(sensor.kind(), new Area.Circle(sensor.lat(), sensor.lon(), 1))
                .withLater(forecastTime(request))
                .withLimit(MAX_LIMIT);
        String cursor = null;
        do {
            Page page = search.find(atItsPlace.withCursor(cursor), request.caller(), request.loop(), request::hold);
            for (Feature feature : page.features()) {
                if (feature.id().equals(sensor.id())) {
                    return feature;
                }
            }
            cursor = page.nextCursor();
        } while (cursor != null);
        throw new Refusal(Refusal.Code.UNAVAILABLE, "the sensor has just been moved or removed; ask again");
    }

    private Kind kind(String name) {
        Kind known = node.topology().kind(name);
        // This server's metadata may not have a kind that was just added.
        Kind kind =
                known != null ? known : node.admin().currentTopology().join().kind(name);
        if (kind == null) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "there is no such kind; /ogc/collections lists them");
        }
        return kind;
    }

    private String pageUrl(Kind kind, @Nullable String cursor, Request request) {
        Parameters given = request.parameters();
        List<String> pairs = new ArrayList<>();
        FILTERS.stream().filter(given::has).forEach(name -> pairs.add(name + "=" + Url.encode(given.text(name))));
        if (cursor != null) {
            pairs.add("cursor=" + Url.encode(cursor));
        } else {
            Stream.of("in_s", "at")
                    .filter(given::has)
                    .forEach(name -> pairs.add(name + "=" + Url.encode(given.text(name))));
        }
        return urlOf(kind, request) + "/items" + (pairs.isEmpty() ? "" : "?" + String.join("&", pairs));
    }

    private String urlOf(Kind kind, Request request) {
        return root(request) + "/collections/" + Url.encode(kind.name());
    }

    private String root(Request request) {
        return Origins.addressed(request.headers(), node.topology().servers()) + request.linkPrefix() + "/ogc";
    }

    private static Reply reply(String mediaType, Object body) {
        return Reply.of(mediaType, Json.MAPPER.writeValueAsBytes(body));
    }
}
