package org.harbinger.lab.burn;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.harbinger.api.FeedGap;
import org.harbinger.api.FeedPage;
import org.harbinger.api.FeedReading;
import org.harbinger.api.Reading;
import org.harbinger.api.Rows;
import org.harbinger.index.feed.Feed;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.replay.Replay;
import org.harbinger.sim.Simulation;
import org.jspecify.annotations.Nullable;

/**
 * Reads the feed of readings, from one random server after another. Each sensor's numbers must rise, every reading that an answer showed
 * must come, and a gap's cause must be one of the {@link Upheavals} since the reader last caught up. A gap excuses only what was shown
 * since then.
 */
final class FeedCheck {
    private static final int MOST_EXAMPLES = 2;
    private static final Duration LAST_READ = Duration.ofMinutes(2);

    /** A restore gives the readings that it keeps numbers that are at least this much higher. */
    private static final long LEAST_RENUMBERING = 1 << 20;

    private record Numbered(String id, long seq) {}

    private record Shown(Reading reading, long atMillis) {}

    private record Excuse(long fromMillis, long untilMillis) {
        boolean covers(Shown seen) {
            return seen.atMillis >= fromMillis && seen.atMillis <= untilMillis;
        }
    }

    private final Replay replay;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Upheavals upheavals;
    private final Map<Numbered, Shown> shown = new LinkedHashMap<>();
    private final Map<Numbered, FeedReading> fed = new HashMap<>();
    private final Map<String, Long> lastSeqs = new HashMap<>();
    private final List<String> failures = new ArrayList<>();
    private final List<Excuse> excuses = new ArrayList<>();
    private @Nullable String cursor;
    private long caughtUpAsOfMillis = Long.MIN_VALUE;
    private boolean ending;

    FeedCheck(Replay replay, RandomGenerator random, Upheavals upheavals) {
        this.replay = replay;
        this.simulation = replay.rig().simulation();
        this.random = random;
        this.upheavals = upheavals;
    }

    void start() {
        replay.judge().onExchange(this::note);
        ask();
    }

    /** Call it once the cluster is healthy for good. Each failure begins with the name of what was broken, and a colon. */
    List<String> failures() {
        long endMillis = simulation.nowMillis();
        ending = true;
        if (!simulation.runUntil(() -> caughtUpAsOfMillis > endMillis, LAST_READ)) {
            return List.of("feed: its reader never caught up");
        }
        Set<String> timesFed = new HashSet<>();
        fed.values().forEach(line -> timesFed.add(line.id() + "@" + line.takenAtMillis()));
        shown.forEach((key, seen) -> {
            FeedReading line = fed.get(key);
            boolean renumbered = !excuses.isEmpty()
                    && key.seq >= LEAST_RENUMBERING
                    && (seen.reading.takenAtMillis() <= excuses.getLast().untilMillis
                            || timesFed.contains(key.id + "@" + seen.reading.takenAtMillis()));
            if (excuses.stream().noneMatch(excuse -> excuse.covers(seen))
                    && seen.atMillis <= endMillis
                    && !renumbered
                    && (line == null || (float) line.value().orElse(Double.NaN) != (float) seen.reading.value())) {
                fail(key.id + " was shown with " + seen + ", but the feed has " + line);
            }
        });
        return fed.isEmpty() ? List.of("feed: it gave no reading") : failures;
    }

    private void note(QueryRecord exchange) {
        for (ReceivedPage page : exchange.pages()) {
            Rows rows = page.answer().rows();
            for (int row = 0; row < rows.size(); row++) {
                Reading one = rows.reading(row);
                if (one != null) {
                    shown.putIfAbsent(new Numbered(rows.id(row), one.seq()), new Shown(one, simulation.nowMillis()));
                }
            }
        }
    }

    private void ask() {
        long askedMillis = simulation.nowMillis();
        Feed.Ask ask = new Feed.Ask(null, cursor, ending ? FeedPage.MOST_READINGS : 1 + random.nextInt(2_000), 0);
        var _ = replay.client().call(node -> node.feed().read(ask, () -> true)).whenComplete((page, failure) -> {
            if (failure == null) {
                take(page, askedMillis);
            }
            boolean hurries = failure == null && page.more();
            simulation.after(Duration.ofMillis(hurries ? 1 : random.nextLong(500, 8_000)), this::ask);
        });
    }

    private void take(FeedPage page, long askedMillis) {
        cursor = page.cursor();
        FeedGap gap = page.gap();
        if (gap != null) {
            excuses.add(new Excuse(caughtUpAsOfMillis, simulation.nowMillis()));
            if (!upheavals.explain(gap.cause(), caughtUpAsOfMillis)) {
                fail("nothing explains why " + gap.describe());
            }
            if (gap.cause() == FeedGap.Cause.OTHER_CLUSTER) {
                lastSeqs.clear();
            }
        }
        for (FeedReading line : page.readings()) {
            line.seq().ifPresent(seq -> {
                Long before = lastSeqs.put(line.id(), seq);
                if (before != null && before >= seq) {
                    fail(line + " follows number " + before);
                }
                fed.put(new Numbered(line.id(), seq), line);
            });
        }
        caughtUpAsOfMillis = page.more() ? caughtUpAsOfMillis : askedMillis;
    }

    private void fail(String what) {
        if (failures.size() < MOST_EXAMPLES) {
            failures.add("feed: at " + simulation.nowMillis() + ", " + what);
        }
    }
}
