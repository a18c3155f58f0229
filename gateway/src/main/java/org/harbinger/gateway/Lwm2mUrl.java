package org.harbinger.gateway;

import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The {@code url} of an LwM2M device, {@code lwm2m://IDENTITY:KEY@ENDPOINT}. It has no address, since the device registers with the gateway.
 * The key is in the URL because an import never keeps that column.
 *
 * @param identity of the pre-shared key. It is the endpoint's name unless the URL gives another.
 */
public record Lwm2mUrl(String endpoint, String identity, String keyHex) {
    public static final String SCHEME = "lwm2m";

    private static final Pattern PARTS =
            Pattern.compile("lwm2m://((?<identity>[^@]+):)?(?<key>[^@:]*)@(?<endpoint>[^@/?#]+)/?");
    private static final Pattern KEY = Pattern.compile("(\\p{XDigit}{2}){16,64}");

    /** Throws an {@link IllegalArgumentException} for the operator, which never quotes the key. */
    public static Lwm2mUrl of(URI url) {
        Matcher parts = PARTS.matcher(url.toString());
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "url must be like lwm2m://KEY@ENDPOINT or lwm2m://IDENTITY:KEY@ENDPOINT, with the resource in value_path");
        }
        if (!KEY.matcher(parts.group("key")).matches()) {
            throw new IllegalArgumentException("url needs a key of 16 to 64 bytes, as 32 to 128 hexadecimal digits");
        }
        String endpoint = parts.group("endpoint");
        return new Lwm2mUrl(
                decoded(endpoint),
                decoded(Objects.toString(parts.group("identity"), endpoint)),
                parts.group("key").toLowerCase(Locale.ROOT));
    }

    /** The decoder is for forms, where a plus is a space. */
    private static String decoded(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
    }

    @Override
    public String toString() {
        return endpoint;
    }
}
