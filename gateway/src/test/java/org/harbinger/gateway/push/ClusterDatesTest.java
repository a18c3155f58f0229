package org.harbinger.gateway.push;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.PushedReading;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ClusterDatesTest {
    @Test
    void onlyTheTimesChange() {
        List<PushedReading> sent = new ArrayList<>();
        ClusterDates dates = new ClusterDates(
                readings -> {
                    sent.addAll(readings);
                    return new CompletableFuture<>();
                },
                () -> CompletableFuture.completedFuture(OptionalLong.of(100_000)),
                () -> 160_000);

        var _ = dates.push(List.of(
                PushedReading.unknown("a", 160_000),
                PushedReading.of("b", 1, 150_000)
                        .takenUntil(151_000)
                        .asOf(160_000)
                        .reopening()));

        assertThat(sent)
                .containsExactly(
                        PushedReading.unknown("a", 100_000),
                        PushedReading.of("b", 1, 90_000)
                                .takenUntil(91_000)
                                .asOf(100_000)
                                .reopening());
    }
}
