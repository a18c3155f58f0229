package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.junit.jupiter.api.Test;

class NewFormsTest {
    private static final Query USUAL = TestCluster.everything();
    private static final Map<String, Query> FORMS = Map.of(
            "demand",
            USUAL.withoutDemand(),
            "sensors",
            Query.byId(List.of(AskedSensor.of("d1", Range.atLeast(1)))),
            "lte=@level",
            USUAL.withOwnBounds(OwnBounds.atMost("level")),
            "mode=groups",
            USUAL.withMode(Mode.GROUPS).withGroupBy("zone"),
            "at_least",
            USUAL.withMode(Mode.COUNT).withAtLeast(2),
            "mode=any",
            USUAL.withLimit(5).withMode(Mode.ANY),
            "where.zone.in",
            USUAL.withWhereIn(Map.of("zone", List.of("a"))));

    @Test
    void areRefusedByNameUntilTheUpgradeIsFinalized() {
        TestCluster cluster = TestCluster.upgradedFrom(9, 1, 3);
        cluster.register(10);
        FORMS.forEach((parameter, query) -> {
            Refusal refusal = cluster.refusal(cluster.startSearch("s1", query));
            assertThat(refusal.code()).isEqualTo(Refusal.Code.CONFLICT);
            assertThat(refusal).hasMessageStartingWith(parameter).hasMessageContaining("upgrade finalize");
            assertThatThrownBy(
                            () -> cluster.node("s1").watch(query, ApiKey.ANONYMOUS, cluster.queryLoop("s1"), _ -> {}))
                    .hasMessage(refusal.getMessage());
        });
        assertThat(cluster.search("s1", USUAL.withWhere(Map.of("zone", "a")))
                        .extras()
                        .warnings())
                .as("a shard on 0.4.0 would not say that it has the key")
                .isEmpty();

        cluster.await(cluster.node().upgrade().finalizeUpgrade());
        cluster.runSeconds(5);
        FORMS.values()
                .forEach(query ->
                        assertThat(cluster.search("s1", query).complete()).isTrue());
    }
}
