package org.harbinger.wire;

import java.nio.charset.StandardCharsets;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds which sensor a pushed line is about, and when, although the line is not JSON. Programs print a failed measurement in many ways. */
public final class BrokenLines {
    private static final String TEXT = "\"(?:[^\"\\\\]++|\\\\.)*+\"";

    /** A member that is wanted, any other text, or a bracket. A text that is cut off runs to the end, so nothing is scanned twice. */
    private static final Pattern TOKEN = Pattern.compile(
            "(\"(?:id|taken_at|taken_until|as_of)\"\\s*+:\\s*+(?:" + TEXT + "|-?\\d++(?=\\s*+[,}])))|" + TEXT
                    + "?|([{\\[])|([}\\]])",
            Pattern.DOTALL);

    private BrokenLines() {}

    /** The line's own {@code id} and times. Throws a {@link org.harbinger.api.Refusal} if one is there twice. */
    public static Fields idAndTimes(byte[] body, int from, int to) {
        StringJoiner members = new StringJoiner(",", "{", "}");
        Matcher token = TOKEN.matcher(new String(body, from, to - from, StandardCharsets.ISO_8859_1));
        for (int depth = 0; token.find(); ) {
            depth += token.group(2) != null ? 1 : token.group(3) != null ? -1 : 0;
            if (depth == 1 && token.group(1) != null) {
                members.add(token.group(1));
            }
        }
        return Fields.parse(members.toString().getBytes(StandardCharsets.ISO_8859_1));
    }
}
