package org.harbinger.gateway;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The SenML record that a {@code value_path} such as {@code /0/v} leads into. Its {@code v} alone is not its value, and says nothing
 * of its age, so the base fields and the time must be applied.
 */
final class DeclaredRecord {
    private static final List<String> VALUE_LABELS = List.of("v", "vb", "vs");

    private DeclaredRecord() {}

    /** Empty if the value is in no such record. Devices send SenML under any content type, so it is known by its labels. */
    static Optional<Senml.Resolved> in(JsonNode root, ReplyFormat format) throws Unusable {
        JsonPointer path = format.valuePath();
        if (path == null
                || path.matches()
                || !VALUE_LABELS.contains(path.last().getMatchingProperty())
                || root.at(path).isMissingNode()
                || path.head().matches()
                || !root.at(path.head().head()).isArray()) {
            return Optional.empty();
        }
        JsonPointer pack = path.head().head();
        // The drafts of SenML, and LwM2M 1.0, have the base fields beside a list called e. A bv in that list is a
        // boolean.
        boolean isDraft = !pack.matches() && pack.last().matchesProperty("e");
        Stream<JsonNode> bases = isDraft
                ? Stream.of(root.at(pack.head()))
                : root.at(pack).valueStream().limit(path.head().last().getMatchingIndex());
        ObjectNode record = JsonNodeFactory.instance.objectNode();
        bases.forEach(earlier -> earlier.forEachEntry((label, field) -> {
            if (Senml.isBase(label) || label.endsWith("_")) {
                record.set(label, field);
            }
        }));
        // As in any declared reply, other members are ignored. SenML forbids that for those that end in an underscore.
        root.at(path.head()).forEachEntry((label, field) -> {
            if (Senml.isKnown(label) || label.endsWith("_")) {
                record.set(label, field);
            }
        });
        if (!record.has("n") && record.propertyNames().stream().noneMatch(Senml::isBase)) {
            return Optional.empty();
        }
        dropDeclaredTime(record, format);
        // The operator has seen which record it is, and its unit. A declared number may be in quotes.
        record.remove(List.of("n", "bn", "u", "bu"));
        if (record.path("v").isString() && Double.isFinite(JsonValues.number(record.path("v")))) {
            record.put("v", JsonValues.number(record.path("v")));
        }
        Senml.Resolved resolved =
                Senml.resolve(JsonNodeFactory.instance.arrayNode().add(record)).getFirst();
        if (record.has("bv")
                && path.last().matchesProperty("v")
                && !resolved.value().isNumber()) {
            throw new Unusable("has a SenML base value, and no one number to add to it");
        }
        return Optional.of(resolved);
    }

    /** A record's only time is read as any other declared one, if {@code time_path} names it. */
    private static void dropDeclaredTime(ObjectNode record, ReplyFormat format) {
        JsonPointer declared = format.timePath();
        if (declared != null && record.has("t") != record.has("bt")) {
            String label = record.has("t") ? "t" : "bt";
            if (declared.last().matchesProperty(label)) {
                record.remove(label);
            }
        }
    }
}
