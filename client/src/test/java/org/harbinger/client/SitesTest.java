package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.wire.Format;
import org.harbinger.wire.SearchUrl;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers a and b are beside the app, and c and d are at other sites. */
class SitesTest {
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE)
            .withWaitMillis(0);

    private final VirtualTransport world = new VirtualTransport();
    private final HarbingerClient client = HarbingerClient.to("http://a", "http://b", "http://c", "http://d")
            .format(Format.JSON)
            .buildOn(() -> world);
    private final Map<String, Long> distanceMillis = new HashMap<>(Map.of("c", 30L, "d", 30L));
    private final Map<String, Integer> statuses = new HashMap<>();
    private final List<String> searched = new ArrayList<>();

    @BeforeEach
    void placeTheServers() {
        world.distanceMillis = server -> distanceMillis.getOrDefault(server.getHost(), 0L);
        world.status = server -> {
            if (!world.targets.isEmpty() && world.targets.getLast().startsWith("/v1/search")) {
                searched.add(server.getHost());
            }
            return statuses.getOrDefault(server.getHost(), 200);
        };
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void searchesGoToTheNearServers(boolean namesHolders) {
        if (namesHolders) {
            nameHolders("http://a http://b http://c http://d");
        }

        assertThat(searchedAfterAWhile()).containsOnly("a", "b");
    }

    /** A relay would cross to the other site too. */
    @Test
    void searchesGoToAFarHolderIfNoneIsNear() {
        nameHolders("http://c http://d");

        assertThat(searchedAfterAWhile()).containsOnly("c", "d");
    }

    @Test
    void zonesOfOneSiteShareTheSearches() {
        distanceMillis.replaceAll((_, _) -> 3L);

        assertThat(searchedAfterAWhile()).containsOnly("a", "b", "c", "d");
    }

    @Test
    void manyOpenSearchesDoNotCrowdTheOnlyNearHolder() {
        nameHolders("http://a http://c http://d");
        searchedAfterAWhile();
        world.replyMillis = 300;
        searched.clear();

        for (int i = 0; i < 40; i++) {
            var _ = client.search(QUERY.withWaitMillis(1_000));
            world.runMillis(5);
        }

        assertThat(searched).hasSize(40).doesNotContain("c", "d");
    }

    @ParameterizedTest
    @ValueSource(ints = {VirtualTransport.SILENCE, 429, 503})
    void farServersStandInForNearOnesThatCannotServe(int status) {
        searchedAfterAWhile();
        statuses.putAll(Map.of("a", status, "b", status));

        List<String> asked = searchedAfterAWhile();

        assertThat(Collections.frequency(asked, "c") + Collections.frequency(asked, "d"))
                .isGreaterThanOrEqualTo(40);
        statuses.clear();
        search(2_000);
        assertThat(searchedAfterAWhile()).containsOnly("a", "b");
    }

    @Test
    void aServerThatSaysItIsSlowGetsFewSearchesUntilItStopsSayingSo() {
        world.replyHeaders = server ->
                name -> server.getHost().equals("a") && SearchUrl.SLOW_HEADER.contentEquals(name) ? "true" : null;
        search(500);
        searched.clear();
        search(1_000);

        assertThat(Collections.frequency(searched, "a")).isBetween(1, 5);
        world.replyHeaders = _ -> _ -> null;
        search(500);
        assertThat(Collections.frequency(searchedAfterAWhile(), "a")).isGreaterThan(20);
    }

    @Test
    void searchesFollowAChangeOfDistances() {
        searchedAfterAWhile();

        distanceMillis.putAll(Map.of("a", 30L, "b", 30L, "c", 0L));

        assertThat(searchedAfterAWhile()).containsOnly("c");
    }

    @Test
    void aWriteLeavesAServerThatGoesSilentAndKeepsItsTicket() {
        distanceMillis.clear();
        search(20);
        List<String> writtenTo = new ArrayList<>();
        world.status = server -> {
            if (world.targets.getLast().startsWith("/v1/sensors") && !writtenTo.contains(server.getHost())) {
                writtenTo.add(server.getHost());
            }
            return writtenTo.indexOf(server.getHost()) == 0 ? VirtualTransport.SILENCE : 200;
        };

        CompletableFuture<?> removal = client.operator("token").remove("/v1/sensors/d1");
        world.runMillis(2_500);

        assertThat(removal).isCompletedWithValueMatching(Operator.Removal.UNKNOWN::equals);
        assertThat(writtenTo).hasSize(2);
        assertThat(world.tickets.stream().filter(ticket -> !ticket.isEmpty())).containsExactly("t1", "t1");
    }

    @Test
    void aSlowWriteStaysWithAServerThatAnswersPings() {
        search(20);
        world.otherReplyMillis = () -> world.targets.getLast().startsWith("/v1/sensors") ? 20_000 : 1;

        CompletableFuture<?> removal = client.operator("token").remove("/v1/sensors/d1");
        world.runMillis(21_000);

        assertThat(removal).isCompleted();
        assertThat(world.targets).containsOnlyOnce("/v1/sensors/d1");
    }

    private void nameHolders(String urls) {
        world.replyHeaders = _ -> name -> SearchUrl.HOLDERS_HEADER.contentEquals(name) ? urls : null;
    }

    private List<String> searchedAfterAWhile() {
        search(250);
        searched.clear();
        search(100);
        return List.copyOf(searched);
    }

    private void search(int times) {
        for (int i = 0; i < times; i++) {
            var _ = client.search(QUERY);
            world.runMillis(20);
        }
    }
}
