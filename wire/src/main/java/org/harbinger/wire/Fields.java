package org.harbinger.wire;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The fields of a JSON object that a user sent. Every method refuses a bad one by name. Null counts as absent. */
public final class Fields {
    /**
     * A token can take thirty times its text, and the parser keeps thousands of names for good. The largest look-up has a
     * fifth of these tokens, and all of a sensor's attributes fit in one such name.
     */
    private static final JsonMapper PARSER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(Json.MAX_DEPTH)
                            .maxTokenCount(50_000)
                            .maxNameLength(1_024)
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .build();

    private final JsonNode object;

    private Fields(JsonNode object) {
        this.object = object;
    }

    public static Fields parse(byte[] json) {
        return parse(json, 0, json.length);
    }

    public static Fields parse(byte[] json, int from, int to) {
        try {
            JsonNode node = PARSER.readTree(json, from, to - from);
            Refusal.require(node.isObject(), "body", "must be a JSON object");
            return new Fields(node);
        } catch (JacksonException e) {
            throw notJson(e);
        }
    }

    /** It leaves out the parser's advice on its own settings, which no user can follow. */
    public static Refusal notJson(JacksonException flaw) {
        return Refusal.invalid(
                "body",
                "is not valid JSON: "
                        + String.valueOf(flaw.getOriginalMessage()).replaceFirst(": enable `.*", ""));
    }

    /** Reads a parameter that holds a JSON object, each of whose members is a text or a list of texts. */
    static void parseTexts(String name, String json, Map<String, String> texts, Map<String, List<String>> lists) {
        try {
            JsonNode members = PARSER.readTree(json);
            if (members.isObject()) {
                members.forEachEntry((key, value) -> {
                    if (value.isArray() && !value.isEmpty()) {
                        lists.put(
                                key,
                                value.valueStream()
                                        .map(one -> textOf(name, one))
                                        .toList());
                    } else {
                        texts.put(key, textOf(name, value));
                    }
                });
                return;
            }
        } catch (JacksonException ignored) {
            // The message below says more than the parser's.
        }
        throw Refusal.invalid(name, "must be a JSON object of texts, such as {\"accessible\": \"yes\"}");
    }

    private static String textOf(String name, JsonNode value) {
        Refusal.require(!value.isContainer(), name, "must not hold an object, an empty list or a list of lists");
        return value.isNull() ? "" : spell(value);
    }

    public Fields allowOnly(List<String> known) {
        for (String name : object.propertyNames()) {
            if (!known.contains(name)) {
                throw Refusal.invalid(name, "is not a field here; the fields are " + String.join(", ", known));
            }
        }
        return this;
    }

    public boolean has(String name) {
        return object.hasNonNull(name);
    }

    /** A string, or a whole number taken as its digits: feeds write the same id both ways. */
    public String id(String name) {
        return required(name).isIntegralNumber() ? required(name).asString() : text(name);
    }

    /** The id from the request's path if it has one, which the body may then repeat but not contradict. */
    public String id(String name, @Nullable String fromPath) {
        if (fromPath == null) {
            return id(name);
        }
        Refusal.require(!has(name) || id(name).equals(fromPath), name, "differs from the one in the path");
        return fromPath;
    }

    public String text(String name) {
        Refusal.require(required(name).isString(), name, "must be a string");
        return required(name).stringValue();
    }

    public String text(String name, String fallback) {
        return has(name) ? text(name) : fallback;
    }

    public double number(String name) {
        JsonNode node = required(name);
        double number = node.isNumber() ? node.numberValue().doubleValue() : Double.NaN;
        Refusal.require(Double.isFinite(number), name, "must be a number");
        return number;
    }

    public double number(String name, double fallback) {
        return has(name) ? number(name) : fallback;
    }

    public long wholeNumber(String name) {
        JsonNode node = required(name);
        Refusal.require(node.isIntegralNumber() && node.canConvertToLong(), name, "must be a whole number");
        return node.longValue();
    }

    public int integer(String name, int fallback) {
        double number = number(name, fallback);
        Refusal.require(number == (int) number, name, "must be a whole number under 2^31");
        return (int) number;
    }

    public boolean flag(String name, boolean fallback) {
        Refusal.require(!has(name) || required(name).isBoolean(), name, "must be true or false");
        return has(name) ? required(name).booleanValue() : fallback;
    }

    public @Nullable Boolean optionalFlag(String name) {
        return has(name) ? flag(name, false) : null;
    }

    public List<Double> numbers(String name) {
        JsonNode array = required(name);
        Refusal.require(
                array.isArray() && array.valueStream().allMatch(JsonNode::isNumber), name, "must be a list of numbers");
        return array.valueStream().map(node -> node.numberValue().doubleValue()).toList();
    }

    public byte[] base64(String name) {
        try {
            return Base64.getDecoder().decode(text(name));
        } catch (IllegalArgumentException e) {
            throw Refusal.invalid(name, "must be Base64");
        }
    }

    public long timeMillis(String name) {
        try {
            return Instant.parse(required(name).isString() ? text(name) : "").toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw Refusal.invalid(name, "must be a time like 2027-01-04T08:01:10Z");
        }
    }

    public Fields object(String name) {
        Refusal.require(required(name).isObject(), name, "must be a JSON object");
        return new Fields(required(name));
    }

    /** An object of texts. A number or flag is taken as text, without an exponent, and null as empty. */
    public @Nullable Map<String, String> optionalTexts(String name) {
        if (!has(name)) {
            return null;
        }
        Map<String, String> texts = new HashMap<>();
        object(name).object.forEachEntry((key, value) -> {
            Refusal.require(!value.isContainer(), name, "must not hold a list or an object");
            texts.put(key, value.isNull() ? "" : spell(value));
        });
        return texts;
    }

    private static String spell(JsonNode value) {
        String text = value.asString();
        return value.isDouble() && text.contains("E")
                ? new BigDecimal(text).stripTrailingZeros().toPlainString()
                : text;
    }

    public List<String> texts(String name) {
        JsonNode array = required(name);
        boolean valid = array.isArray() && array.valueStream().allMatch(JsonNode::isString);
        Refusal.require(valid, name, "must be a list of strings");
        return array.valueStream().map(JsonNode::stringValue).toList();
    }

    private JsonNode required(String name) {
        Refusal.require(has(name), name, "is required");
        return object.get(name);
    }
}
