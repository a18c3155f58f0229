package org.harbinger.transfer;

import java.math.BigDecimal;
import java.math.MathContext;
import java.text.Normalizer;
import java.util.ArrayList;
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
    private static final String DATUM = "(?:a?od|asd|ald|am?sl|ahd|nap|nh?n|ngf|taw)";
    private static final Map<String, String> SPELLINGS = Map.ofEntries(
            Map.entry("m[eè]t(re|er|ro)s?|m/?" + DATUM, "m"),
            Map.entry("deci(metre|meter)s?", "dm"),
            Map.entry("mgm3|milligrams?/m3", "mg/m3"),
            Map.entry("[cz]enti(m[eè]tre|meter)s?", "cm"),
            Map.entry("milli(metre|meter)s?", "mm"),
            Map.entry("feet|foot", "ft"),
            Map.entry("inch(es)?", "in"),
            Map.entry("micrograms?(/|per)(cubicmeter|cubicmetre|m3)|ugm3|mcg/m3", "ug/m3"),
            Map.entry("percent|pct", "%"),
            Map.entry("ppbv|nmol/mol", "ppb"),
            Map.entry("ppmv|umol/mol", "ppm"),
            Map.entry("(°|deg(rees?)?)?(k|kelvins?)", "k"),
            Map.entry("(°|deg(rees?)?)?(c|celsius)", "°c"),
            Map.entry("(°|deg(rees?)?)?(f|fahrenheit)", "°f"));

    /** Each unit's size in the first of its family, for the advice in a message. */
    private static final List<Map<String, Double>> FAMILIES = List.of(
            Map.of("m", 1.0, "dm", 0.1, "cm", 0.01, "mm", 0.001, "ft", 0.3048, "in", 0.0254),
            Map.of("ug/m3", 1.0, "mg/m3", 1000.0, "ng/m3", 0.001));

    /** A scale of temperature, by the size of its degree in kelvins and what it reads as water freezes. */
    private record Scale(double degree, double freezing) {}

    private static final Map<String, Scale> TEMPERATURES =
            Map.of("°c", new Scale(1, 0), "°f", new Scale(5 / 9.0, 32), "k", new Scale(1, 273.15));

    private static final Set<String> OTHERS =
            Set.of("%", "ppm", "ppb", "cfs", "m3/s", "l/s", "hpa", "db", "aqi", "km", "kpa", "mbar", "psi", "mv");
    /** A word that makes another unit of the one beside it. */
    private static final Pattern COMPOUND = Pattern.compile("(?i)per|/.*|cubic|cu\\.?|square|sq\\.?|\\p{L}+[-−]\\d");

    private static final Pattern FACTOR = Pattern.compile(
            "(?i)\\b0[.,]0*1\\b|/\\s*+10++\\b|10\\^|\\b1e-?\\d|[x×*]\\s*+10++\\b|\\b10++\\s*+[x×*]|(ten|hundred|thousand)ths?");
    private static final Pattern SPACED_PER_CUBIC_METER = Pattern.compile("\\s++m\\^?[-−]3\\b");
    private static final Pattern PER_CUBIC_METER_IN_PROSE = Pattern.compile(
            "(?i)(?<=g|gram|grams)(?:[ ·⋅*]m\\^?[-−]3|(?: ?/ ?| per )(?:m\\^?3|cubic met(?:er|re)))\\b");
    private static final Pattern RUN_TOGETHER = Pattern.compile("(?<=level|stage|height|depth|value)(?=[cm]m\\b|ft\\b)"
            + "|(?<=\\b(?:[cm]m|ft))(?=\\d{4}\\b)|\\bper (?=gauge|station|site|sensor)");
    private static final Pattern MAY_BE_A_WORD = Pattern.compile("(?i)in|c|f|k|m");
    private static final Pattern BETWEEN_WORDS = Pattern.compile("[\\s,;:_()\\[\\]]++");

    /** Decimal, so that 341 cm is exactly 3.41 m. */
    private record Conversion(String rule, BigDecimal factor, BigDecimal offset) {}

    private final Map<String, Conversion> conversions = new HashMap<>();

    /** Each rule is {@code UNIT=FACTOR}, with {@code +OFFSET} or {@code -OFFSET}. One without a unit is for rows with none. */
    public Units(List<String> rules) {
        for (String rule : rules) {
            Matcher parts = RULE.matcher(rule.strip());
            Refusal.require(parts.matches(), "--convert", "must be like cm=0.01, F=0.5556-17.78 or 0.01");
            Refusal.require(new BigDecimal(parts.group(2)).signum() != 0, "--convert", "must not have a factor of 0");
            Conversion earlier = conversions.put(
                    canonical(parts.group(1) == null ? "" : parts.group(1)),
                    new Conversion(
                            rule,
                            new BigDecimal(parts.group(2)),
                            parts.group(3) == null ? BigDecimal.ZERO : new BigDecimal(parts.group(3))));
            Refusal.require(earlier == null || earlier.rule.equals(rule), "--convert", "has two rules for one unit");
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

    /** A regular expression for the units that have several spellings, or no others like them. */
    static String spellings() {
        return String.join("|", SPELLINGS.keySet()) + "|" + String.join("|", OTHERS);
    }

    /** Whether a word in a column's name is surely a unit. */
    static boolean isUnit(String word) {
        String unit = canonical(word);
        return OTHERS.contains(unit)
                || TEMPERATURES.containsKey(unit)
                || FAMILIES.stream().anyMatch(family -> family.containsKey(unit));
    }

    /** Whether a unit's spelling, among other words, is as likely to be one of them. */
    static boolean mayBeAWord(String unit) {
        return MAY_BE_A_WORD.matcher(unit).matches();
    }

    /** Whether two units are known to measure one quantity. */
    static boolean areComparable(String one, String other) {
        List<String> both = List.of(canonical(one), canonical(other));
        return TEMPERATURES.keySet().containsAll(both)
                || FAMILIES.stream().anyMatch(family -> family.keySet().containsAll(both));
    }

    /** The unit in a text such as "cm above datum" or "level in ft". Empty if it has none that is known. */
    static String within(String text) {
        if (isUnit(text)) {
            return text;
        }
        String joined = PER_CUBIC_METER_IN_PROSE.matcher(text).replaceAll("/m3");
        String spaced = RUN_TOGETHER.matcher(joined).replaceAll(" ");
        List<String> words = BETWEEN_WORDS
                .splitAsStream(SPACED_PER_CUBIC_METER.matcher(spaced).replaceAll("/m3"))
                .filter(word -> !word.isEmpty())
                .toList();
        List<String> found = new ArrayList<>();
        for (int i = 0; i < words.size() && words.stream().noneMatch(COMPOUND.asMatchPredicate()); i++) {
            String ratio = i + 1 < words.size() ? words.get(i) + "/" + words.get(i + 1) : "";
            boolean quantity =
                    !found.isEmpty() && Character.isDigit(words.get(i - 1).charAt(0));
            if (isUnit(ratio)) {
                found.add(ratio);
            } else if (isUnit(words.get(i))
                    && !quantity
                    && (ratio.isEmpty() || !words.get(i).equalsIgnoreCase("in"))) {
                found.add(words.get(i));
            }
        }
        if (found.isEmpty()) {
            return "";
        }
        // With a factor, or another unit of the same quantity, only the whole text says what is meant.
        String unit = found.getFirst();
        boolean rival = found.stream()
                .anyMatch(
                        other -> areComparable(unit, other) && !canonical(unit).equals(canonical(other)));
        return rival || FACTOR.matcher(text).find() ? text : unit;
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
                return "--convert " + unit + "=" + rounded(size / wantedSize);
            }
        }
        Scale scale = TEMPERATURES.get(from);
        Scale wantedScale = TEMPERATURES.get(to);
        if (scale != null && wantedScale != null) {
            double factor = scale.degree / wantedScale.degree;
            double offset = wantedScale.freezing - factor * scale.freezing;
            return "--convert " + unit + "=" + rounded(factor) + (offset < 0 ? "" : "+") + rounded(offset);
        }
        return "--convert '" + unit + "=FACTOR' (1 if they are the same)";
    }

    private static String rounded(double number) {
        return new BigDecimal(number, MathContext.DECIMAL32)
                .stripTrailingZeros()
                .toPlainString();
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
