package org.harbinger.gateway;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An HTTP header that the operator wants sent to a device or a feed, usually to log in. */
public record Header(String name, String value) {
    private static final Pattern FORM = Pattern.compile("([\\w-]+): *([ -~]+)");
    private static final Set<String> OUR_OWN =
            Set.of("host", "connection", "content-length", "transfer-encoding", "expect", "upgrade");

    /** Takes one on each line. Throws an {@link IllegalArgumentException} for the operator, which never quotes a value. */
    public static List<Header> parseLines(String text) {
        return text.lines().filter(line -> !line.isBlank()).map(Header::parse).toList();
    }

    private static Header parse(String line) {
        Matcher parts = FORM.matcher(line.strip());
        if (!parts.matches()) {
            throw new IllegalArgumentException("a header must be like 'Authorization: Bearer TOKEN', in ASCII");
        }
        if (OUR_OWN.contains(parts.group(1).toLowerCase(Locale.ROOT))) {
            throw new IllegalArgumentException("the header " + parts.group(1) + " cannot be set");
        }
        return new Header(parts.group(1), parts.group(2));
    }

    /** Without the value, which may be a secret. */
    @Override
    public String toString() {
        return name;
    }
}
