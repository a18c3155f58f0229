package org.harbinger.core.search;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.harbinger.api.Attributes;
import org.harbinger.api.Query;
import org.harbinger.core.table.SensorTable;

/** Sorts sensors, which are numbered from 0, into groups by one attribute. */
public final class Membership {
    private Membership() {}

    /** Each value's sensors, in the order in which the values are met. Those without the attribute are under the empty text, which is no value. */
    @SuppressWarnings("ReferenceEquality") // Neighbours with the same attributes mostly share one array.
    public static Map<String, IntList> of(String key, int sensors, IntFunction<Attributes> attributes) {
        byte[] keyUtf8 = key.getBytes(StandardCharsets.UTF_8);
        Map<String, IntList> groups = new LinkedHashMap<>();
        byte[] last = null;
        IntList members = IntList.of();
        for (int sensor = 0; sensor < sensors; sensor++) {
            Attributes held = attributes.apply(sensor);
            if (held.packed() != last) {
                last = held.packed();
                byte[] value = held.valueUtf8(keyUtf8);
                members = groups.computeIfAbsent(
                        value == null ? "" : new String(value, StandardCharsets.UTF_8), _ -> new IntArrayList());
            }
            members.add(sensor);
        }
        return groups;
    }

    /** The same for the entries of a scope. */
    public static Map<String, IntList> of(Query query, Scope scope, SensorTable table) {
        return of(keyOf(query), scope.size(), i -> table.attributes(scope.slots()[i]));
    }

    /** With no key, all sensors lack it. */
    static String keyOf(Query query) {
        return Objects.requireNonNullElse(query.groupBy(), "");
    }
}
