package org.harbinger.gateway;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a device says, in a reply or a message of its own, read by its {@link ReplyFormat}. Nothing is inferred from what a member is
 * called or looks like.
 *
 * <p>It is a bare number or boolean, or an object with the standard members: {@code value}, {@code time}, {@code
 * age}, {@code in_service}, {@code is_renting} and {@code out_of_service}. A declared path takes the place of the standard
 * members that have its job. Any other member might say that the value is wrong or old, so the payload is then not used,
 * unless a {@code value_path} shows that the operator has looked at it. The standard members then count in each object on
 * the way to the value, and so do SenML's around a {@link DeclaredRecord}. See journal/declared-replies.md.
 */
public final class Payload {
    private static final String VALUE = "value";
    private static final String TIME = "time";
    private static final String AGE = "age";
    private static final String OUT_OF_SERVICE = "out_of_service";
    private static final List<String> SERVICE_FLAGS = List.of("in_service", "is_renting", OUT_OF_SERVICE);

    /** Too old for any search to go by. */
    static final long UNKNOWN_AGE_MILLIS = 3_653 * 86_400_000L;

    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .build();

    private static final Pattern TEXT_OR_NON_NUMBER =
            Pattern.compile("(?is)\"(?:[^\"\\\\]++|\\\\.)*+\"?|(-?\\b(?:nan|inf|infinity|ovf))(?=\\s*+[,}\\]])");

    private final JsonNode root;
    private final ReplyFormat format;

    public Payload(JsonNode root, ReplyFormat format) {
        this.root = root;
        this.format = format;
    }

    /** With a value map and no path, the body may also be a bare word, such as {@code occupied}. */
    public static Payload of(byte[] body, ReplyFormat format) throws Unusable {
        if (format.valuePath() == null && !format.valueMap().isEmpty()) {
            JsonNode word = JSON.stringNode(new String(body, StandardCharsets.UTF_8));
            if (!Double.isNaN(format.valueMap().numberFor(word))) {
                return new Payload(word, format);
            }
        }
        return new Payload(parse(body), format);
    }

    public static JsonNode parse(byte[] body) throws Unusable {
        JsonNode root;
        try {
            root = JSON.readTree(withNonNumbersQuoted(body));
        } catch (JacksonException _) {
            throw new Unusable("is neither a number nor valid JSON");
        }
        // Jackson takes a binary 55 of two or four bytes for a 7 in UTF-16 or UTF-32.
        if (!root.isContainer() && new String(body, StandardCharsets.ISO_8859_1).contains("\0")) {
            throw new Unusable("is binary");
        }
        return root;
    }

    /** Firmware prints a failed measurement as {@code nan}, which must not cost the values beside it. As a text, it is still no value. */
    private static byte[] withNonNumbersQuoted(byte[] body) {
        return TEXT_OR_NON_NUMBER
                .matcher(new String(body, StandardCharsets.ISO_8859_1))
                .replaceAll(found -> found.group(1) == null ? "$0" : "\"$1\"")
                .getBytes(StandardCharsets.ISO_8859_1);
    }

    /** NaN if the device is out of service. */
    public double value() throws Unusable {
        List<String> undeclared = undeclaredMembers();
        if (!undeclared.isEmpty()) {
            throw new Unusable(
                    "needs a value_path, since it has the undeclared members " + String.join(", ", undeclared));
        }
        Boolean inService = inService();
        if (inService == null) {
            throw new Unusable("does not say plainly whether the device is in service, at "
                    + Objects.toString(format.inServicePath(), String.join(" or ", SERVICE_FLAGS)));
        }
        // The base value counts only for a number. A word goes to the value map as it is.
        JsonNode given = (inService ? DeclaredRecord.in(root, format) : Optional.<Senml.Resolved>empty())
                .map(Senml.Resolved::value)
                .filter(JsonNode::isNumber)
                .orElse(valueMember());
        if (inService && !format.valueMap().isEmpty() && !given.isMissingNode()) {
            double mapped = format.valueMap().numberFor(given);
            if (Double.isNaN(mapped)) {
                throw new Unusable("has a value that value_map does not list");
            }
            return mapped;
        }
        // A quoted number counts only where the operator has pointed at it.
        double value = given.isString() && format.valuePath() == null ? Double.NaN : JsonValues.numberOrBoolean(given);
        if (inService && !Double.isFinite(value)) {
            throw new Unusable("has no number or boolean at "
                    + Objects.toString(format.valuePath(), "its top or in value, and no value_path is declared"));
        }
        return inService ? value : Double.NaN;
    }

    /** False for a message about something else, such as the battery. Any other makes the last value old, even if it cannot be used. */
    public boolean speaksOfValue() {
        return !valueMember().isMissingNode() || Objects.equals(inService(), false);
    }

