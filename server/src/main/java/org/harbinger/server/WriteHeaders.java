package org.harbinger.server;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Precondition;
import org.harbinger.index.calls.RequestArrival.Terms;
import org.harbinger.index.calls.Ticket;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.metadata.EntityTags;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Settings;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.SensorState;
import org.harbinger.wire.Written;
import org.jspecify.annotations.Nullable;

/** The headers that order a write or make it conditional, and the {@code ETag} that a condition refers to. */
final class WriteHeaders {
    private static final String IF_MATCH = "If-Match";
    private static final String IF_NONE_MATCH = "If-None-Match";

    /** One member of a list. A proxy that compresses a reply marks its tag as weak, so that mark is ignored. */
    private static final Pattern ENTITY_TAG =
            Pattern.compile("\\G[ \\t,]*+(?:W/)?\"([^\"]*+)\"[ \\t]*+(?:,[ \\t,]*+|$)");

    /** The paths whose writes can be conditional, each with the way from its placeholder to the thing that it names. */
    private static final Map<String, UnaryOperator<String>> THINGS = Map.of(
            "/v1/sensors/{id}", Registry::thing,
            "/v1/gateways/{id}", MetadataWriter::gateway,
            "/v1/kinds/{kind}", MetadataWriter::kind,
            "/v1/keys/{name}", MetadataWriter::key,
            "/v1/settings", _ -> MetadataWriter.SETTINGS);

    private WriteHeaders() {}

    /** Call it before the handler takes the request's body. */
    static Terms termsOf(Route route, Request request) {
        Precondition precondition = preconditionOf(route, request);
        List<String> tickets = request.headers().getAll(Ticket.HEADER);
        Refusal.require(tickets.size() <= 1, Ticket.HEADER, "must be given once");
        return tickets.isEmpty()
                ? new Terms(null, request.receipt().connection(), precondition)
                : new Terms(tickets.getFirst().strip(), checksum(route, request, precondition), precondition);
    }

    /** The route, with an {@code ETag} on those of its replies that show a thing which has one. */
    static Route tagging(Route route) {
        if (!THINGS.containsKey(route.path()) || !(route.handler() instanceof Route.Blocking handler)) {
            return route;
        }
        Route.Blocking tagging = request -> {
            Object result = handler.handle(request);
            String tag = tagOf(result);
            return tag == null
                    ? result
                    : Reply.json(HttpResponseStatus.OK, result).with(HttpHeaderNames.ETAG, '"' + tag + '"');
        };
        return new Route(
                route.method(), route.path(), route.access(), route.parameters(), route.maxBodyBytes(), tagging);
    }

    private static @Nullable String tagOf(Object result) {
        return switch (result) {
            case SensorState sensor -> Long.toString(sensor.version());
            case Written written -> Long.toString(written.version());
            case Gateway _, Kind _, Settings _ -> EntityTags.of((Record) result);
            default -> null;
        };
    }

    private static Precondition preconditionOf(Route route, Request request) {
        List<String> ifMatch = tags(request, IF_MATCH);
        List<String> ifNoneMatch = tags(request, IF_NONE_MATCH);
        if (ifMatch.isEmpty() && ifNoneMatch.isEmpty()) {
            return Precondition.NONE;
        }
        UnaryOperator<String> thing = THINGS.get(route.path());
        if (thing == null) {
            throw Refusal.invalid(
                    ifMatch.isEmpty() ? IF_NONE_MATCH : IF_MATCH,
                    "applies only to a write to one sensor, gateway, kind or key, or to the settings");
        }
        return new Precondition(thing.apply(request.pathValue()), ifMatch, ifNoneMatch);
    }

    private static List<String> tags(Request request, String header) {
        if (!request.headers().contains(header)) {
            return List.of();
        }
        String value = String.join(",", request.headers().getAll(header)).strip();
        if (value.equals("*")) {
            return List.of(Precondition.ANY);
        }
        List<String> tags = new ArrayList<>();
        int end = 0;
        for (Matcher tag = ENTITY_TAG.matcher(value); tag.find(); end = tag.end()) {
            tags.add(tag.group(1));
        }
        Refusal.require(
                end > 0 && end == value.length(), header, "must be *, or ETags with their quotes, such as \"7\"");
        return tags;
    }

    /** Of all that says what the request does. */
    private static int checksum(Route route, Request request, Precondition precondition) {
        List<Object> head = new ArrayList<>(List.of(
                route.method(), route.path(), request.pathValue(), precondition.ifMatch(), precondition.ifNoneMatch()));
        route.parameters().stream()
                .filter(request.parameters()::has)
                .forEach(name -> head.add(name + "=" + request.parameters().optional(name)));
        CRC32C checksum = new CRC32C();
        checksum.update(head.toString().getBytes(StandardCharsets.UTF_8));
        request.addBodyTo(checksum);
        return (int) checksum.getValue();
    }
}
