package org.harbinger.protocol;

/** An outcome's {@code problem} may quote a device, and ends up in logs and terminals. */
public final class ProblemText {
    private static final int MOST_CHARACTERS = 200;

    private ProblemText() {}

    /** One short line, with no character that a terminal would act on. */
    public static String clean(String text) {
        StringBuilder line = new StringBuilder();
        text.codePoints().limit(MOST_CHARACTERS).forEach(c -> line.appendCodePoint(isPrintable(c) ? c : '?'));
        return line.toString();
    }

    private static boolean isPrintable(int codePoint) {
        return switch (Character.getType(codePoint)) {
            case Character.CONTROL,
                    Character.FORMAT,
                    Character.SURROGATE,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR -> false;
            default -> true;
        };
    }
}
