package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardSizesTest {

    @ParameterizedTest
    @ValueSource(ints = {5, 7, 10})
    void shouldMergeAnUpgradedClusterToAThirdOfItsShardsAndStayBalanced(int servers) {
        ModelCity city = new ModelCity(servers, servers, 3, 5);
        city.load(1_000_000 * servers, false);
        long before = city.shardSizes().getCount();
        assertThat(city.mergeAfter(MergePolicy.FIRST_REST_NANOS)).isZero();
        int copies = city.copies;

        city.finalizeUpgrade();
        city.mergeAfter(0);
        assertThat(city.shardSizes().getCount()).isLessThan(before / 3);
        assertThat(city.shardSizes().getMax()).isLessThanOrEqualTo(110_000);
        assertThat(city.copies - copies).isLessThan((int) before / 4);
        assertThat(city.peak()).isLessThan(1.15);
        assertThat(city.leadingPeak()).isLessThan(1.35);
        assertThat(city.mergeAfter(2 * MergePolicy.REST_NANOS)).isZero();
    }

    @Test
    void shouldLeaveASmallClusterItsShards() {
        ModelCity city = new ModelCity(1, 5, 3, 5);
        city.finalizeUpgrade();
        city.load(250_000, false);

        assertThat(city.shardSizes().getMax()).isLessThanOrEqualTo(35_000);
        assertThat(city.mergeAfter(2 * MergePolicy.REST_NANOS)).isZero();
    }

    @Test
    void shouldSplitLargeShardsForNewServersAndNotMergeThemAgain() {
        ModelCity city = new ModelCity(1, 5, 3, 5);
        city.finalizeUpgrade();
        city.load(1_500_000, false);
        assertThat(city.shardSizes().getCount()).isBetween(15L, 22L);

        city.addServers(10);
        city.settle();

        assertThat(city.shardSizes().getCount()).isEqualTo(45);
        assertThat(city.peak()).isLessThan(1.15);
        assertThat(city.mergeAfter(2 * MergePolicy.REST_NANOS)).isZero();
    }

    @Test
    void shouldNotMergeWhatHasJustBeenSplit() {
        ModelCity city = new ModelCity(1, 5, 3, 5);
        city.mergeAfter(0);
        city.load(2_000_000, false);
        city.finalizeUpgrade();

        assertThat(city.mergeAfter(MergePolicy.REST_NANOS / 2)).isZero();
        assertThat(city.mergeAfter(MergePolicy.REST_NANOS / 2)).isPositive();
    }
}
