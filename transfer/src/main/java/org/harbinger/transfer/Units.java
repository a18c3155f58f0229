package org.harbinger.transfer;

import java.math.BigDecimal;
import java.math.MathContext;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;

/** Tells whether two spellings are one unit, and converts values as the operator asks. It never converts unasked. */
public final class Units {
    private static final String NUMBER = "\\d++(?:\\.\\d++)?";
    private static final Pattern RULE = Pattern.compile("(?:(.*)=)?(-?" + NUMBER + ")([+-]" + NUMBER + ")?");
    private static final Pattern PER_CUBIC_METER = Pattern.compile("\\.?m[-−]3$");
    private static final Map<String, String> SPELLINGS = Map.of(
            "(metre|meter)s?|maod|masd|mald", "m",
            "centi(metre|meter)s?", "cm",
            "milli(metre|meter)s?", "mm",
            "feet|foot", "ft",
            "inch(es)?", "in",
            "micrograms?(/|per)(cubicmeter|cubicmetre|m3)|ugm3", "ug/m3",
            "percent|pct", "%",
            "(°|deg(rees?)?)?(c|celsius)", "°c",
            "(°|deg(rees?)?)?(f|fahrenheit)", "°f");

    /** Each unit's size in the first of its family, for the advice in a message. */
    private static final List<Map<String, Double>> FAMILIES = List.of(
            Map.of("m", 1.0, "cm", 0.01, "mm", 0.001, "ft", 0.3048, "in", 0.0254),
            Map.of("ug/m3", 1.0, "mg/m3", 1000.0, "ng/m3", 0.001));

    private static final Set<String> OTHERS = Set.of(
            "%", "°c", "°f", "ppm", "ppb", "cfs", "m3/s", "l/s", "hpa", "db", "aqi", "km", "kpa", "mbar", "psi", "mv");
    /** A word that makes another unit of the one beside it. */
    private static final Pattern COMPOUND = Pattern.compile("(?i)per|/.*|cubic|cu\\.?|square|sq\\.?|\\p{L}+[-−]\\d");

    private static final Pattern BETWEEN_WORDS = Pattern.compile("[\\s,;:_]++");

    /** Decimal, so that 341 cm is exactly 3.41 m. */
    private record Conversion(String rule, BigDecimal factor, BigDecimal offset) {}

    private final Map<String, Conversion> conversions = new HashMap<>();

    /** Each rule is {@code UNIT=FACTOR}, with {@code +OFFSET} or {@code -OFFSET}. One without a unit is for rows with none. */
    public Units(List<String> rules) {
        for (String rule : rules) {
            Matcher parts = RULE.matcher(rule.strip());
            Refusal.require(parts.matches(), "--convert", "must be like cm=0.01, F=0.5556-17.78 or 0.01");
            conversions.put(
                    canonical(parts.group(1) == null ? "" : parts.group(1)),
                    new Conversion(
                            rule,
                            new BigDecimal(parts.group(2)),
                            parts.group(3) == null ? BigDecimal.ZERO : new BigDecimal(parts.group(3))));
        }
    }

    static String canonical(String unit) {
        String plain = Normalizer.normalize(unit, Normalizer.Form.NFKC)
                .toLowerCase(Locale.ROOT)
                .replace('μ', 'u')
                .replaceAll("[\\s^]", "");
        String divided = PER_CUBIC_METER.matcher(plain).replaceFirst("/m3");
        return SPELLINGS.entrySet().stream()
                .filter(spelling -> divided.matches(spelling.getKey()))
                .map(Map.Entry::getValue)
                .findAny()
                .orElse(divided);
    }

    /** Whether a word in a column's name is surely a unit. */
    static boolean isUnit(String word) {
        String unit = canonical(word);
        return OTHERS.contains(unit) || FAMILIES.stream().anyMatch(family -> family.containsKey(unit));
    }

    /** The unit in a text such as "cm above datum" or "level in ft". Empty if it has none that is known. */
    static String within(String text) {
        if (isUnit(text)) {
            return text;
        }
        List<String> words = BETWEEN_WORDS.splitAsStream(text).toList();
        for (int i = 0; i < words.size() && words.stream().noneMatch(COMPOUND.asMatchPredicate()); i++) {
            String ratio = i + 1 < words.size() ? words.get(i) + "/" + words.get(i + 1) : "";
            if (isUnit(ratio)) {
                return ratio;
            } else if (isUnit(words.get(i)) && (ratio.isEmpty() || !words.get(i).equalsIgnoreCase("in"))) {
                return words.get(i);
            }
        }
        return "";
    }

    /** The unit that a text states: all of it if a rule names that, or else the one {@link #within} it. */
    String statedBy(String text) {
        if (text.isEmpty() || converts(canonical(text))) {
            return text;
        }
        return BETWEEN_WORDS
                .splitAsStream(text)
                .filter(word -> within(text).isEmpty() && !word.isEmpty() && converts(canonical(word)))
                .findFirst()
                .orElse(within(text));
    }

    /** Refuses a rule that applies to none of the canonical {@code stated} units, since its values would stay as they are. */
    void requireEachUsed(Set<String> stated) {
        conversions.forEach((unit, conversion) -> {
            if (!stated.contains(unit)) {
                throw new BadFile("--convert " + conversion.rule + " applies to no row. The file states "
                        + stated.stream()
                                .map(each -> each.isEmpty() ? "no unit" : each)
                                .sorted()
                                .toList()
                        + "; name the unit as the file does, or give the factor alone for rows that state none");
            }
        });
    }

    /** The option that would turn {@code unit} into {@code wanted}. */
    static String advice(String unit, String wanted) {
        String from = canonical(unit);
        String to = canonical(wanted);
        for (Map<String, Double> family : FAMILIES) {
            Double size = family.get(from);
            Double wantedSize = family.get(to);
            if (size != null && wantedSize != null) {
                BigDecimal factor =
                        BigDecimal.valueOf(size).divide(BigDecimal.valueOf(wantedSize), MathContext.DECIMAL32);
                return "--convert " + unit + "=" + factor.stripTrailingZeros().toPlainString();
            }
        }
        return "--convert '" + unit + "=FACTOR' (1 if they are the same)";
    }

    boolean converts(String canonicalUnit) {
        return conversions.containsKey(canonicalUnit);
    }

    double convert(double value, String canonicalUnit) {
        Conversion rule = conversions.get(canonicalUnit);
        return rule == null || !Double.isFinite(value)
                ? value
                : BigDecimal.valueOf(value)
                        .multiply(rule.factor)
                        .add(rule.offset)
                        .doubleValue();
    }
}
