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
 * The rows that were commented out of an export with a mark other than #. An export writes an id such as {@code //a}
 * as it is, so only the registry can tell: it has {@code a} at that place, and no {@code //a}.
 */
final class CommentedIds {
    private static final Pattern MARKED = Pattern.compile("(?:(?://++|/\\*++|;++|%++\\s)\\s*+)+(.+)");

    private final List<String> allowed;
    private final String prefix;

    /** By marked id, the row, and the id that it may stand for. */
    private final Map<String, Suspect> suspects = new HashMap<>();

    private record Suspect(SensorDraft draft, String bareId) {}

    CommentedIds(List<String> allowed, String prefix) {
        this.allowed = allowed;
        this.prefix = prefix;
    }

    void note(Row row, SensorDraft draft) {
        String id = draft.id().substring(prefix.length());
        Matcher marked = MARKED.matcher(id);
        if (marked.matches() && Drafts.isExported(row.cells().keySet()) && !allowed.contains(id)) {
            String cell = marked.group(1);
            String unquoted =
                    cell.startsWith("\"") ? CsvHeader.cellsOf(cell, ',').getFirst() : cell;
            suspects.put(draft.id(), new Suspect(draft, prefix + CellText.unguard(unquoted)));
        }
    }

    /** Once all rows are noted, and before any is sent, keeps the suspects that the registry bears out. */
    void settle(ClusterRegistry registry) {
        List<Suspect> all = List.copyOf(suspects.values());
        for (int from = 0; from < all.size(); from += Operator.BATCH_ROWS) {
            List<Suspect> batch = all.subList(from, Math.min(all.size(), from + Operator.BATCH_ROWS));
            Map<String, Sensor> marked =
                    registry.find(batch.stream().map(each -> each.draft.id()).toList());
            Map<String, Sensor> bare =
                    registry.find(batch.stream().map(Suspect::bareId).distinct().toList());
            for (Suspect suspect : batch) {
                Sensor meant = bare.get(suspect.bareId);
                if (meant == null || !suspect.draft.couldBe(meant) || marked.containsKey(suspect.draft.id())) {
                    suspects.remove(suspect.draft.id());
                }
            }
        }
    }

    void requireUncommented(SensorDraft draft) {
        Refusal.require(
                !suspects.containsKey(draft.id()),
                "row",
                "seems to be a registered sensor's, commented out; give its mark to --comment if so, or else give its id to --allow-id");
    }
}
