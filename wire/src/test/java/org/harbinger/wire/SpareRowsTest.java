package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class SpareRowsTest {
    @Test
    void memoryIsUsedAgainAndShowsNothingOfItsLastAnswerToEitherOwner() {
        Rows first = new Rows(100);
        first.add("a-long-first-id".getBytes(StandardCharsets.UTF_8), Label.VERIFIED_MATCH, 1);
        first.setPlace(0, 1, 2, 3);
        first.setReading(0, 4, 5, 6);
        long[] memory = first.cells();
        SpareRows.giveBack(first);

        Rows second = SpareRows.take(90);
        assertThat(second.capacity()).isEqualTo(100);
        assertThat(second.add("b".getBytes(StandardCharsets.UTF_8), Label.UNCHECKED, 0))
                .isZero();
        assertThat(second.cells()).isSameAs(memory);
        assertThat(second.id(0)).isEqualTo("b");
        assertThat(second.hasReading(0)).isFalse();
        assertThat(second.lat(0)).isZero();
        Rows fresh = SpareRows.take(90);
        assertThat(fresh.cells()).isNotSameAs(memory);
        assertThat(fresh.capacity()).isEqualTo(96);
        assertThatThrownBy(() -> first.label(0)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> first.id(0)).isInstanceOf(IndexOutOfBoundsException.class);
    }
}
