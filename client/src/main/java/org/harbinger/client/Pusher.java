package org.harbinger.client;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.Coverage;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.client.transport.Line;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Json;
import org.harbinger.wire.PushLines;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Hands a cluster the readings that sensors have sent by themselves. It is thread-safe.
 *
 * <p>When a future completes, a majority has saved each reading that its report does not refuse. The report counts a reading as
 * {@code created} if it was its sensor's newest, and as {@code unchanged} if it was a repeat or came late. Readings may be sent in any
 * order and any number of times, so a call moves on from a slow server as a search does. If it fails, with a {@link Refusal}, some may
 * have been saved: send them all again.
 *
 * <p>Each pusher is a source of its own: its {@link #cover} vouches only for the readings that went through this very object.
 */
public final class Pusher {
    /** A server keeps trying for this long. */
    private static final long WAIT_NANOS = 30_000_000_000L;

    private final Supplier<ClientLane> lanes;
    private final Map<String, String> headers;

    Pusher(Supplier<ClientLane> lanes, Map<String, String> headers) {
        this.lanes = lanes;
        this.headers = new HashMap<>(headers);
        this.headers.put(PushLines.SOURCE_HEADER, UUID.randomUUID().toString());
    }

    /** Line n of the report is the n-th reading. A thousand in a call cost the cluster far less than a thousand calls. */
    public CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        return SplitBatches.sendReadings(PushLines.write(readings), this::send);
    }

    /** The same, for readings that are JSON Lines already. */
    public CompletableFuture<BulkReport> pushLines(byte[] jsonLines) {
        return SplitBatches.sendReadings(jsonLines.clone(), this::send); // The caller may use its buffer again.
    }

    /**
     * Says that this source has missed nothing, which makes the silence of its sensors with heartbeats evidence. Call it every few
     * seconds, and only for times up to which every {@link #push} has completed.
     *
     * @param gateway empty for the one that the key pushes for
     * @return false if the coverage ends too long ago to count
     */
    public CompletableFuture<Boolean> cover(String gateway, Coverage coverage) {
        ObjectNode body = Json.MAPPER
                .createObjectNode()
                .put("since", Instant.ofEpochMilli(coverage.sinceMillis()).toString())
                .put("through", Instant.ofEpochMilli(coverage.throughMillis()).toString())
                .put("loss", coverage.loss())
                .put("lag_s", (coverage.lagMillis() + 999) / 1000);
        return post(
                PushLines.COVERAGE_PATH,
                Json.MAPPER.writeValueAsBytes(gateway.isEmpty() ? body : body.put("gateway", gateway)),
                (reply, server, sentNanos) -> Json.MAPPER
                        .readTree(reply.body(), 0, reply.length())
                        .path("current")
                        .asBoolean());
    }

    /** Some of a gateway's sensors. A page may be empty although others follow. */
    public record SensorIds(List<String> ids, @Nullable String nextCursor) {}

    /**
     * Lists the sensors that this source speaks for.
     *
     * @param gateway empty for the one that the key pushes for
     * @param cursor null for the first page
     */
    public CompletableFuture<SensorIds> sensorIds(String gateway, @Nullable String cursor) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        if (cursor != null) {
            body.put("cursor", cursor);
        }
        return post(
                PushLines.SENSORS_PATH,
                Json.MAPPER.writeValueAsBytes(gateway.isEmpty() ? body : body.put("gateway", gateway)),
                (reply, server, sentNanos) -> Json.MAPPER.readValue(reply.body(), 0, reply.length(), SensorIds.class));
    }

    /** The servers' Unix time, cut to whole seconds, for a sender that dates readings by its own clock. Servers up to 0.3.0 give none. */
    public CompletableFuture<OptionalLong> serverMillis() {
        return post(PushLines.PATH, new byte[0], (reply, server, sentNanos) -> {
            String seconds = reply.header(PushLines.TIME_HEADER);
            return seconds == null ? OptionalLong.empty() : OptionalLong.of(1000 * Long.parseLong(seconds));
        });
    }

    private CompletableFuture<BulkReport> send(byte[] jsonLines) {
        return post(
                PushLines.PATH,
                jsonLines,
                (reply, server, sentNanos) -> Json.MAPPER.readValue(reply.body(), 0, reply.length(), BulkReport.class));
    }

    private <T> CompletableFuture<T> post(String path, byte[] jsonLines, ApiRequest.Reader<T> reader) {
        ApiRequest<T> request = new ApiRequest<>(
                ApiRequest.Kind.READ,
                waitMillis -> new Line.Message("POST", path, headers, jsonLines),
                WAIT_NANOS,
                reader,
                reply -> true,
                null);
        ClientLane lane = lanes.get();
        return lane.submit(() -> lane.call(request));
    }
}
