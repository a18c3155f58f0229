package org.harbinger.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Counts;
import org.harbinger.api.Field;
import org.harbinger.api.GenerationFence;
import org.harbinger.api.KnownRows;
import org.harbinger.api.KnownRows.Difference;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.WatchEvent;
import org.harbinger.client.transport.Line;
import org.harbinger.wire.MalformedAnswerException;
import org.harbinger.wire.Problem;
import org.harbinger.wire.SearchBody;
import org.harbinger.wire.WatchDecoder;
import org.harbinger.wire.WatchEncoder;
import org.jspecify.annotations.Nullable;

/**
 * A watch that carries on through failures. It is thread-safe.
 *
 * <p>When its server fails, falls silent or stays blind, it tells its listener that the whole area is missing, and starts again on
 * another server. It reports how the new snapshot differs as one change, and then a status. It gives up, with a {@link
 * WatchEvent.End}, only if no server would take it, as with a bad parameter or a revoked key.
 */
public final class Watch implements AutoCloseable {
    /** What a status calls missing while the watch has no server. */
    public static final List<Area.Box> EVERYWHERE = List.of(new Area.Box(-180, -90, 180, 90));

    /** A server sends a status at least every five seconds. */
    private static final long SILENCE_NANOS = 6_000_000_000L;

    /** A server may wait about eight seconds for a silent shard before it sends a snapshot. */
    private static final long SNAPSHOT_NANOS = 10_000_000_000L;

    private static final long CHECK_NANOS = 250_000_000;
    private static final long FIRST_PAUSE_NANOS = 100_000_000;
    private static final long LONGEST_PAUSE_NANOS = 5_000_000_000L;

    /** A blind server is given this many times the pause. If a shard is down for everyone, moving gains nothing. */
    private static final int BLIND_PAUSES = 10;

    private final ClientLane lane;
    private final Delivery delivery;
    private final Query query;
    private final Line.Message request;
    private final Consumer<WatchEvent> listener;
    private volatile boolean closed;
    private volatile String trouble = "";

    // Confined to the lane.
    private @Nullable KnownRows known;
    private @Nullable Attempt attempt;
    private final List<ServerLink> tried = new ArrayList<>();
    private final EarlyReadings early = new EarlyReadings();
    private long pauseNanos = FIRST_PAUSE_NANOS;
    private boolean saidLost;

    private Watch(
            ClientLane lane,
            Delivery delivery,
            Map<String, String> searchHeaders,
            Query asked,
            Consumer<WatchEvent> listener) {
        this.lane = lane;
        this.delivery = delivery;
        this.listener = listener;
        // Without these, two snapshots could not be compared.
        int fieldBits = asked.projection()
                .withFields(Field.LABEL, Field.REASON, Field.READING)
                .fieldBits();
        this.query = asked.withProjection(new Projection(fieldBits, true));
        Map<String, String> headers = new LinkedHashMap<>(searchHeaders);
        headers.put("accept", WatchEncoder.MEDIA_TYPE);
        headers.remove("accept-encoding");
        this.request = Line.Message.search(WatchEncoder.target(query), headers, SearchBody.of(query));
    }

