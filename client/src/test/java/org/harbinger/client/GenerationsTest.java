package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Area;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.wire.Format;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client has seen the server {@code new}. The server {@code old} then turns up, and {@code new} may go away. */
class GenerationsTest {
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);

    private final VirtualTransport transport = new VirtualTransport();
    private final Map<String, String> stated =
            new HashMap<>(Map.of("new", "80000000000000a1.7", "old", "80000000000000a1.1"));
    private final Map<String, Integer> statuses = new HashMap<>(Map.of("new", 200, "old", 503));
    private final HarbingerClient client = HarbingerClient.to("http://new", "http://old")
            .format(Format.JSON)
            .threads(2)
            .buildOn(() -> transport);

    GenerationsTest() {
        transport.status = server -> statuses.get(server.getHost());
        transport.replyHeaders = server -> Map.of(ClusterGeneration.HEADER, stated.get(server.getHost()))::get;
        assertThat(finish(client.search(QUERY))).isCompleted();
    }

    @Test
    void takesNoAnswerOrAcknowledgementFromAnEarlierGenerationOnAnyThread() {
        statuses.putAll(Map.of("new", VirtualTransport.SILENCE, "old", 200));

        for (int thread = 0; thread < 2; thread++) {
            assertThat(finish(client.newSession().search(QUERY)).exceptionNow())
                    .hasMessageContaining("earlier generation");
        }
        assertThat(finish(client.operator("token").deleteSensor("d1"))).isCompletedExceptionally();
    }

    @Test
    void doesNotTakeItsRefusalForFinalEither() {
        statuses.put("old", 401);

        for (int search = 0; search < 4; search++) {
            assertThat(finish(client.search(QUERY))).isCompleted();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"80000000000000a1.7", "80000000000000a1.9", "b2.1", "", ".", "a1.x", "a1.1, a1.1"})
    void takesAServerThatHasRejoinedOrIsOfAnotherClusterOrStatesNoGeneration(String generation) {
        statuses.putAll(Map.of("new", VirtualTransport.SILENCE, "old", 200));
        stated.put("old", generation);

        assertThat(finish(client.search(QUERY))).isCompleted();
    }

    private <T> CompletableFuture<T> finish(CompletableFuture<T> call) {
        transport.runMillis(120_000);
        return call;
    }
}
