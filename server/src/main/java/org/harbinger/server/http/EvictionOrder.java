package org.harbinger.server.http;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.index.metadata.ApiKey;

/**
 * Chooses the connections to close when a server has too many. Those of the caller that holds the most go first, so nobody loses
 * one while another caller has more (max-min fairness). Each caller loses its idlest first, and then its newest requests.
 */
final class EvictionOrder {
    /** So many requests of each caller are never cut short. */
    private static final int SAFE_REQUESTS = 16;

    /** A connection that has named no caller goes before all others once it has been silent for this long. */
    private static final long SILENT_NANOS = 1_000_000_000;

    /** A connection, and how it stood at one moment. */
    record Candidate<T>(T connection, Turn.State state) {}

    private record Ranked<T>(Candidate<T> candidate, int rank) {}

    private static final Comparator<Turn.State> MOST_WANTED_FIRST =
            Comparator.comparingLong(state -> state.isServers() ? -1 - state.lastedNanos() : state.lastedNanos());

    private EvictionOrder() {}

    static <T> List<Candidate<T>> choose(List<Candidate<T>> all, int most) {
        Map<String, Integer> held = new HashMap<>();
        List<Ranked<T>> closable = new ArrayList<>();
        all.stream()
                .sorted(Comparator.comparing(Candidate::state, MOST_WANTED_FIRST))
                .forEachOrdered(candidate -> {
                    Turn.State state = candidate.state();
                    int rank = held.merge(state.caller(), 1, Integer::sum);
                    if (!state.isServers()) {
                        closable.add(new Ranked<>(candidate, isSilentStranger(state) ? all.size() + rank : rank));
                    } else if (rank > SAFE_REQUESTS && !state.caller().equals(ApiKey.OPERATOR)) {
                        closable.add(new Ranked<>(candidate, rank));
                    }
                });
        closable.sort(Comparator.comparingInt(Ranked::rank));
        return closable.reversed().stream().limit(most).map(Ranked::candidate).toList();
    }

    private static boolean isSilentStranger(Turn.State state) {
        return state.caller().equals(HttpFront.STRANGER) && state.lastedNanos() >= SILENT_NANOS;
    }
}
