package org.harbinger.api;

import java.util.Locale;
import java.util.StringJoiner;

/** How enum constants are spelled for users: {@code VERIFIED_MATCH} is {@code verified-match}. */
public final class WireNames {
    private WireNames() {}

    public static String of(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Finds the constant spelled {@code text}, or refuses {@code parameter} and lists the choices. */
    public static <E extends Enum<E>> E parse(Class<E> type, String parameter, String text) {
        StringJoiner choices = new StringJoiner(", ");
        for (E constant : type.getEnumConstants()) {
            if (of(constant).equals(text)) {
                return constant;
            }
            choices.add(of(constant));
        }
        throw Refusal.invalid(parameter, "must be one of " + choices);
    }
}
