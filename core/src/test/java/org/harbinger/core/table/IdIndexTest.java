package org.harbinger.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;
import org.harbinger.api.Names;

@Tag("fast")
class IdIndexTest {
    @Property(seed = "1", tries = 40)
    void agreesWithAMapAsIdsComeGoAndReturn(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        IdColumn ids = new IdColumn();
        IdIndex index = new IdIndex(ids, 0);
        Map<String, Integer> live = new HashMap<>();
        List<String> added = new ArrayList<>();
        int distinct = random.nextInt(1, 1500);
        for (int step = 0; step < 4000; step++) {
            int drawn = random.nextInt(distinct);
            String id = "é".repeat(drawn % 60) + drawn;
            assertThat(index.get(utf8(id))).isEqualTo(live.getOrDefault(id, IdIndex.NONE));
            if (!live.containsKey(id)) {
                live.put(id, ids.add(utf8(id)));
                index.put(added.size());
                added.add(id);
            } else {
                int any = random.nextInt(added.size());
                index.remove(any);
                live.remove(added.get(any), any);
            }
        }
        assertThat(index.size()).isEqualTo(live.size());
        for (int number = 0; number < added.size(); number++) {
            assertThat(ids.get(number)).isEqualTo(utf8(added.get(number)));
        }
    }

    @Example
    void holdsMoreOfTheLongestIdsThanTwoBytesCanNumber() {
        IdColumn ids = new IdColumn();
        IdIndex index = new IdIndex(ids, 0);
        String stem = "x".repeat(Names.MAX_ID_BYTES - 5);
        for (int number = 0; number < 70_000; number++) {
            index.put(ids.add(utf8(stem + number)));
        }
        for (int number = 0; number < 70_000; number += 7) {
            assertThat(index.get(utf8(stem + number))).isEqualTo(number);
        }
    }

    private static byte[] utf8(String id) {
        return id.getBytes(StandardCharsets.UTF_8);
    }
}
