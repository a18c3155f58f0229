package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.harbinger.api.Attributes;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class AttributesTest {
    private static final List<String> TEXTS = List.of("a", "ab", "b", "é", "😀", "\uFFFD", "a\"b", "x".repeat(64));

    @Test
    void packedAttributesAgreeWithAPlainMap() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 5_000; round++) {
            Map<String, String> held = texts(random, 8);
            Map<String, String> wanted = texts(random, 3);
            Attributes packed = Attributes.ofPacked(Attributes.of(held).packed());
            assertThat(packed).isEqualTo(held).hasSameHashCodeAs(held);
            assertThat(packed.hasAll(Attributes.of(wanted)))
                    .isEqualTo(held.entrySet().containsAll(wanted.entrySet()));
        }
    }

    @Test
    void aSensorsAttributesComeBackFromItsJson() {
        Sensor sensor = Sensor.of("a", "bike-dock", "g", 1, 2).withAttributes(Map.of("stepFree", "yes"));
        byte[] json = Json.MAPPER.writeValueAsBytes(sensor);
        assertThat(Bodies.sensor(Fields.parse(json), null).over(null)).isEqualTo(sensor);
        assertThat(Json.MAPPER.readValue(json, Sensor.class)).isEqualTo(sensor);
    }

    @Test
    void eachLimitIsInBytes() {
        String most = "é".repeat(127) + "x";
        assertThat(Attributes.of(Map.of("a", most, "b", most, "c", most, "d", most)))
                .hasSize(4);
        for (Map<String, String> texts : List.of(
                Map.of("a", most + "x"),
                Map.of("é".repeat(33), "x"),
                Map.of("", "x"),
                Map.of("a\n", "x"),
                Map.of("a", "\uD800"),
                Map.of("aa", most, "b", most, "c", most, "d", most))) {
            assertThatThrownBy(() -> Attributes.of(texts)).isInstanceOf(Refusal.class);
        }
    }

    private static Map<String, String> texts(SplittableRandom random, int most) {
        Map<String, String> texts = new HashMap<>();
        for (int keys = random.nextInt(most); keys > 0; keys--) {
            texts.put(TEXTS.get(random.nextInt(TEXTS.size())), TEXTS.get(random.nextInt(2)));
        }
        return texts;
    }
}
