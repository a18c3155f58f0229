package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import it.unimi.dsi.fastutil.ints.IntList;
import org.junit.jupiter.api.Test;

class GroupStakesTest {
    private static final IntList THREE = IntList.of(0, 1, 2);

    @Test
    void aSensorCannotTipAGroupThatIsSureWithoutIt() {
        assertThat(GroupStakes.tips(1, THREE, new float[] {0.99f, 0.5f, 0.2f}))
                .containsExactly(new double[] {0.4, 0.008, 0.005}, within(1e-6));
    }

    @Test
    void itTipsAGroupWhoseOthersHaveOneMatchTooFew() {
        assertThat(GroupStakes.tips(2, THREE, new float[] {0.9f, 0.5f, Float.NaN}))
                .containsExactly(new double[] {0.5, 0.9, 0.5}, within(1e-6));
    }
}
