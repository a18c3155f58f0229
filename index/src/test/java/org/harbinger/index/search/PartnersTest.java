package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartnersTest {
    private static final int DRAWS = 100;

    @ParameterizedTest
    @ValueSource(ints = {6, 7, 10, 16, 20, 23, 500})
    void shouldGiveEveryHolderAnEqualPartFromServersThatEachKeepToFew(int count) {
        List<String> servers =
                new ArrayList<>(IntStream.range(0, count).mapToObj(n -> "s" + n).toList());
        Collections.shuffle(servers, new Random(count));
        List<String> holders = servers.subList(0, 5);
        Map<String, Integer> asked = new HashMap<>();

        for (String outsider : servers.subList(5, count)) {
            Partners partners = new Partners(outsider, servers);
            List<String> chosen = IntStream.range(0, DRAWS)
                    .mapToObj(draw -> partners.among(holders, (draw + 0.5) / DRAWS))
                    .toList();
            chosen.forEach(holder -> asked.merge(holder, 1, Integer::sum));
            if (count >= 10) {
                assertThat(chosen.stream().distinct()).hasSizeLessThanOrEqualTo(count % 5 == 0 ? 1 : 2);
            }
        }

        assertThat(asked).containsOnlyKeys(holders);
        assertThat(asked.values()).containsOnly((count - 5) * DRAWS / 5);
    }
}
