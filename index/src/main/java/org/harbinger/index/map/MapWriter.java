package org.harbinger.index.map;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.map.wire.Entry;
import org.harbinger.index.map.wire.LastWrite;
import org.harbinger.index.map.wire.WriteStamp;

/**
 * Makes the operator's writes to the map. Each commits only while its token is in force, and takes its place in the
 * {@link Precedence} of the things that it is for, whether or not it changes them. Thread-safe.
 */
public record MapWriter(MapCache map, Precedence precedence) {
    /** The thing whose write replaces the operator's token. */
    public static final String TOKEN = "the operator's token";

    /**
     * One write.
     *
     * @param things what it is for, as a message would name them. The names are stored, so they must not change.
     * @param entries what it changes; none if all is as it asks
     */
    public record Edit(List<String> things, Collection<Entry> entries) {
        /** Whether it asks for the token that is in force, as after a try of its own whose reply was lost. */
        private boolean setsTokenOf(Topology seen) {
            return things.equals(List.of(TOKEN))
                    && entries.stream().allMatch(entry -> entry.getCluster().equals(seen.cluster()));
        }
    }

    public static String kind(String name) {
        return "kind " + name;
    }

    public static String gateway(String id) {
        return "gateway " + id;
    }

    /** As {@link #edit(Patience, Function)}, for one thing. */
    public CompletableFuture<Topology> edit(
            Patience patience, String thing, Function<Topology, Collection<Entry>> change) {
        return edit(patience, seen -> new Edit(List.of(thing), change.apply(seen)));
    }

    /** Makes the write that {@code change} derives from the current map, perhaps after several tries. Gives the map with it. */
    public CompletableFuture<Topology> edit(Patience patience, Function<Topology, Edit> change) {
        return patience.retry(() -> map.refresh().thenCompose(seen -> {
            Edit edit = change.apply(seen);
            if (!edit.setsTokenOf(seen)) {
                patience.arrival().requireToken(seen.operatorTokenHash());
            }
            return precedence
                    .order(
                            patience.arrival(),
                            edit.things.stream().map(seen::lastWrite).toList())
                    .thenCompose(order -> map.write(seen, entries(seen, edit, order, patience)));
        }));
    }

    private List<Entry> entries(Topology seen, Edit edit, Precedence.Order order, Patience patience) {
        patience.requireStillWanted();
        WriteStamp own = precedence.stampOf(patience.arrival());
        List<Entry> entries = new ArrayList<>(edit.entries);
        for (String thing : edit.things) {
            WriteStamp last = seen.lastWrite(thing);
            if (order.later().contains(last)) {
                throw Precedence.overtaken(thing);
            }
            entries.add(Entry.newBuilder()
                    .setLastWrite(LastWrite.newBuilder()
                            .setThing(thing)
                            .setStamp(order.kept().contains(last) ? last : own))
                    .build());
        }
        if (!entries.isEmpty() && !edit.things.contains(TOKEN)) {
            entries.add(Entry.newBuilder()
                    .setLastWrite(LastWrite.newBuilder().setThing(TOKEN))
                    .setOnlyCompared(true)
                    .build());
        }
        return entries;
    }
}
