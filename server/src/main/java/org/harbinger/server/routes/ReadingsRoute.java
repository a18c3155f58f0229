package org.harbinger.server.routes;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.index.directory.Registry.RefusedRow;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.Fields;
import org.harbinger.wire.PushLines;
import org.jspecify.annotations.Nullable;

/** Readings that sensors send by themselves. */
public final class ReadingsRoute {
    private record Line(PushedReading reading, @Nullable Refusal flaw) {}

    private ReadingsRoute() {}

    /** {@code keyOf} gives a request's key, unless it is the operator's. */
    public static Route of(IndexNode node, Function<HttpHeaders, Optional<ApiKey>> keyOf) {
        return Route.of("POST " + PushLines.PATH, Route.Access.PUSHER, request -> {
                    Optional<ApiKey> key = keyOf.apply(request.headers());
                    String gateway = key.map(ApiKey::pushGateway).orElse("");
                    // Each try of each batch judges the key again.
                    return new RequestArrival(
                                    node.clock(), 0, _ -> request.requireStillAllowed(), RequestArrival.Terms.NONE)
                            .byKey(key.map(ApiKey::secretHash).orElse(null))
                            .during(() -> push(node, request, gateway))
                            .with(HttpHeaderNames.DATE, agreedDate(node))
                            .with(
                                    PushLines.TIME_HEADER,
                                    Long.toString(node.clock().wallMillis() / 1000));
                })
                .withBodyUpTo(JsonLines.MAX_BYTES);
    }

    /** The time that judges readings, which this machine's clock may be far from. */
    private static String agreedDate(IndexNode node) {
        return DateFormatter.format(Date.from(Instant.ofEpochMilli(node.clock().wallMillis())));
    }

    /** A batch cannot be taken out of the shards' queues. So it is awaited, and stays charged to its caller, even if the client leaves. */
    private static Reply push(IndexNode node, Request request, String gateway) {
        return JsonLines.parse(request.body(), ReadingsRoute::read, ReadingsRoute::readFlawed)
                .writeTo(request, batch -> {
                    List<PushedReading> readings =
                            batch.stream().map(Line::reading).toList();
                    return CompletableFuture.completedFuture(withFlaws(
                            node.registry()
                                    .push(readings, gateway, request.headers().get(PushLines.SOURCE_HEADER, ""))
                                    .join(),
                            batch));
                });
    }

    private static Line read(Fields fields) {
        try {
            return new Line(PushLines.read(fields), null);
        } catch (Refusal flaw) {
            return readFlawed(fields, flaw);
        }
    }

    /** A flawed line that has an id and a time still shows that its sensor has said something newer. */
    private static Line readFlawed(Fields fields, Refusal flaw) {
        try {
            return new Line(PushLines.readAsUnknown(fields), flaw);
        } catch (Refusal _) {
            throw flaw;
        }
    }

    /** The registry has refused each flawed line for a reason of its own, or counted it as unchanged. */
    private static BulkResult withFlaws(BulkResult result, List<Line> batch) {
        Map<Integer, RefusedRow> refused = new TreeMap<>();
        result.refused().forEach(row -> refused.put(row.index(), row));
        for (int i = 0; i < batch.size(); i++) {
            Refusal flaw = batch.get(i).flaw;
            if (flaw != null) {
                refused.put(i, new RefusedRow(i, flaw));
            }
        }
        int unchanged = batch.size() - result.created() - refused.size();
        return new BulkResult(result.created(), 0, unchanged, List.copyOf(refused.values()));
    }
}
