package org.harbinger.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PlainDecimalTest {
    @Test
    void anAttributeReadsAsItsTextWould() {
        SplittableRandom random = new SplittableRandom(1);
        String letters = "0123456789".repeat(6) + "....--+eE ,é";
        int numbers = 0;
        for (int n = 0; n < 100_000; n++) {
            StringBuilder text = new StringBuilder();
            random.ints(random.nextInt(1, 20), 0, letters.length()).forEach(i -> text.append(letters.charAt(i)));
            Double expected = PlainDecimal.parse(text.toString());
            Double read = Attributes.of(Map.of("level", text.toString())).number("level");
            assertThat(read).as(text.toString()).isEqualTo(expected);
            numbers += expected.isNaN() ? 0 : 1;
        }
        assertThat(numbers).isBetween(20_000, 80_000);
    }

    @Test
    void onlyTheWholeKeyMatches() {
        Attributes held = Attributes.of(Map.of("h", "1", "höhe", "2", "höhen", "3", "level", "4", "水位", "5"));

        assertThat(held.number("h")).isEqualTo(1);
        assertThat(held.number("höhe")).isEqualTo(2);
        assertThat(held.number("höhen")).isEqualTo(3);
        assertThat(held.number("level")).isEqualTo(4);
        assertThat(held.number("水位")).isEqualTo(5);
        for (String other : new String[] {"hö", "hohe", "lev", "levels", "水", ""}) {
            assertThat(held.number(other)).isNaN();
        }
    }
}
