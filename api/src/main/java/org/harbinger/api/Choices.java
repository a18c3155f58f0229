package org.harbinger.api;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The values that some attributes may have: a sensor passes if, for each key, it has one of that key's values. Immutable.
 */
public final class Choices {
    public static final int MAX_VALUES = 100;
    /** Of all keys and values together. A link to the next page holds them all, at up to eight characters a byte. */
    public static final int MAX_BYTES = 2048;

    public static final Choices NONE = new Choices(new TreeMap<>());

    private final SortedMap<String, List<String>> byKey;
    // In UTF-8, with each key's values in the order of their bytes.
    private final byte[][] keys;
    private final byte[][][] values;

    private Choices(SortedMap<String, List<String>> byKey) {
        this.byKey = Collections.unmodifiableSortedMap(byKey);
        this.keys = byKey.keySet().stream().map(Choices::utf8).toArray(byte[][]::new);
        this.values = byKey.values().stream()
                .map(own ->
                        own.stream().map(Choices::utf8).sorted(Arrays::compare).toArray(byte[][]::new))
                .toArray(byte[][][]::new);
    }

    /** Throws a {@link Refusal} for an empty list or value, and beyond a limit. */
    public static Choices of(Map<String, ? extends Collection<String>> wanted) {
        if (wanted.isEmpty()) {
            return NONE;
        }
        SortedMap<String, List<String>> byKey = new TreeMap<>();
        int count = 0;
        int bytes = 0;
        for (Map.Entry<String, ? extends Collection<String>> entry : wanted.entrySet()) {
            String name = "where." + entry.getKey() + ".in";
            Collection<String> own = entry.getValue();
            Refusal.require(!own.isEmpty(), name, "must name a value");
            count += own.size();
            Refusal.require(count <= MAX_VALUES, name, "makes the lists longer than " + MAX_VALUES + " values in all");
            bytes += utf8(entry.getKey()).length;
            for (String value : own) {
                Refusal.require(!value.isEmpty(), name, "must not have an empty value");
                Refusal.require(Attributes.allows(entry.getKey(), value), name, "names no possible attribute");
                bytes += utf8(value).length;
            }
            Refusal.require(bytes <= MAX_BYTES, name, "makes the lists longer than " + MAX_BYTES + " bytes in all");
            byKey.put(entry.getKey(), List.copyOf(new TreeSet<>(own)));
        }
        Refusal.require(
                byKey.size() <= Attributes.MAX_KEYS, "where", "asks for more attributes than a sensor can have");
        return new Choices(byKey);
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    /** Keys and values are in order. */
    public SortedMap<String, List<String>> byKey() {
        return byKey;
    }

    public boolean isEmpty() {
        return keys.length == 0;
    }

    public boolean admit(Attributes held) {
        for (int i = 0; i < keys.length; i++) {
            byte[] value = held.valueUtf8(keys[i]);
            if (value == null || Arrays.binarySearch(values[i], value, Arrays::compare) < 0) {
                return false;
            }
        }
        return true;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Choices choices && byKey.equals(choices.byKey);
    }

    @Override
    public int hashCode() {
        return byKey.hashCode();
    }

    @Override
    public String toString() {
        return byKey.toString();
    }
}
