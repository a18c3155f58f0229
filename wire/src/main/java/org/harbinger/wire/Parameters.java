package org.harbinger.wire;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/** The parameters of a query string. Every method refuses a bad one by name. */
public final class Parameters {
    /** It gives the same numbers as the JDK's parser, which is several times slower for a coordinate with all its digits. */
    private static final boolean FAST_PARSER = true;

    private final Map<String, String> values = new LinkedHashMap<>();
    /** A bit for the hash of each name. A search asks about dozens of names that are not there. */
    private long hashes;
    /** The list that {@link #allowOnly} last accepted. */
    private @Nullable List<String> allowed;

    /** For the members of a JSON object that mean what these parameters do. */
    Parameters(Map<String, String> members) {
        values.putAll(members);
        members.keySet().forEach(name -> hashes |= 1L << name.hashCode());
    }

    Parameters(String query) {
        String spaced = query.replace('+', ' ');
        for (int start = 0, end; start < spaced.length(); start = end + 1) {
            end = indexOrEnd(spaced, '&', start, spaced.length());
            if (end > start) {
                int equals = indexOrEnd(spaced, '=', start, end);
                String name = Url.decode("query", spaced.substring(start, equals));
                String value = equals == end ? "" : spaced.substring(equals + 1, end);
                Refusal.require(values.put(name, Url.decode(name, value)) == null, name, "is given twice");
                hashes |= 1L << name.hashCode();
            }
        }
    }

    private static int indexOrEnd(String text, char wanted, int from, int end) {
        int at = from;
        while (at < end && text.charAt(at) != wanted) {
            at++;
        }
        return at;
    }

    /** Refuses any other parameter: a misspelt filter must not widen a search in silence. {@code where.KEY} stands for any key. */
    public void allowOnly(List<String> known) {
        if (known.equals(allowed)) {
            return;
        }
        for (String name : values.keySet()) {
            if (!known.contains(name) && !known.contains(name.substring(0, name.indexOf('.') + 1) + "KEY")) {
                String choices = known.isEmpty() ? "it takes none" : "it takes " + String.join(", ", known);
                throw Refusal.invalid(name, "is not a parameter of this path; " + choices);
            }
        }
        allowed = known;
    }

    /** The parameters whose names start with a prefix, by the rest of the name. */
    public Map<String, String> under(String prefix) {
        Map<String, String> found = new LinkedHashMap<>();
        for (String name : values.keySet()) {
            if (name.startsWith(prefix)) {
                found.put(name.substring(prefix.length()), text(name));
            }
        }
        return found;
    }

    public boolean has(String name) {
        return (hashes >>> name.hashCode() & 1) != 0 && values.containsKey(name);
    }

    public @Nullable String optional(String name) {
        return has(name) ? text(name) : null;
    }

    public String text(String name) {
        String value = values.get(name);
        if (value == null || value.isEmpty()) {
            throw Refusal.invalid(name, value == null ? "is required" : "must not be empty");
        }
        return value;
    }

    public double number(String name) {
        return parseNumber(name, text(name));
    }

    public double number(String name, double fallback) {
        return has(name) ? number(name) : fallback;
    }

    public int integer(String name, int fallback) {
        double number = number(name, fallback);
        Refusal.require(number == Math.rint(number), name, "must be a whole number");
        return (int) number;
    }

    /** A time in the form of RFC 3339. */
    public long unixMillis(String name) {
        return parseUnixMillis(name, text(name));
    }

    /** As {@link #unixMillis}, for a time that is only part of a parameter. */
    public static long parseUnixMillis(String name, String given) {
        // An offset's plus sign arrives as a space unless it was encoded. The RFC also allows a space in place of the
        // T.
        String text = given.replaceFirst("^(.{10}) ", "$1T").replace(' ', '+');
        try {
            return OffsetDateTime.parse(text).toInstant().toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw Refusal.invalid(
                    name, "must be a time with its zone, such as 2027-01-04T08:15:00Z, not '" + given + "'");
        }
    }

    /** False if it is absent. */
    public boolean flag(String name) {
        String text = has(name) ? text(name) : "false";
        Refusal.require(text.equals("true") || text.equals("false"), name, "must be true or false");
        return text.equals("true");
    }

    /** Accepts plain decimals only: Java's own parser also takes "NaN", "0x1p3" and "5d". */
    static double parseNumber(String name, String text) {
        double number = Double.NaN;
        try {
            number = hasOnlyDecimalCharacters(text) ? NumberInput.parseDouble(text, FAST_PARSER) : Double.NaN;
        } catch (NumberFormatException e) {
            // Refused below.
        }
        if (!Double.isFinite(number)) {
            throw Refusal.invalid(name, "must be a number, not '" + text + "'");
        }
        return number;
    }

    private static boolean hasOnlyDecimalCharacters(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if ((c < '0' || c > '9') && ".-+eE".indexOf(c) < 0) {
                return false;
            }
        }
        return true;
    }
}
