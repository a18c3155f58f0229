package org.harbinger.gateway;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** What each value that a device may send stands for, such as 0 for a parking bay's {@code occupied}. If it is empty, numbers stand for themselves. */
public record ValueMap(Map<String, Double> numbers) {
    public static final ValueMap NONE = new ValueMap(Map.of());

    /**
     * Takes pairs such as {@code 1=0,0=1}, or nothing.
     *
     * @throws IllegalArgumentException with a message for the operator
     */
    public static ValueMap parse(String text) {
        if (text.isBlank()) {
            return NONE;
        }
        Map<String, Double> numbers = new HashMap<>();
        for (String pair : text.split("[,;]", -1)) {
            String[] sides = pair.split("=", -1);
            double number = sides.length == 2 ? JsonValues.numberIn(sides[1].strip()) : Double.NaN;
            if (!Double.isFinite(number) || sides[0].isBlank()) {
                throw new IllegalArgumentException("value_map must be like 1=0,0=1 or occupied=0,free=1");
            }
            if (numbers.put(keyOf(sides[0]), number) != null) {
                throw new IllegalArgumentException(
                        "value_map lists one value twice; true is the same as 1, and false as 0");
            }
        }
        return new ValueMap(Map.copyOf(numbers));
    }

    public boolean isEmpty() {
        return numbers.isEmpty();
    }

    /** NaN for a value that is not listed, since the rest of a device's scale is then unknown. */
    double numberFor(JsonNode given) {
        return given.isNumber() || given.isBoolean() || given.isString()
                ? numbers.getOrDefault(keyOf(given.asString()), Double.NaN)
                : Double.NaN;
    }

    /** One spelling for each number, quoted or not, and for a word in any case. */
    private static String keyOf(String text) {
        String word = text.strip().toLowerCase(Locale.ROOT);
        double number = switch (word) {
            case "true" -> 1;
            case "false" -> 0;
            default -> JsonValues.numberIn(word);
        };
        return Double.isNaN(number) ? word : Double.toString(number);
    }
}
