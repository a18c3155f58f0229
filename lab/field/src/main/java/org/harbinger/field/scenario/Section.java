package org.harbinger.field.scenario;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import tools.jackson.databind.JsonNode;

/** One mapping of a scenario file. Each accessor checks its value, and each error names the key's whole path. */
final class Section {
    private final JsonNode node;
    private final String path;

    Section(JsonNode node, String path) {
        if (!node.isObject()) {
            throw new IllegalArgumentException((path.isEmpty() ? "the file" : path) + " must hold keys and values");
        }
        this.node = node;
        this.path = path;
    }

    /** Refuses any key but these. Called first, so that a misspelt key is reported as such and not as a missing one. */
    Section allowing(String... known) {
        for (String key : keys()) {
            if (!Arrays.asList(known).contains(key)) {
                throw error(key, "is not a known key; expected one of " + String.join(", ", known));
            }
        }
        return this;
    }

    List<String> keys() {
        return List.copyOf(node.propertyNames());
    }

    boolean has(String key) {
        return node.has(key);
    }

    Section section(String key) {
        return new Section(required(key), pathOf(key));
    }

    List<Section> sections(String key) {
        JsonNode list = required(key);
        if (!list.isArray()) {
            throw error(key, "must be a list");
        }
        List<Section> sections = new ArrayList<>();
        for (int i = 0; i < list.size(); i++) {
            sections.add(new Section(list.get(i), pathOf(key) + "[" + i + "]"));
        }
        return sections;
    }

    String text(String key) {
        JsonNode value = required(key);
        if (!value.isValueNode() || value.asString().isBlank()) {
            throw error(key, "must be text");
        }
        return value.asString();
    }

    String oneOf(String key, List<String> choices) {
        String text = text(key);
        if (!choices.contains(text)) {
            throw error(key, "must be one of " + String.join(", ", choices) + ", not '" + text + "'");
        }
        return text;
    }

    <E extends Enum<E>> E constant(String key, E[] constants) {
        List<String> spellings = Arrays.stream(constants).map(Event::spelling).toList();
        return constants[spellings.indexOf(oneOf(key, spellings))];
    }

    long wholeNumber(String key) {
        JsonNode value = required(key);
        if (!value.isIntegralNumber() || !value.canConvertToLong()) {
            throw error(key, "must be a whole number, not " + value);
        }
        return value.longValue();
    }

    int count(String key, int least, int most) {
        return (int) within(key, (double) wholeNumber(key), least, most);
    }

    OptionalInt optionalCount(String key, int least, int most) {
        return has(key) ? OptionalInt.of(count(key, least, most)) : OptionalInt.empty();
    }

    double number(String key, double least, double most) {
        return number(key, required(key), least, most);
    }

    OptionalDouble optionalNumber(String key, double least, double most) {
        return has(key) ? OptionalDouble.of(number(key, least, most)) : OptionalDouble.empty();
    }

    /** A list of numbers, empty if the key is absent. */
    List<Double> numbers(String key, double least, double most) {
        if (!has(key)) {
            return List.of();
        }
        JsonNode list = required(key);
        if (!list.isArray() || list.isEmpty()) {
            throw error(key, "must be a list of numbers, such as [1, 5]");
        }
        return list.valueStream().map(item -> number(key, item, least, most)).toList();
    }

    long millis(String key) {
        String text = text(key);
        try {
            return Durations.parseMillis(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(pathOf(key) + ": " + e.getMessage(), e);
        }
    }

    LocalDate date(String key) {
        try {
            return LocalDate.parse(text(key));
        } catch (DateTimeParseException e) {
            throw error(key, "must be a date, such as \"2022-01-09\"");
        }
    }

    long positiveMillis(String key) {
        long millis = millis(key);
        if (millis == 0) {
            throw error(key, "must be more than zero");
        }
        return millis;
    }

    IllegalArgumentException error(String key, String problem) {
        return new IllegalArgumentException(pathOf(key) + " " + problem);
    }

    private double number(String key, JsonNode value, double least, double most) {
        if (!value.isNumber()) {
            throw error(key, "must be a number, not " + value);
        }
        return within(key, value.asDouble(), least, most);
    }

    private double within(String key, double value, double least, double most) {
        if (!(value >= least && value <= most)) {
            throw error(key, "must be from " + plain(least) + " to " + plain(most) + ", not " + node.get(key));
        }
        return value;
    }

    private JsonNode required(String key) {
        if (!node.hasNonNull(key)) {
            throw error(key, "is missing");
        }
        return node.get(key);
    }

    private String pathOf(String key) {
        return path.isEmpty() ? key : path + "." + key;
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
