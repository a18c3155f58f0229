package org.harbinger.transfer;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a column or property, in the forms by which it is compared.
 *
 * @param text as the file has it; a nested property's is its path, as in {@code position.lat}
 * @param words in lower case, without the remark. A mark between digits counts, so pm1.0 is not pm10.
 * @param remark what is in brackets, often a unit or a zone
 */
record ColumnName(String text, List<String> words, String remark) {
    private static final Pattern REMARK = Pattern.compile("[(\\[](.*)[)\\]]");
    private static final Pattern BETWEEN_DIGITS = Pattern.compile("(?<=\\d)[^\\p{L}\\p{N}]+(?=\\d)");
    private static final Pattern WORD_BREAK =
            Pattern.compile("(?:[^\\p{L}\\p{N}.]|(?<!\\d)\\.|\\.(?!\\d))++|(?<=\\p{Ll})(?=\\p{Lu})");

    /** Objects that only group a record's own fields. Any other may describe something else, as {@code owner.id} does. */
    private static final Set<String> WRAPPERS = Set.of(("properties attributes fields meta metadata data info payload"
                    + " station sensor device location position coordinates coords geo geometry point"
                    + " reading measurement observation result")
            .split(" "));

    static ColumnName of(String text) {
        Matcher remark = REMARK.matcher(Normalizer.normalize(text, Normalizer.Form.NFC));
        String inBrackets = remark.find() ? remark.group(1).strip() : "";
        String bare = BETWEEN_DIGITS.matcher(remark.replaceAll(" ")).replaceAll(".");
        List<String> words = Arrays.stream(WORD_BREAK.split(bare))
                .filter(word -> !word.isEmpty())
                .map(word -> word.toLowerCase(Locale.ROOT))
                .toList();
        return new ColumnName(text, words, inBrackets);
    }

    String plain() {
        return String.join("", words);
    }

    /** Whether the operator, who typed {@code asked}, can have meant this column. */
    boolean answersTo(ColumnName asked) {
        return plain().equals(asked.plain()) && (asked.remark.isEmpty() || asked.remark.equalsIgnoreCase(remark));
    }

    /** Whether it is that column, or a part of it, at any depth, as in {@code config.value_map.1}. */
    boolean mentions(Column column) {
        return Arrays.stream(text.split("\\.")).anyMatch(part -> column.isOwn(of(part).plain()));
    }

    /** The name inside its wrappers, as {@code lat} in {@code position.lat}. */
    ColumnName unwrapped() {
        int dot = text.indexOf('.');
        return dot > 0 && WRAPPERS.contains(text.substring(0, dot).toLowerCase(Locale.ROOT))
                ? of(text.substring(dot + 1)).unwrapped()
                : this;
    }
}
