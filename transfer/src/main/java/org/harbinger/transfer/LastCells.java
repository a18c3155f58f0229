package org.harbinger.transfer;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the last cells of the rows so far show about one in which the file ends, with no line break. */
final class LastCells {
    private static final int FEWEST_TELLING = 20;
    private static final int MOST_WORDS = 100;
    private static final Pattern NUMERIC = Pattern.compile("[\\d\\s.,:+TZ/-]++");
    private static final Pattern FRACTION = Pattern.compile("[.,](\\d++)");

    /** Further decimals of a degree are worth 11 cm at most. */
    private static final Pattern FINE_COORDINATE = Pattern.compile("(\\s*+-?\\d{1,3})[.,]\\d{6,}+");

    private final Set<String> words = new HashSet<>();
    private String previous = "";
    private long rows;
    private boolean allNumeric = true;
    private int fewestChars = Integer.MAX_VALUE;
    private int mostChars;
    private int fewestDecimals = Integer.MAX_VALUE;

    /** Counted to the cell's end, so that an exponent or a hemisphere is among them. */
    private int mostCharsAfterMark;

    void add(String cell) {
        rows++;
        previous = cell;
        allNumeric &= isNumeric(cell);
        fewestChars = Math.min(fewestChars, cell.length());
        mostChars = Math.max(mostChars, cell.length());
        fewestDecimals = Math.min(fewestDecimals, decimals(cell));
        mostCharsAfterMark = Math.max(mostCharsAfterMark, charsAfterMark(cell));
        if (words.size() <= MOST_WORDS) {
            words.add(cell);
        }
    }

    /** Whether a cell could only be the start of one that is unlike all of many others. */
    boolean showWhole(String cell) {
        boolean knownWord = words.size() <= MOST_WORDS
                && words.contains(cell)
                && cell.chars().noneMatch(Character::isDigit)
                && words.stream().filter(word -> word.startsWith(cell)).count() == 1;
        boolean fraction = isNumeric(cell) && decimals(cell) > 0;
        boolean longest = fraction ? charsAfterMark(cell) >= mostCharsAfterMark : cell.length() >= mostChars;
        return rows >= FEWEST_TELLING && (knownWord || longest);
    }

    /** Whether a coordinate can lack only decimals that move nothing. A lost exponent would change its whole degrees. */
    boolean showFineCoordinate(String cell) {
        Matcher fine = FINE_COORDINATE.matcher(cell);
        return allNumeric && fine.matches() && previous.startsWith(cell.substring(0, fine.end(1) + 1));
    }

    boolean showShortNumber(String cell) {
        return rows >= FEWEST_TELLING && allNumeric && cell.length() < fewestChars;
    }

    /** {@code other} is the row's other coordinate. */
    boolean showShortCoordinate(String cell, String other) {
        return rows > 0 && decimals(cell) < Math.min(decimals(other), fewestDecimals);
    }

    private static boolean isNumeric(String cell) {
        return !cell.isBlank() && NUMERIC.matcher(cell).matches();
    }

    private static int decimals(String cell) {
        Matcher fraction = FRACTION.matcher(cell);
        return fraction.find() ? fraction.group(1).length() : 0;
    }

    private static int charsAfterMark(String cell) {
        Matcher fraction = FRACTION.matcher(cell);
        return fraction.find() ? cell.length() - fraction.start(1) : 0;
    }
}
