package org.harbinger.lab.burn;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.harbinger.index.time.ServerClock;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.SimServer;

/**
 * Tells the checker when servers keep a wrong time that they may have no way to detect, and so misjudge ages. That takes a
 * server which started with a wrong wall clock, or a wrong one among fewer than three. In a calm, three must put it right
 * unless half of them were misled.
 */
final class ClockCheck {
    static final Duration PERIOD = Duration.ofMillis(50);

    /** A server takes the others' time if its own is this far off. */
    private static final long APART_MILLIS = 2_000;

    private static final long MOST_ERROR_MILLIS = 5_000;
    private static final int ENOUGH_TO_TELL = 3;

    /** {@code misled} once it has had a wrong wall clock that it may have believed. */
    private record Seen(SimServer.Life life, boolean misled) {}

    private final Replay replay;
    private final Map<String, Seen> seen = new HashMap<>();
    private final List<String> errors = new ArrayList<>();
    private boolean wrong;

    ClockCheck(Replay replay) {
        this.replay = replay;
    }

    /** Call it once in each {@link #PERIOD}. It reads only clocks that nothing has stopped. */
    void look(boolean calm) {
        long nowMillis = replay.rig().simulation().nowMillis();
        List<SimServer> running = replay.rig().servers().stream()
                .filter(server -> server.life() != null && !server.machine().isPaused())
                .toList();
        boolean few = running.size() < ENOUGH_TO_TELL;
        int misled = 0;
        long worstMillis = 0;
        for (SimServer server : running) {
            SimServer.Life life = Objects.requireNonNull(server.life());
            Seen before = seen.get(server.name());
            boolean isNew = before == null || !before.life().equals(life);
            boolean wallIsWrong = hasWrongWall(server, nowMillis);
            Seen now = new Seen(life, (before != null && !isNew && before.misled()) || (wallIsWrong && (isNew || few)));
            seen.put(server.name(), now);
            misled += now.misled() ? 1 : 0;
            ServerClock clock = life.node().clock();
            worstMillis = Math.max(worstMillis, clock.isInDoubt() ? 0 : Math.abs(clock.wallMillis() - nowMillis));
        }
        // A server that was paused with a wrong time may wake and answer before the next look.
        boolean allPaused =
                running.isEmpty() && replay.rig().servers().stream().anyMatch(server -> server.life() != null);
        wrong = allPaused ? wrong : misled > 0 && worstMillis >= APART_MILLIS;
        if (wrong) {
            replay.judge().clocksWrong(nowMillis - PERIOD.toMillis(), nowMillis + PERIOD.toMillis());
        }
        if (calm && !few && 2 * misled < running.size() && worstMillis > MOST_ERROR_MILLIS && errors.isEmpty()) {
            errors.add("clocks: at " + nowMillis + ", in a calm, a server's time is " + worstMillis + " ms off");
        }
    }

    private static boolean hasWrongWall(SimServer server, long nowMillis) {
        return Math.abs(Objects.requireNonNull(server.life()).host().clock().wallMillis() - nowMillis) >= APART_MILLIS;
    }

    List<String> errors() {
        return errors;
    }
}
