package org.harbinger.transfer;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.harbinger.api.Attributes;
import org.harbinger.api.Refusal;
import org.harbinger.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the columns that hold no field as attributes, under their own names. What does not fit is left out and counted,
 * so that a long description does not keep a sensor from loading. For one thread.
 */
final class ExtraColumns {
    /** Where an export has them: a JSON object, as a property or in one cell. */
    private static final String EXPORTED = "attributes";

    private static final Pattern URL_WITH_LOGIN = Pattern.compile("(?is)\\s*+[a-z][a-z0-9+.-]*+://[^/?#@]*+@.*");

    /** It spares most cells the taking apart of their names. */
    private static final Pattern MAY_NAME_ACCESS = Pattern.compile("(?i)url|header");

    private static final Pattern WITH_DECIMAL_COMMA = Pattern.compile("-?\\d++,\\d++");
    private static final int MOST_NAMED = 40;

    private final @Nullable List<String> chosen;
    private final Set<String> kept = new LinkedHashSet<>();
    private final Set<String> almostNumbers = new LinkedHashSet<>();
    private final Set<String> notChosen = new LinkedHashSet<>();
    private final Map<String, Long> leftOut = new LinkedHashMap<>();

    /** Keeps only the {@code chosen} keys, or all if that is null. */
    ExtraColumns(@Nullable List<String> chosen) {
        this.chosen = chosen;
    }

    /** The row's changes to its sensor's attributes, in which a blank removes one. Null if it has none. */
    @Nullable
    Map<String, String> of(Row row) {
        if (row.others().isEmpty()) {
            return null;
        }
        Map<String, String> texts = new HashMap<>();
        for (int i = 0; i < row.others().size(); i++) {
            String name = row.layout().names().get(row.layout().others().get(i)).text();
            String text = row.others().get(i);
            if (name.equals(EXPORTED) && (text.startsWith("{") || text.isEmpty())) {
                unpack(text).forEach((key, value) -> add(key, value, true, texts));
            } else {
                add(keyOf(name), text, !keyOf(name).equals(name), texts);
            }
        }
        trim(texts);
        texts.keySet().forEach(key -> note(kept, key));
        return texts.isEmpty() ? null : texts;
    }

    void requireChosen(Source.Contents file) {
        List<String> keys = file.others().stream().map(ExtraColumns::keyOf).toList();
        for (String key : chosen == null || keys.contains(EXPORTED) ? List.<String>of() : chosen) {
            if (!keys.contains(key)) {
                throw new BadFile("--attributes names '" + key + "', but the other columns are " + keys);
            }
        }
    }

    void describe(ImportReport report) {
        if (!kept.isEmpty()) {
            report.note("Kept as attributes: %s.", CellText.printable(String.join(", ", kept), 400));
        }
        if (!almostNumbers.isEmpty()) {
            report.note(
                    "Warning: %s has numbers with a comma. They stay text, and a search that takes them as bounds leaves those sensors unchecked. Write 1.80 for 1,80.",
                    CellText.printable(String.join(", ", almostNumbers), 400));
        }
        if (!notChosen.isEmpty()) {
            report.note("Not kept: %s.", CellText.printable(String.join(", ", notChosen), 400));
        }
        if (!leftOut.isEmpty()) {
            String counts = leftOut.entrySet().stream()
                    .map(column -> (column.getKey().isEmpty() ? "an unnamed column" : column.getKey()) + " in "
                            + column.getValue() + " rows")
                    .collect(Collectors.joining(", "));
            report.note(
                    "Not kept, as too long, too many, unnamed or repeated: %s. Choose with --attributes.",
                    CellText.printable(counts, 400));
        }
    }

    static boolean isInExportedObject(String name) {
        return !keyOf(name).equals(name);
    }

    private static String keyOf(String name) {
        int start = name.startsWith("_") ? 1 : 0; // GBFS marks its extensions so.
        return name.startsWith(EXPORTED + ".", start) ? name.substring(start + EXPORTED.length() + 1) : name;
    }

    private static Map<String, String> unpack(String json) {
        try {
            byte[] wrapped =
                    ("{\"attributes\":" + (json.isEmpty() ? "{}" : json) + "}").getBytes(StandardCharsets.UTF_8);
            Map<String, String> texts = Fields.parse(wrapped).optionalTexts(EXPORTED);
            return texts == null ? Map.of() : texts;
        } catch (Refusal _) {
            throw Refusal.invalid(EXPORTED, "must be a JSON object of texts");
        }
    }

    private boolean isChosen(String key, String text, boolean unpacked) {
        return chosen == null ? !givesAccess(key, text, unpacked) : chosen.contains(key);
    }

    /**
     * A gateway reads its devices' addresses and logins from the same file. Any app can read attributes, and could then go round the
     * budget. An export's own attribute may well be called url, so that is held back only if it has a login.
     */
    private static boolean givesAccess(String key, String text, boolean unpacked) {
        if (!MAY_NAME_ACCESS.matcher(key).find()) {
            return !unpacked && URL_WITH_LOGIN.matcher(text).matches();
        }
        ColumnName name = ColumnName.of(key);
        boolean isUrl =
                ColumnName.of(name.unwrapped().text().split("\\.", 2)[0]).mentions(Column.URL);
        return name.mentions(Column.HTTP_HEADER)
                || (unpacked
                        ? isUrl && URL_WITH_LOGIN.matcher(text).matches()
                        : isUrl || URL_WITH_LOGIN.matcher(text).matches());
    }

    private void add(String key, String text, boolean unpacked, Map<String, String> texts) {
        if (!isChosen(key, text, unpacked)) {
            note(notChosen, key);
        } else if (texts.containsKey(key) || !Attributes.allows(key, text)) {
            leaveOut(key, text);
        } else {
            texts.put(key, text);
            if (WITH_DECIMAL_COMMA.matcher(text).matches()) {
                note(almostNumbers, key);
            }
        }
    }

    /** The longest go first, as the least likely to be filtered by. */
    private void trim(Map<String, String> texts) {
        while (!Attributes.haveRoomFor(texts)) {
            Map.Entry<String, String> longest = texts.entrySet().stream()
                    .max(Comparator.comparingInt((Map.Entry<String, String> entry) ->
                                    entry.getValue().length())
                            .thenComparing(Map.Entry::getKey))
                    .orElseThrow();
            leaveOut(longest.getKey(), longest.getValue());
            texts.remove(longest.getKey());
        }
    }

    private void leaveOut(String key, String text) {
        if (!text.isEmpty()) {
            leftOut.merge(leftOut.size() < MOST_NAMED || leftOut.containsKey(key) ? key : "others", 1L, Long::sum);
        }
    }

    private static void note(Set<String> names, String name) {
        if (names.size() < MOST_NAMED && !name.isEmpty()) {
            names.add(name);
        }
    }
}
