package org.harbinger.wire;

import java.util.function.BiConsumer;
import org.harbinger.api.Attributes;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/** A search's range as parameters. Each end is a number, or an at sign and the attribute in which each sensor has its own. */
record RangeParameters(Range range, OwnBounds own) {
    private static final String OWN = "@";

    static boolean isGiven(Parameters given) {
        return given.has("gte") || given.has("gt") || given.has("lte") || given.has("lt");
    }

    static RangeParameters read(Parameters given) {
        Refusal.require(isGiven(given), "gte", "or gt, lte or lt is required: a search needs a range");
        Refusal.require(!(given.has("gte") && given.has("gt")), "gt", "cannot be used together with gte");
        Refusal.require(!(given.has("lte") && given.has("lt")), "lt", "cannot be used together with lte");
        String lower = given.has("gt") ? "gt" : "gte";
        String upper = given.has("lt") ? "lt" : "lte";
        OwnBounds own = new OwnBounds(end(given, lower), end(given, upper));
        double min = own.lower() != null
                ? Double.NEGATIVE_INFINITY
                : given.has("gt") ? Math.nextUp(given.number("gt")) : given.number("gte", Double.NEGATIVE_INFINITY);
        double max = own.upper() != null
                ? Double.POSITIVE_INFINITY
                : given.has("lt") ? Math.nextDown(given.number("lt")) : given.number("lte", Double.POSITIVE_INFINITY);
        Refusal.require(min < Double.POSITIVE_INFINITY, lower, "leaves no value that could match");
        Refusal.require(max > Double.NEGATIVE_INFINITY, upper, "leaves no value that could match");
        if (min > max) {
            throw Refusal.invalid(lower, "and " + upper + " leave no value between them");
        }
        return new RangeParameters(new Range(min, max), own);
    }

    private static OwnBounds.@Nullable End end(Parameters given, String name) {
        String text = given.optional(name);
        if (text == null || !text.startsWith(OWN)) {
            return null;
        }
        Refusal.require(Attributes.allows(text.substring(1), ""), name, "names no possible attribute");
        return new OwnBounds.End(text.substring(1), name.endsWith("e"));
    }

    /** Gives each parameter that {@link #read} would turn back into this, as a number or a text. */
    void forEach(BiConsumer<String, Object> parameter) {
        OwnBounds.End lower = own.lower();
        OwnBounds.End upper = own.upper();
        if (lower != null) {
            parameter.accept(lower.included() ? "gte" : "gt", OWN + lower.key());
        } else if (Double.isFinite(range.min()) || (!Double.isFinite(range.max()) && upper == null)) {
            parameter.accept("gte", Math.max(range.min(), -Double.MAX_VALUE));
        }
        if (upper != null) {
            parameter.accept(upper.included() ? "lte" : "lt", OWN + upper.key());
        } else if (Double.isFinite(range.max())) {
            parameter.accept("lte", range.max());
        }
    }

    /** Each comes after an ampersand. */
    String inUrl() {
        StringBuilder url = new StringBuilder();
        forEach((name, value) -> url.append('&')
                .append(name)
                .append('=')
                .append(value instanceof String text ? Url.encode(text) : value));
        return url.toString();
    }
}
