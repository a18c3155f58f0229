package org.harbinger.lab.trial;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;
import org.harbinger.api.WireNames;
import org.harbinger.lab.plain.Sending;
import org.harbinger.wire.Format;
import org.jspecify.annotations.Nullable;

/**
 * Steady traffic that follows a scenario, to time another rate or form without loading the city again.
 *
 * @param form a format's name, or {@code gzip} for compressed JSON; null for the scenario's
 */
public record Spell(double perS, long seconds, @Nullable String form) {
    private static final Pattern SYNTAX =
            Pattern.compile("([1-9]\\d{0,6}):([1-9]\\d{0,3})(?::(json|gzip|packed|binary))?");

    public static Spell parse(String text) {
        Matcher parts = SYNTAX.matcher(text);
        Refusal.require(
                parts.matches(), "--then", "must be RATE:SECONDS, and perhaps :json, :gzip, :packed or :binary");
        return new Spell(Double.parseDouble(parts.group(1)), Long.parseLong(parts.group(2)), parts.group(3));
    }

    Sending sentLike(Sending usual) {
        if (form == null) {
            return usual;
        }
        boolean gzip = form.equals("gzip");
        Format format = gzip ? Format.JSON : WireNames.parse(Format.class, "--then", form);
        return new Sending(usual.client(), format, gzip, usual.threads());
    }
}
