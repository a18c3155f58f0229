package org.harbinger.lab.trial;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.WatchEvent;
import org.harbinger.client.HarbingerClient;
import org.harbinger.lab.report.Latency;
import org.harbinger.runtime.Cancellable;

/**
 * Times how soon readings reach a few watches of the Java client. A probe's reading is dated from before its trip over the radio,
 * so it also registers a marker sensor in each watch, and pushes readings of those.
 */
final class WatchDelays implements AutoCloseable {
    private static final String MARKER = "watch-marker-";

    /** A marker at a busy place is in thousands of watches, so more pushes would add to the cost that is being measured. */
    private static final long PUSH_NANOS = 197_000_000;

    private final HttpCluster http;
    private final HarbingerClient client;
    private final List<Query> queries;
    private final Recorder pushes = new Recorder(3);
    private final Recorder probes = new Recorder(3);
    private final LongAdder blind = new LongAdder();
    private final Cancellable pushing;
    private int pushed;

    WatchDelays(HttpCluster http, List<String> urls, List<Query> queries) {
        this.http = http;
        this.queries = queries;
        this.client = HarbingerClient.to(urls).build();
        http.await(http.putSensors(
                IntStream.range(0, queries.size()).mapToObj(this::marker).toList()));
        for (Query query : queries) {
            Map<String, Long> seqs = new HashMap<>();
            client.newSession().watch(query, event -> take(event, seqs));
        }
        this.pushing = http.loop().repeat(PUSH_NANOS, this::pushNext);
    }

    private Sensor marker(int number) {
        Query query = queries.get(number);
        Area.Point centre = Objects.requireNonNull(query.area().anchor());
        return new Sensor(
                MARKER + number,
                query.kind(),
                "",
                centre.lat(),
                centre.lon(),
                "",
                0,
                0,
                false,
                false,
                false,
                Map.of(),
                "");
    }

    /** The value is inside the range, since a rejected row shows no reading. */
    private void pushNext() {
        int number = pushed++ % queries.size();
        Range range = queries.get(number).range();
        double value = Double.isFinite(range.min()) ? range.min() : range.max();
        var _ = http.push(List.of(PushedReading.of(MARKER + number, value, System.currentTimeMillis())));
    }

    /** Only a number that rises is surely news. A row that had been rejected may bring an old reading. */
    private void take(WatchEvent event, Map<String, Long> seqs) {
        Rows rows = switch (event) {
            case WatchEvent.Snapshot snapshot -> snapshot.answer().rows();
            case WatchEvent.Change change -> change.rows();
            case WatchEvent.Status _, WatchEvent.End _ -> new Rows(0);
        };
        blind.add(event instanceof WatchEvent.Status status && !status.complete() ? 1 : 0);
        for (int row = 0; row < rows.size(); row++) {
            String id = rows.id(row);
            Long before = rows.label(row) == Label.REJECTED ? seqs.remove(id) : seqs.put(id, rows.seq(row));
            if (before != null && before < rows.seq(row)) {
                long millis = Math.max(0, System.currentTimeMillis() - rows.takenAtMillis(row));
                (id.startsWith(MARKER) ? pushes : probes).recordValue(1000 * millis);
            }
        }
    }

    /** The delays since the last call: from sending a push, and from deciding on a probe. */
    Map<String, Latency> takeDelays() {
        return Map.of(
                "push",
                Latency.ofMicros(pushes.getIntervalHistogram()),
                "probe",
                Latency.ofMicros(probes.getIntervalHistogram()));
    }

    /** How many statuses have said that their watch was blind since the last call. */
    long takeBlindStatuses() {
        return blind.sumThenReset();
    }

    @Override
    public void close() {
        pushing.cancel();
        client.close();
        IntStream.range(0, queries.size())
                .mapToObj(number -> http.remove(MARKER + number))
                .toList()
                .forEach(http::await);
    }
}