    static Watch start(
            ClientLane lane,
            Delivery delivery,
            Map<String, String> headers,
            Query query,
            Consumer<WatchEvent> listener) {
        Watch watch = new Watch(lane, delivery, headers, query, listener);
        lane.submit(() -> {
                    lane.add(watch);
                    watch.connect();
                    return CompletableFuture.allOf();
                })
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        listener.accept(new WatchEvent.End(ClientLane.closedRefusal()));
                    }
                });
        return watch;
    }

    /** Why it last left a server, in words. Empty if it never has. */
    public String lastTrouble() {
        return trouble;
    }

    /** Stops it. The listener gets no further event, unless it is being called already. */
    @Override
    public void close() {
        closed = true;
        lane.submit(() -> {
            stop();
            return CompletableFuture.allOf();
        });
    }

    void end(Refusal reason) {
        stop();
        tell(new WatchEvent.End(reason));
        closed = true;
    }

    private void stop() {
        lane.remove(this);
        if (attempt != null) {
            attempt.hangUp();
        }
    }

    private void connect() {
        if (closed) {
            return;
        }
        ServerLink link = lane.pick(tried, Holders.Place.of(query), lane.nowNanos());
        if (link == null) {
            tried.clear();
            connect();
        } else {
            tried.add(link);
            attempt = new Attempt(link);
            attempt.send();
        }
    }

    /** What the listener throws is the app's own fault, and must not break a connection that other watches share. */
    private void tell(WatchEvent event) {
        try {
            if (!closed) {
                listener.accept(event);
            }
        } catch (RuntimeException thrown) {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, thrown);
        }
    }

    private static @Nullable ClusterGeneration generationIn(Line.Headers headers) {
        CharSequence stated = headers.get(ClusterGeneration.HEADER);
        return stated == null ? null : ClusterGeneration.parse(stated.toString());
    }

    private Counts counts() {
        return known == null ? Counts.NONE : known.counts();
    }

    /** The watch's stream from one server. */
    private final class Attempt implements Line.StreamListener {
        private final ServerLink link;
        private final WatchDecoder decoder = new WatchDecoder();
        private final long ticket = delivery.begin();
        private Line.Exchange exchange = () -> {};
        private long silentAtNanos = lane.nowNanos() + SNAPSHOT_NANOS;
        private OptionalLong leaveAtNanos = OptionalLong.empty();
        private List<Area.Box> snapshotLacked = List.of();
        private @Nullable ClusterGeneration generation;
        private boolean hasSnapshot;
        private boolean over;

        Attempt(ServerLink link) {
            this.link = link;
        }

        void send() {
            delivery.addWatches(1);
            exchange = link.watchLine().send(request, this);
            check();
        }

        void hangUp() {
            if (!over) {
                over = true;
                exchange.cancel();
                delivery.addWatches(-1);
                delivery.abandon(ticket);
            }
        }

        private void check() {
            long nowNanos = lane.nowNanos();
            if (nowNanos - silentAtNanos >= 0) {
                leave("it fell silent");
            } else if (leaveAtNanos.isPresent() && nowNanos - leaveAtNanos.getAsLong() >= 0) {
                leave("it cannot reach part of the index");
            } else if (!over) {
                lane.schedule(Math.min(CHECK_NANOS, silentAtNanos - nowNanos), this::check);
            }
        }

        @Override
        public void received(Line.Headers headers, byte[] part) {
            if (!hasSnapshot) {
                generation = generationIn(headers);
            }
            if (isSuperseded()) {
                return;
            }
            try {
                if (!hasSnapshot) {
                    silentAtNanos = lane.nowNanos() + SILENCE_NANOS;
                }
                for (WatchEvent event : decoder.decode(part)) {
                    if (delivery.hasOutlived(ticket)) {
                        leave("the session has seen too many readings since the watch began");
                    }
                    if (!over) {
                        silentAtNanos = lane.nowNanos() + SILENCE_NANOS;
                        take(event);
                    }
                }
            } catch (MalformedAnswerException damaged) {
                failed(damaged);
            }
        }

        private void take(WatchEvent event) {
            if (event instanceof WatchEvent.End end) {
                refused(end.reason());
            } else if (event instanceof WatchEvent.Snapshot snapshot) {
                takeSnapshot(snapshot.answer());
            } else if (!hasSnapshot) {
                leave("it sent no snapshot");
            } else if (event instanceof WatchEvent.Change change) {
                takeChange(change);
            } else if (event instanceof WatchEvent.Status status) {
                takeStatus(status);
            }
        }

        /** The server compares with its own snapshot, so it sends all that that lacked, whether or not it is known here. */
        private void takeChange(WatchEvent.Change change) {
            List<Difference> news = Objects.requireNonNull(known).update(change.rows(), change.left());
            if (snapshotLacked.isEmpty()) {
                tellChange(change.rows(), change.left());
            } else {
                tellDifferences(change.rows(), news);
            }
        }

        private void takeSnapshot(Answer answer) {
            Rows rows = answer.rows();
            if (!rows.counts().equals(answer.counts())) {
                leave("its snapshot has lost rows");
                return;
            }
            hasSnapshot = true;
            snapshotLacked = answer.missing();
            noteSight(answer.complete());
            if (known == null) {
                known = new KnownRows(rows);
                deliver(rows, List.of());
                tell(new WatchEvent.Snapshot(answer));
            } else {
                // A sensor that an incomplete snapshot lacks may have moved to a missing part, wherever it was.
                tellDifferences(
                        rows, answer.complete() ? known.replace(rows, List.of()) : known.update(rows, List.of()));
            }
            saidLost = false;
            tell(new WatchEvent.Status(counts(), answer.missing(), answer.sentAtMillis()));
        }

        private void tellDifferences(Rows rows, List<Difference> differences) {
            if (differences.isEmpty()) {
                return;
            }
            Rows changed = rows.select(differences.stream()
                    .mapToInt(Difference::row)
                    .filter(row -> row != KnownRows.GONE)
                    .toArray());
            List<String> left = differences.stream()
                    .filter(difference -> difference.row() == KnownRows.GONE)
                    .map(difference ->
                            Objects.requireNonNull(difference.before()).id())
                    .toList();
            tellChange(changed, left);
        }

        private void tellChange(Rows rows, List<String> left) {
            Rows news = deliver(rows, left);
            if (news.size() > 0 || !left.isEmpty()) {
                tell(new WatchEvent.Change(news, left));
            }
        }

        private Rows deliver(Rows rows, List<String> left) {
            return early.news(rows, left, () -> delivery.deliverEvent(ticket, query, rows, lane::nowNanos));
        }

        private void takeStatus(WatchEvent.Status status) {
            if (status.complete() && !snapshotLacked.isEmpty()) {
                // The server's changes build on that snapshot, and not on what is known here of the parts that it
                // lacked.
                pauseNanos = FIRST_PAUSE_NANOS;
                leave("its snapshot was incomplete");
            } else if (status.complete() && !status.counts().equals(counts())) {
                leave("its counts show that a change was lost");
            } else if (status.complete()) {
                pauseNanos = FIRST_PAUSE_NANOS;
                tried.retainAll(List.of(link));
                noteSight(true);
                tell(status);
            } else {
                noteSight(false);
                List<Area.Box> missing = Stream.concat(snapshotLacked.stream(), status.missing().stream())
                        .distinct()
                        .toList();
                tell(new WatchEvent.Status(counts(), missing, status.sentAtMillis(), status.skipped()));
            }
        }

        private void noteSight(boolean complete) {
            if (complete) {
                leaveAtNanos = OptionalLong.empty();
            } else if (leaveAtNanos.isEmpty()) {
                leaveAtNanos = OptionalLong.of(lane.nowNanos() + BLIND_PAUSES * pauseNanos);
            }
        }

        @Override
        public void replied(Line.Response response) {
            exchange = () -> {}; // Its connection may carry another request by now.
            if (response.status() == 200) {
                leave("it ended the stream");
                return;
            }
            generation = generationIn(response.headers());
            if (!isSuperseded()) {
                refused(Problem.refusalOf(response.status(), response.body(), response.length()));
            }
        }

        @Override
        public void failed(Throwable cause) {
            leave(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
        }

        /** Leaves the server if so. A search may learn of a later generation at any time, so it is asked for each event. */
        private boolean isSuperseded() {
            boolean superseded = !lane.generations().admits(generation);
            if (superseded) {
                leave(GenerationFence.SUPERSEDED);
            }
            return superseded;
        }

        private void refused(Refusal refusal) {
            if (refusal.code() == Refusal.Code.UNAVAILABLE || refusal.code() == Refusal.Code.OVER_QUOTA) {
                leave(String.valueOf(refusal.getMessage()));
            } else {
                end(refusal);
            }
        }

        private void leave(String why) {
            if (over) {
                return;
            }
            hangUp();
            trouble = link + ": " + why;
            // One that was blind has been waited for already.
            long waitNanos = leaveAtNanos.isPresent() ? FIRST_PAUSE_NANOS : pauseNanos;
            lane.schedule(waitNanos / 2 + lane.random().nextLong(waitNanos), Watch.this::connect);
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
            if (!saidLost) {
                saidLost = true;
                tell(new WatchEvent.Status(counts(), EVERYWHERE, lane.wallMillis()));
            }
        }
    }
}
