package org.harbinger.lab.plain;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The members that end a JSON answer, after its rows. Parsing the rows of answers that nobody judges would cost the
 * load several times what answering costs the servers.
 *
 * @param isPage whether the answer is one of several pages
 * @param rest the text from the member {@code complete} on
 */
public record AnswerSummary(int inScope, boolean isPage, String rest) {
    private static final byte[] START = "],\"counts\":{\"in_scope\":".getBytes(US_ASCII);

    /** Looks in an answer, or in its last bytes. Null if they do not hold the whole summary. */
    public static @Nullable AnswerSummary find(byte[] bytes, int length) {
        for (int at = length - START.length; at >= 0; at--) {
            if (bytes[at] == ']' && Arrays.equals(bytes, at, at + START.length, START, 0, START.length)) {
                String text = new String(bytes, at + START.length, length - at - START.length, US_ASCII);
                int rest = text.indexOf(",\"complete\":");
                return rest < 0
                        ? null
                        : new AnswerSummary(
                                Integer.parseInt(text, 0, text.indexOf(','), 10),
                                text.contains("\"page_rows\":"),
                                text.substring(rest));
            }
        }
        return null;
    }

    /** An answer with this summary and no rows, which counts so many sensors as rejected. */
    public byte[] withoutRows(int counted) {
        return ("{\"candidates\":[],\"counts\":{\"rejected\":" + counted + "}" + rest).getBytes(US_ASCII);
    }
}
