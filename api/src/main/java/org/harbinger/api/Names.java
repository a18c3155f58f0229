package org.harbinger.api;

import java.nio.charset.StandardCharsets;

/** The rules for ids and other text that users supply. */
public final class Names {
    public static final int MAX_ID_BYTES = 128;
    public static final int MAX_TEXT_BYTES = 256;

    private Names() {}

    /** An id is opaque: any text of 1 to 128 bytes without control characters. */
    public static void requireId(String field, String id) {
        Refusal.require(!id.isEmpty(), field, "must not be empty");
        requireLength(field, id, MAX_ID_BYTES);
        for (int i = 0; i < id.length(); i++) {
            Refusal.require(!Character.isISOControl(id.charAt(i)), field, "must not hold control characters");
        }
    }

    public static void requireText(String field, String text) {
        requireLength(field, text, MAX_TEXT_BYTES);
    }

    private static void requireLength(String field, String text, int maxBytes) {
        if (text.length() <= maxBytes && isAscii(text)) {
            return;
        }
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        if (bytes.length > maxBytes) {
            throw Refusal.invalid(field, "must be at most " + maxBytes + " bytes long");
        }
        // Half a surrogate pair would be stored as '?', and two different ids would become one.
        Refusal.require(new String(bytes, StandardCharsets.UTF_8).equals(text), field, "must be valid Unicode");
    }

    private static boolean isAscii(String text) {
        int bits = 0;
        for (int i = 0; i < text.length(); i++) {
            bits |= text.charAt(i);
        }
        return bits < 0x80;
    }
}
