package org.harbinger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.server.http.EvictionOrder.Candidate;
import org.junit.jupiter.api.Test;

class EvictionOrderTest {
    private final List<Candidate<String>> connections = new ArrayList<>();

    @Test
    void theCallerWithTheMostLosesItsIdlestAndThenItsNewestRequests() {
        add(10, "modest", false, 50_000);
        add(100, "flood", true, 900);
        add(1, "flood", true, 5);
        add(1, "flood", false, 1);
        add(1, "flood", false, 2);

        assertThat(choose(4)).containsExactly("flood 2", "flood 1", "flood 5", "flood 900");
    }

    @Test
    void callersAreCutDownToTheSameNumber() {
        add(30, "large", false, 1);
        add(26, "smaller", false, 1);

        assertThat(choose(10)).filteredOn("large 1"::equals).hasSize(7);
    }

    @Test
    void aSilentStrangerGoesFirstButNotOneThatHasJustArrived() {
        add(100, "app", true, 1);
        add(1, HttpFront.STRANGER, false, 2_000);
        add(1, HttpFront.STRANGER, false, 300);

        assertThat(choose(2)).containsExactly("(stranger) 2000", "app 1");
    }

    @Test
    void theOperatorsRequestsAndAFewOfEachAppAreNeverCut() {
        add(100, ApiKey.OPERATOR, true, 1);
        add(18, "app", true, 1);

        assertThat(choose(50)).containsExactly("app 1", "app 1");
    }

    private void add(int count, String caller, boolean isServers, long millis) {
        for (int i = 0; i < count; i++) {
            connections.add(
                    new Candidate<>(caller + " " + millis, new Turn.State(caller, isServers, millis * 1_000_000)));
        }
    }

    private List<String> choose(int most) {
        return EvictionOrder.choose(connections, most).stream()
                .map(Candidate::connection)
                .toList();
    }
}