    public boolean isBoolean() {
        return valueMember().isBoolean() && format.valueMap().isEmpty();
    }

    /** How old it says that the value is. */
    public OptionalLong ageMillis() throws Unusable {
        OptionalLong ageMillis = Senml.ageMillis(senmlSeconds());
        for (JsonNode age : format.timePath() == null ? standard(AGE) : List.<JsonNode>of()) {
            double seconds = JsonValues.number(age);
            if (!(seconds >= 0)) {
                throw new Unusable("has an age that is not a number of seconds");
            }
            ageMillis = OptionalLong.of(ageMillis.orElse(0) + (long) Math.min(1000 * seconds, UNKNOWN_AGE_MILLIS));
        }
        return ageMillis;
    }

    /** When it says that the value was measured. */
    public OptionalLong takenMillis() throws Unusable {
        List<JsonNode> times = format.timePath() != null ? List.of(root.at(format.timePath())) : standard(TIME);
        OptionalLong takenMillis = times.stream()
                .flatMapToLong(time -> JsonValues.unixMillis(time).stream())
                .min();
        // In a vendor's own format, a "time" that is no date is not the standard member.
        if (takenMillis.isEmpty() && (format.timePath() != null || (format.valuePath() == null && root.has(TIME)))) {
            throw new Unusable("has no Unix time, or RFC 3339 time with an offset, at "
                    + Objects.toString(format.timePath(), "/" + TIME));
        }
        return LongStream.concat(takenMillis.stream(), Senml.unixMillis(senmlSeconds()).stream())
                .min();
    }

    private double senmlSeconds() throws Unusable {
        return DeclaredRecord.in(root, format).map(Senml.Resolved::seconds).orElse(0.0);
    }

    /** Each {@code time} that {@link #takenMillis} has passed over, and that may say that the value is old. */
    public List<JsonNode> unreadTimes() {
        return format.timePath() != null || format.measuresOnRequest()
                ? List.of()
                : standard(TIME).stream()
                        .filter(time -> JsonValues.unixMillis(time).isEmpty())
                        .toList();
    }

    private JsonNode valueMember() {
        return format.valuePath() != null ? root.at(format.valuePath()) : root.isObject() ? root.path(VALUE) : root;
    }

    private List<String> undeclaredMembers() {
        return format.valuePath() != null
                ? List.of()
                : root.propertyNames().stream()
                        .filter(name -> !isKnown(name))
                        .sorted()
                        .toList();
    }

    private boolean isKnown(String member) {
        return member.equals(VALUE)
                || (format.timePath() == null && (member.equals(TIME) || member.equals(AGE)))
                || (format.inServicePath() == null && SERVICE_FLAGS.contains(member))
                || Stream.of(format.timePath(), format.inServicePath())
                        .anyMatch(path -> path != null
                                && path.matchesProperty(member)
                                && path.tail().matches());
    }

    /** Null if the reply should say, and does not. */
    private @Nullable Boolean inService() {
        JsonPointer path = format.inServicePath();
        if (path != null) {
            JsonNode member = root.at(path);
            if (format.inServiceValue().isEmpty()) {
                return JsonValues.flag(member);
            }
            if (format.inServiceValue().equalsIgnoreCase("null")) {
                return isNothing(member);
            }
            return member.isMissingNode() ? null : holds(member, format.inServiceValue());
        }
        boolean inService = true;
        for (String name : SERVICE_FLAGS) {
            for (JsonNode member : standard(name)) {
                Boolean flag = JsonValues.flag(member);
                if (flag == null) {
                    return null;
                }
                inService &= name.equals(OUT_OF_SERVICE) ? !flag : flag;
            }
        }
        return inService;
    }

    /** The members of that name at the top of the reply and in each object around the value, the innermost first. */
    private List<JsonNode> standard(String name) {
        JsonPointer around = format.valuePath() == null
                ? JsonPointer.empty()
                : format.valuePath().head();
        return Stream.iterate(around, Objects::nonNull, JsonPointer::head)
                .map(holder -> root.at(holder).path(name))
                .filter(member -> !member.isMissingNode())
                .toList();
    }

    /** Many devices leave their error member out, or empty, while they work. */
    private static boolean isNothing(JsonNode member) {
        return member.isContainer()
                ? member.isEmpty()
                : member.isMissingNode() || member.asString("").isEmpty();
    }

    /** A spreadsheet saves false as FALSE, so case does not count. */
    private static boolean holds(JsonNode member, String text) {
        return member.isNumber()
                ? JsonValues.number(member) == JsonValues.numberIn(text)
                : text.equalsIgnoreCase(member.isString() ? member.stringValue() : member.toString());
    }
}
