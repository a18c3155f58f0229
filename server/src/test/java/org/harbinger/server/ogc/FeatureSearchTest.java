package org.harbinger.server.ogc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Loop;
import org.junit.jupiter.api.Test;

class FeatureSearchTest {
    @Test
    void aPageIsRefusedIfItsAppHasNoRoomForIt() {
        Answer found = new Answer(Counts.NONE, 0, new Rows(2_000), true, List.of(), null, 0);
        FeatureSearch search = new FeatureSearch((_, _, _) -> CompletableFuture.completedFuture(found));

        assertThatThrownBy(() -> search.find(
                        FeatureSearch.everyValue("bike-dock", Area.EVERYWHERE), "gis", new AtOnce(), bytes -> {
                            if (bytes > found.rows().heapBytes()) {
                                throw Refusal.overloaded();
                            }
                        }))
                .hasMessageContaining("overloaded");
    }

    @Test
    void anIncompleteAnswerIsRefused() {
        Answer incomplete = new Answer(Counts.NONE, 0, new Rows(0), false, List.of(), null, 0);
        FeatureSearch search = new FeatureSearch((_, _, _) -> CompletableFuture.completedFuture(incomplete));

        assertThatThrownBy(() -> search.find(
                        FeatureSearch.everyValue("bike-dock", Area.EVERYWHERE), "gis", new AtOnce(), _ -> {}))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAVAILABLE));
    }

    @Test
    void aSelectionIsRefusedIfAReadingIsStillBeingSaved() {
        Rows rows = new Rows(1);
        rows.setReason(rows.add(new byte[] {'d'}, Label.UNCHECKED, 0.9f), Reason.SHARD_UNAVAILABLE);
        Answer found = new Answer(Counts.NONE, 0, rows, true, List.of(), null, 0).withForecastFor(OptionalLong.of(0));
        FeatureSearch search = new FeatureSearch((_, _, _) -> CompletableFuture.completedFuture(found));
        Query query = FeatureSearch.everyValue("bike-dock", Area.EVERYWHERE);

        assertThatThrownBy(() -> search.find(query, _ -> true, "gis", new AtOnce(), _ -> {}))
                .hasMessageContaining("sensors could be missing");
    }

    @Test
    void noEmptyPageLinksToAnother() {
        FeatureSearch search = new FeatureSearch((query, _, _) -> CompletableFuture.completedFuture(
                new Answer(Counts.NONE, 0, new Rows(0), true, List.of(), query.cursor() == null ? "more" : null, 0)));

        assertThat(search.find(FeatureSearch.everyValue("bike-dock", Area.EVERYWHERE), "gis", new AtOnce(), _ -> {})
                        .nextCursor())
                .isNull();
    }

    @Test
    void aSearchThatSelectsWaitsForReadingsThatAreBeingSaved() {
        CompletableFuture<Query> asked = new CompletableFuture<>();
        FeatureSearch search = new FeatureSearch((query, _, _) -> {
            asked.complete(query);
            return CompletableFuture.completedFuture(new Answer(Counts.NONE, 0, new Rows(0), true, List.of(), null, 0));
        });

        search.find(FeatureSearch.everyValue("bike-dock", Area.EVERYWHERE), _ -> true, "gis", new AtOnce(), _ -> {});

        assertThat(asked.join().waitMillis()).isPositive();
    }

    private static final class AtOnce implements Loop {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean inLoop() {
            return true;
        }
    }
}
