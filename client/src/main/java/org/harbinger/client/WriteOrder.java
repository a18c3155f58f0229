package org.harbinger.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * For each thing that one client is writing to, when the latest of the writes that have left was begun. Thread-safe.
 *
 * <p>To a server a repeat is a new write, which comes last. So only the client can keep it from undoing a later one.
 */
final class WriteOrder {
    /** Servers save writes that are this close in either order. */
    private static final long SIMULTANEOUS_NANOS = 40_000_000;

    private static final Pattern THING =
            Pattern.compile("/v1/((sensors|gateways|kinds|keys|servers)/[^/?]+|settings|operator-token)(?![^/?])");

    private record Writes(int underWay, long lastBeganNanos) {}

    private final Map<String, Writes> byThing = new HashMap<>();

    /** The path of what a write to {@code target} changes, if that is one thing. A model belongs to its owner. */
    static List<String> thingAt(String target) {
        Matcher thing = THING.matcher(target);
        return thing.lookingAt() ? List.of(thing.group()) : List.of();
    }

    synchronized void began(List<String> things, long nowNanos) {
        Writes first = new Writes(1, nowNanos);
        things.forEach(thing ->
                byThing.merge(thing, first, (known, added) -> new Writes(known.underWay + 1, known.lastBeganNanos)));
    }

    synchronized void ended(List<String> things) {
        things.forEach(thing -> byThing.computeIfPresent(
                thing,
                (key, known) -> known.underWay == 1 ? null : new Writes(known.underWay - 1, known.lastBeganNanos)));
    }

    /** Notes that a write which is under way leaves now. False, and it must not, if a later one to any of its things has left. */
    synchronized boolean leave(List<String> things, long beganNanos) {
        if (things.stream()
                .map(byThing::get)
                .anyMatch(known -> known != null && known.lastBeganNanos - beganNanos > SIMULTANEOUS_NANOS)) {
            return false;
        }
        things.forEach(thing -> byThing.computeIfPresent(
                thing,
                (key, known) ->
                        beganNanos - known.lastBeganNanos > 0 ? new Writes(known.underWay, beganNanos) : known));
        return true;
    }
}
