package org.harbinger.transfer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.client.Operator;

/**
 * The rows whose id is another with a mark added: a comment's mark in an export, or an invisible one at its edge in any file. Any
 * text can be a true id, and an export writes {@code //a} as it is, so only the registry can tell. An id that is registered is true.
 * So is one in an export, unless the registry has the sensor without the mark at that place.
 */
final class MarkedIds {
    private static final Pattern MARKED = Pattern.compile("(?:(?://++|/\\*++|;++|%++\\s)\\s*+)+(.+)");

    /** Byte-order marks, spaces of no width, soft hyphens and marks of direction. Joiners can end a word, and are not among them. */
    private static final String INVISIBLE =
            "[\\uFEFF\\u00AD\\u200B\\u200E\\u200F\\u202A-\\u202E\\u2060\\u2066-\\u2069]++";

    private static final Pattern INVISIBLE_EDGE = Pattern.compile("\\A" + INVISIBLE + "|" + INVISIBLE + "\\z");

    private final List<String> allowed;
    private final String prefix;

    /** By marked id, the row, and the id that it may stand for. */
    private final Map<String, Suspect> suspects = new HashMap<>();

    private record Suspect(SensorDraft draft, String bareId, boolean exported, boolean commented) {}

    MarkedIds(List<String> allowed, String prefix) {
        this.allowed = allowed;
        this.prefix = prefix;
    }

    void note(Row row, SensorDraft draft) {
        String id = draft.id().substring(prefix.length());
        boolean exported = Column.isExported(row.cells().keySet());
        Matcher marked = MARKED.matcher(id);
        boolean commented = exported && marked.matches();
        String cell = commented ? marked.group(1) : INVISIBLE_EDGE.matcher(id).replaceAll("");
        if (!cell.equals(id) && !allowed.contains(id)) {
            String unquoted =
                    cell.startsWith("\"") ? CsvHeader.cellsOf(cell, ',').getFirst() : cell;
            suspects.put(draft.id(), new Suspect(draft, prefix + CellText.unguard(unquoted), exported, commented));
        }
    }

    /** Once all rows are noted, and before any is sent, keeps the suspects that the registry bears out. */
    void settle(ClusterRegistry registry) {
        List<Suspect> all = List.copyOf(suspects.values());
        for (int from = 0; from < all.size(); from += Operator.BATCH_ROWS) {
            List<Suspect> batch = all.subList(from, Math.min(all.size(), from + Operator.BATCH_ROWS));
            Map<String, Sensor> marked =
                    registry.find(batch.stream().map(each -> each.draft.id()).toList());
            Map<String, Sensor> bare = registry.find(batch.stream()
                    .map(Suspect::bareId)
                    .filter(id -> !id.isEmpty())
                    .distinct()
                    .toList());
            for (Suspect suspect : batch) {
                Sensor meant = bare.get(suspect.bareId);
                boolean hasTwin = meant != null && suspect.draft.couldBe(meant);
                if ((suspect.exported && !hasTwin) || marked.containsKey(suspect.draft.id())) {
                    suspects.remove(suspect.draft.id());
                }
            }
        }
    }

    void requireTrueId(SensorDraft draft) {
        Suspect suspect = suspects.get(draft.id());
        if (suspect != null) {
            throw suspect.commented
                    ? Refusal.invalid(
                            "row",
                            "seems to be a registered sensor's, commented out; give its mark to --comment if so, or else give its id to --allow-id")
                    : Refusal.invalid(
                            "id",
                            "starts or ends with an invisible mark, such as a byte-order mark; take that out, or give the id to --allow-id");
        }
    }
}
