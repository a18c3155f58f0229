package org.harbinger.wire;

import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;

/**
 * A request's path and query, still encoded.
 *
 * <p>Decoding is strict. The usual decoders turn bad UTF-8 into U+FFFD, which would make two different ids one.
 */
public record Url(String path, String query) {
    private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/?]*/?");

    /** A proxy may send the whole URL, which RFC 9112 has a server accept. */
    public static Url parse(String sent) {
        String target = sent.startsWith("/") ? sent : ORIGIN.matcher(sent).replaceFirst("/");
        int mark = target.indexOf('?');
        return mark < 0 ? new Url(target, "") : new Url(target.substring(0, mark), target.substring(mark + 1));
    }

    /** The decoded parts of the path, so that an id may hold {@code %2F}. */
    public List<String> segments() {
        Refusal.require(path.startsWith("/"), "path", "must start with /");
        List<String> segments = new ArrayList<>();
        for (String segment : path.substring(1).split("/", -1)) {
            segments.add(decode("path", segment));
        }
        return segments;
    }

    public Parameters parameters() {
        return new Parameters(query);
    }

    /** Encodes a path segment or a parameter's value. */
    public static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** Each character of {@code text} stands for one byte, as HTTP delivers it. */
    static String decode(String parameter, String text) {
        if (isPlain(text)) {
            return text;
        }
        ByteBuffer bytes = ByteBuffer.allocate(text.length());
        try {
            int at = 0;
            while (at < text.length()) {
                boolean escaped = text.charAt(at) == '%';
                bytes.put((byte) (escaped ? HexFormat.fromHexDigits(text, at + 1, at + 3) : text.charAt(at)));
                at += escaped ? 3 : 1;
            }
            return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
        } catch (CharacterCodingException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw Refusal.invalid(parameter, "must be percent-encoded UTF-8");
        }
    }

    private static boolean isPlain(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) == '%' || text.charAt(i) > '~') {
                return false;
            }
        }
        return true;
    }
}
