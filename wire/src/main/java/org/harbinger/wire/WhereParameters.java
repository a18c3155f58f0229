package org.harbinger.wire;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.api.Attributes;
import org.harbinger.api.Choices;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;

/**
 * A query's filters on attributes, as parameters. By hand they are {@code where.KEY=VALUE} and {@code where.KEY.in=A,B}. The
 * parameter {@code where} has them all in one JSON object, which can spell any key and value.
 */
record WhereParameters(Attributes exact, Choices choices) {
    private static final String IN = ".in";
    private static final WhereParameters NONE = new WhereParameters(Attributes.NONE, Choices.NONE);

    /** Each comes after an ampersand. */
    static String of(Query query) {
        if (query.where().isEmpty() && query.whereIn().isEmpty()) {
            return "";
        }
        if (query.whereIn().isEmpty() && query.where().keySet().stream().noneMatch(key -> key.endsWith(IN))) {
            StringBuilder url = new StringBuilder();
            query.where().forEach((key, value) -> url.append("&where." + Url.encode(key) + "=" + Url.encode(value)));
            return url.toString();
        }
        // A server of 0.4.0 refuses a list here. It would take KEY.in for a key, and find nothing.
        Map<String, Object> all = new TreeMap<>(query.where());
        all.putAll(query.whereIn().byKey());
        return "&where=" + Url.encode(Json.MAPPER.writeValueAsString(all));
    }

    static WhereParameters read(Parameters given) {
        Map<String, String> byHand = given.under("where.");
        if (byHand.isEmpty() && !given.has("where")) {
            return NONE;
        }
        Map<String, String> exact = new TreeMap<>();
        Map<String, List<String>> lists = new TreeMap<>();
        if (given.has("where")) {
            Refusal.require(byHand.isEmpty(), "where", "cannot be combined with where.KEY");
            Fields.parseTexts("where", given.text("where"), exact, lists);
            // Attributes drop an empty value, and the search would then be wider than was asked.
            Refusal.require(!exact.containsValue(""), "where", "must not have a null or empty value");
        }
        byHand.forEach((key, value) -> {
            if (key.endsWith(IN)) {
                lists.put(key.substring(0, key.length() - IN.length()), List.of(value.split(",", -1)));
            } else {
                exact.put(key, value);
            }
        });
        exact.forEach((key, value) ->
                Refusal.require(Attributes.allows(key, value), "where." + key, "names no possible attribute"));
        Refusal.require(Attributes.haveRoomFor(exact), "where", "asks for more attributes than a sensor can have");
        return new WhereParameters(Attributes.of(exact), Choices.of(lists));
    }
}
