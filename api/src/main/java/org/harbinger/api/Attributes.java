package org.harbinger.api;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Short texts kept with a sensor, by key. It is an immutable map in order of key, packed in one array: for each entry
 * the key and then the value, each in UTF-8 after a byte with its length. No value is empty.
 */
public final class Attributes extends AbstractMap<String, String> {
    public static final int MAX_KEYS = 32;
    public static final int MAX_KEY_BYTES = 64;
    public static final int MAX_VALUE_BYTES = 255;
    /** Of all keys and values together. */
    public static final int MAX_BYTES = 1024;

    public static final Attributes NONE = new Attributes(new byte[0]);

    private static final String ENTRY_RULE = "must have keys of 1 to " + MAX_KEY_BYTES
            + " bytes without control characters, and values of at most " + MAX_VALUE_BYTES + ", in valid Unicode";
    private static final String TOTAL_RULE =
            "must have at most " + MAX_KEYS + " keys, and " + MAX_BYTES + " bytes in all";

    private final byte[] packed;

    private Attributes(byte[] packed) {
        this.packed = packed;
    }

    /** Leaves out empty values, and throws a {@link Refusal} beyond a limit. */
    public static Attributes of(Map<String, String> texts) {
        if (texts instanceof Attributes attributes) {
            return attributes;
        }
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        new TreeMap<>(texts).forEach((key, value) -> {
            Refusal.require(allows(key, value), "attributes", ENTRY_RULE);
            if (!value.isEmpty()) {
                write(key, out);
                write(value, out);
            }
        });
        Refusal.require(haveRoomFor(texts), "attributes", TOTAL_RULE);
        return ofPacked(out.toByteArray());
    }

    /** Whether one key and its value are within the limits. */
    public static boolean allows(String key, String value) {
        for (int i = 0; i < key.length(); i++) {
            if (Character.isISOControl(key.charAt(i))) {
                return false;
            }
        }
        return !key.isEmpty() && bytes(key) <= MAX_KEY_BYTES && bytes(value) <= MAX_VALUE_BYTES;
    }

    /** Whether entries that are each allowed are within the limits together. */
    public static boolean haveRoomFor(Map<String, String> texts) {
        int keys = 0;
        long bytes = 0;
        for (Map.Entry<String, String> entry : texts.entrySet()) {
            if (!entry.getValue().isEmpty()) {
                keys++;
                bytes += bytes(entry.getKey()) + bytes(entry.getValue());
            }
        }
        return keys <= MAX_KEYS && bytes <= MAX_BYTES;
    }

    /** The length in UTF-8; past every limit for half a surrogate pair, which has none. */
    private static long bytes(String text) {
        long bytes = 0;
        for (int i = 0; i < text.length(); ) {
            int c = text.codePointAt(i);
            boolean half = Character.getType(c) == Character.SURROGATE;
            bytes += c < 0x80 ? 1 : c < 0x800 ? 2 : half ? MAX_BYTES : c < 0x10000 ? 3 : 4;
            i += Character.charCount(c);
        }
        return bytes;
    }

    /** Takes what {@link #packed} gave, without a copy or a check. */
    public static Attributes ofPacked(byte[] packed) {
        return packed.length == 0 ? NONE : new Attributes(packed);
    }

    private static void write(String text, ByteArrayOutputStream out) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        out.write(bytes.length);
        out.writeBytes(bytes);
    }

    /** The array itself, which nobody may change. */
    public byte[] packed() {
        return packed;
    }

    /** These with {@code changes} laid over them. An empty value removes its key. */
    public Attributes with(Map<String, String> changes) {
        if (changes.isEmpty()) {
            return this;
        } else if (isEmpty()) {
            return of(changes);
        }
        Map<String, String> merged = new TreeMap<>(this);
        merged.putAll(changes);
        return of(merged);
    }

    /** Whether each of {@code wanted}'s keys has the same value here. */
    public boolean hasAll(Attributes wanted) {
        return hasAll(packed, wanted.packed);
    }

    /** As that, for two {@link #packed} arrays. Both are in one order, so it passes over each once. */
    public static boolean hasAll(byte[] held, byte[] wanted) {
        int at = 0;
        for (int from = 0, to; from < wanted.length; from = to) {
            to = endOfEntry(wanted, from);
            boolean found = false;
            while (!found) {
                if (at == held.length) {
                    return false;
                }
                int end = endOfEntry(held, at);
                found = Arrays.equals(held, at, end, wanted, from, to);
                at = end;
            }
        }
        return true;
    }

    /** A copy of one key's value, or null if it has no such key. */
    public byte @Nullable [] valueUtf8(byte[] keyUtf8) {
        for (int at = 0; at < packed.length; at = endOfEntry(packed, at)) {
            int value = endOfText(packed, at);
            if (Arrays.equals(packed, at + 1, value, keyUtf8, 0, keyUtf8.length)) {
                return Arrays.copyOfRange(packed, value + 1, endOfText(packed, value));
            }
        }
        return null;
    }

    /** One key's value as a {@link PlainDecimal}, or NaN. */
    double number(String key) {
        for (int at = 0; at < packed.length; at = endOfEntry(packed, at)) {
            if (isTextAt(at, key)) {
                int value = endOfText(packed, at);
                return PlainDecimal.parse(packed, value + 1, endOfText(packed, value));
            }
        }
        return Double.NaN;
    }

    /** It makes no object for a text in ASCII, since a count may ask this of every sensor. */
    private boolean isTextAt(int at, String text) {
        int bytes = Byte.toUnsignedInt(packed[at]);
        for (int i = 0; i < Math.min(bytes, text.length()); i++) {
            if (packed[at + 1 + i] != text.charAt(i)) {
                return packed[at + 1 + i] < 0 && textAt(at).equals(text);
            }
        }
        return bytes == text.length();
    }

    private static int endOfEntry(byte[] packed, int at) {
        return endOfText(packed, endOfText(packed, at));
    }

    private static int endOfText(byte[] packed, int at) {
        return at + 1 + Byte.toUnsignedInt(packed[at]);
    }

    private String textAt(int at) {
        return new String(packed, at + 1, Byte.toUnsignedInt(packed[at]), StandardCharsets.UTF_8);
    }

    @Override
    public Set<Map.Entry<String, String>> entrySet() {
        if (isEmpty()) {
            return Set.of();
        }
        Map<String, String> texts = new LinkedHashMap<>();
        for (int at = 0; at < packed.length; at = endOfEntry(packed, at)) {
            texts.put(textAt(at), textAt(endOfText(packed, at)));
        }
        return Collections.unmodifiableMap(texts).entrySet();
    }

    @Override
    public boolean isEmpty() {
        return packed.length == 0;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Attributes attributes ? Arrays.equals(packed, attributes.packed) : super.equals(other);
    }

    @Override
    @SuppressWarnings("RedundantOverride") // A map's hash is prescribed.
    public int hashCode() {
        return super.hashCode();
    }
}
