package org.harbinger.api;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Reads a number from an attribute. "1,5" and "2 m" are no numbers, since a guess could set an alarm at the wrong level. */
final class PlainDecimal {
    private static final Pattern DECIMAL = Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d+)?");
    /** So many digits are exact as a double, and so is ten to that power. Their quotient then rounds as a parser does. */
    private static final int EXACT_DIGITS = 15;

    private PlainDecimal() {}

    /** NaN unless the text is a plain, finite decimal. A short one with no exponent or spaces takes no object. */
    static double parse(byte[] utf8, int from, int to) {
        boolean negative = from < to && utf8[from] == '-';
        long digits = 0;
        int count = 0;
        long scale = 0;
        for (int at = negative ? from + 1 : from; at < to; at++) {
            if (utf8[at] >= '0' && utf8[at] <= '9' && ++count <= EXACT_DIGITS) {
                digits = 10 * digits + (utf8[at] - '0');
                scale *= 10;
            } else if (utf8[at] == '.' && scale == 0) {
                scale = 1;
            } else {
                return parse(new String(utf8, from, to - from, StandardCharsets.UTF_8));
            }
        }
        double size = count == 0 ? Double.NaN : (double) digits / (double) Math.max(1, scale);
        return negative ? -size : size;
    }

    static double parse(String text) {
        String bare = text.strip();
        double number = DECIMAL.matcher(bare).matches() ? Double.parseDouble(bare) : Double.NaN;
        return Double.isFinite(number) ? number : Double.NaN;
    }
}
