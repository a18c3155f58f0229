package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.WatchEvent;
import org.harbinger.client.transport.Line;
import org.harbinger.wire.Bytes;
import org.harbinger.wire.Format;
import org.harbinger.wire.WatchEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client's side of a watch, in virtual time, against streams that the test writes. */
class WatchFailoverTest {
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE)
            .withWaitMillis(0);
    private static final List<Area.Box> AROUND_THE_DOCKS = List.of(new Area.Box(0, 0, 3, 3));

    private final VirtualTransport transport = new VirtualTransport();
    private final HarbingerClient client =
            HarbingerClient.to("http://a", "http://b").format(Format.JSON).buildOn(() -> transport);
    private final List<String> heard = new ArrayList<>();
    private final Watch watch = client.watch(QUERY, event -> heard.add(describe(event)));

    private String generation = "c1.2";

    private static String describe(WatchEvent event) {
        if (event instanceof WatchEvent.Snapshot snapshot) {
            return "snapshot " + describe(snapshot.answer().rows());
        } else if (event instanceof WatchEvent.Change change) {
            return "change " + describe(change.rows()) + " left " + change.left();
        } else if (event instanceof WatchEvent.Status status) {
            return status.complete() ? "complete" : "blind";
        }
        return "end " + ((WatchEvent.End) event).reason().code();
    }

    private static List<String> describe(Rows rows) {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> rows.id(row) + "#" + rows.seq(row))
                .toList();
    }

    /** Each is like {@code d1#5}: an id, and the number of its reading. */
    private static Rows rows(String... docks) {
        Rows rows = new Rows(0);
        for (String dock : docks) {
            String[] parts = dock.split("#", 2);
            int row = rows.add(parts[0].getBytes(StandardCharsets.UTF_8), Label.PREDICTED_MATCH, 0.95f);
            rows.setPlace(row, 1, 2, Double.NaN);
            rows.setReading(row, 7, Long.parseLong(parts[1]), 0);
        }
        return rows;
    }

    private static WatchEvent snapshot(List<Area.Box> missing, String... docks) {
        return new WatchEvent.Snapshot(
                new Answer(rows(docks).counts(), 0, rows(docks), missing.isEmpty(), missing, null, 0));
    }

    private static WatchEvent status(int matches, List<Area.Box> missing) {
        return new WatchEvent.Status(new Counts(0, matches, 0, 0), missing, 0);
    }

    /** A byte at a time, on the newest stream. */
    private void send(WatchEvent event) {
        Line.StreamListener stream = transport.stream;
        Bytes out = new Bytes();
        WatchEncoder.append(out, QUERY, event);
        for (int at = 0; at < out.size(); at++) {
            stream.received(Map.of(ClusterGeneration.HEADER, generation)::get, new byte[] {out.array()[at]});
        }
    }

    @BeforeEach
    void begin() {
        transport.runMillis(1);
        send(snapshot(List.of(), "d1#1", "d2#1", "dö\"ck#1"));
        assertThat(heard).containsExactly("snapshot [d1#1, d2#1, dö\"ck#1]", "complete");
        heard.clear();
    }

    @Test
    void afterAFailureItSaysSoAndThenReportsOnlyTheDifferencesFromAnotherServer() {
        send(new WatchEvent.Change(rows("d1#2"), List.of()));
        transport.stream.failed(new IOException("reset"));
        transport.runMillis(200);
        send(snapshot(List.of(), "d4#1", "d2#3", "d1#2"));

        assertThat(heard)
                .containsExactly("change [d1#2] left []", "blind", "change [d4#1, d2#3] left [dö\"ck]", "complete");
        assertThat(transport.watched).hasSize(2).doesNotHaveDuplicates();
        assertThat(watch.lastTrouble()).endsWith("reset");
    }

    @Test
    void sixSecondsOfSilenceCountAsAFailure() {
        transport.runMillis(5_000);
        send(status(3, List.of()));
        transport.runMillis(5_999);
        assertThat(heard).containsExactly("complete");

        transport.runMillis(200);

        assertThat(heard).containsExactly("complete", "blind");
        assertThat(transport.watched).hasSize(2);
    }

    @Test
    void nothingLeavesThroughAnIncompleteSnapshotAndNoneIsTakenAsComplete() {
        send(status(3, AROUND_THE_DOCKS));
        transport.runMillis(1_500);
        send(snapshot(AROUND_THE_DOCKS));
        send(new WatchEvent.Change(rows("d1#1", "d2#1"), List.of()));
        send(status(2, List.of()));
        assertThat(heard).doesNotContain("complete").noneMatch(event -> event.contains("ck"));

        transport.runMillis(200);
        send(snapshot(List.of(), "d1#1", "d2#1"));

        assertThat(heard).endsWith("change [] left [dö\"ck]", "complete");
    }

    @Test
    void aSensorMayHaveMovedToWhatASnapshotLacks() {
        transport.stream.failed(new IOException("reset"));
        transport.runMillis(200);
        send(snapshot(List.of(new Area.Box(10, 10, 11, 11)), "d1#1"));

        assertThat(heard).containsOnly("blind");
    }

    @Test
    void aServerThatSeesAgainRepeatsNoAlert() {
        send(status(3, AROUND_THE_DOCKS));
        transport.runMillis(1_500);
        send(snapshot(AROUND_THE_DOCKS));
        heard.clear();

        send(new WatchEvent.Change(rows("d1#1", "d2#2"), List.of()));

        assertThat(heard).containsExactly("change [d2#2] left []");
    }

    @Test
    void aMoveBetweenTwoServersShowsInTheDistanceAlone() {
        for (int meters : new int[] {100, 900}) {
            transport.stream.failed(new IOException("reset"));
            transport.runMillis(1_000);
            heard.clear();
            String event = """
                    event: snapshot
                    data: {"candidates":[{"id":"d1","label":"predicted-match","distance_m":%d,\
                    "reading":{"value":7,"seq":1}}],"counts":{"predicted_match":1},"complete":true}

                    """.formatted(meters);
            transport.stream.received(Map.<String, String>of()::get, event.getBytes(StandardCharsets.UTF_8));
        }

        assertThat(heard).containsExactly("change [d1#1] left []", "complete");
    }

    @Test
    void itTakesNothingFromServersThatARecoveryHasLeftBehind() {
        transport.stream.failed(new IOException("reset"));
        transport.runMillis(200);
        generation = "c1.1";

        send(snapshot(List.of(), "d1#1"));

        assertThat(heard).containsExactly("blind");
        assertThat(watch.lastTrouble()).contains("earlier generation");
    }

    @Test
    void aStatusThatDisagreesWithTheChangesStartsItAgain() {
        send(status(2, List.of()));

        assertThat(heard).containsExactly("blind");
    }

    @Test
    void aChangeNeverShowsAnOlderReadingThanASearchHas() {
        transport.answer = """
                {"candidates":[{"id":"d1","label":"predicted-match","lat":1,"lon":2,"reading":{"value":9,"seq":3}}],\
                "counts":{"predicted_match":1},"complete":true}""";
        CompletableFuture<Answer> search = client.search(QUERY);
        transport.runMillis(100);
        assertThat(search).isCompleted();

        send(new WatchEvent.Change(rows("d1#2"), List.of()));

        assertThat(heard).containsExactly("change [d1#3] left []");

        send(new WatchEvent.Change(rows("d1#3"), List.of()));
        send(new WatchEvent.Change(rows("d1#4"), List.of()));
        assertThat(heard).containsExactly("change [d1#3] left []", "change [d1#4] left []");
    }

    @Test
    void itOutlastsAStoppingServerButNotARevokedKey() {
        send(new WatchEvent.End(new Refusal(Refusal.Code.UNAVAILABLE, "stopping")));
        transport.runMillis(200);
        send(new WatchEvent.End(new Refusal(Refusal.Code.UNAUTHORIZED, "revoked")));
        transport.runMillis(60_000);

        assertThat(heard).containsExactly("blind", "end UNAUTHORIZED");
        assertThat(transport.watched).hasSize(2);
    }

    @Test
    void closingItHangsUpAndClosingTheClientEndsTheRest() {
        client.watch(QUERY, event -> heard.add("other " + describe(event)));
        watch.close();
        transport.runMillis(1);
        assertThat(transport.hangUps).isOne();

        client.close();
        transport.runMillis(60_000);

        assertThat(heard).containsExactly("other end UNAVAILABLE");
    }
}
