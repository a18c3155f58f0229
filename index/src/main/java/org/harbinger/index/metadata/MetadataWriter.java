package org.harbinger.index.metadata;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Precondition;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Ticket;
import org.harbinger.index.calls.WriteOrder;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.LastWrite;
import org.harbinger.index.metadata.wire.WriteStamp;

/**
 * Makes the operator's writes to the metadata. Each commits only while its token is in force, and leaves its
 * {@link WriteOrder} on the things that it is for, whether or not it changes them. None brings back {@link EndedSecrets}. Thread-safe.
 */
public record MetadataWriter(MetadataCache metadata, Tickets tickets) {
    /** The thing whose write replaces the operator's token. */
    public static final String TOKEN = "the operator's token";

    public static final String SETTINGS = "the settings";

    /** The thing whose write ends every lower ticket. */
    public static final String RESTORE_START = "the start of a restore";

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

    public static String key(String name) {
        return "key " + name;
    }

    /** As {@link #edit(RetryDeadline, Function)}, for one thing. */
    public CompletableFuture<Topology> edit(
            RetryDeadline deadline, String thing, Function<Topology, Collection<Entry>> change) {
        return edit(deadline, seen -> new Edit(List.of(thing), change.apply(seen)));
    }

    /** Makes the write that {@code change} derives from the current metadata, perhaps after several tries. Gives the metadata with it. */
    public CompletableFuture<Topology> edit(RetryDeadline deadline, Function<Topology, Edit> change) {
        RequestArrival arrival = deadline.arrival();
        return deadline.retry(() -> tickets.admit(deadline).thenCompose(admission -> {
            Edit edit = allowed(change, admission, arrival);
            deadline.requireStillWanted();
            arrival.noteSent();
            return metadata.write(admission.topology(), entries(edit, admission));
        }));
    }

    /** Fails as {@link #edit} would now, and writes nothing. Call it before a step that a refused write must not take. */
    public CompletableFuture<Topology> check(RetryDeadline deadline, Function<Topology, Edit> change) {
        return deadline.retry(() -> tickets.admit(deadline).thenApply(admission -> {
            var _ = allowed(change, admission, deadline.arrival());
            return admission.topology();
        }));
    }

    private static Edit allowed(Function<Topology, Edit> change, Tickets.Admission admission, RequestArrival arrival) {
        Topology seen = admission.topology();
        Edit edit = change.apply(seen);
        if (!edit.setsTokenOf(seen)) {
            arrival.requireToken(seen.operatorTokenHash());
        }
        edit.things.forEach(thing -> requireItsTurn(thing, admission, arrival));
        EndedSecrets.requireNoneIn(edit.entries, seen);
        return edit;
    }

    /** Whether an earlier try with the request's own ticket made the last write to {@code thing}. */
    public static boolean isRetry(RequestArrival arrival, String thing, Topology seen) {
        String ticket = arrival.terms().ticket();
        return ticket != null
                && WriteOrder.of(
                                Ticket.parse(ticket, seen.clusterId()),
                                arrival.terms().mark())
                        .repeats(seen.lastWrite(thing));
    }

    /** Refuses a write that a later one has overtaken, or whose precondition is false. */
    private static void requireItsTurn(String thing, Tickets.Admission admission, RequestArrival arrival) {
        WriteOrder order = admission.order();
        WriteStamp last = admission.topology().lastWrite(thing);
        Precondition precondition = arrival.terms().precondition();
        Refusal refusal = null;
        if (order.isOvertakenBy(last)) {
            refusal = admission.overtaken(thing, last);
        } else if (thing.equals(precondition.thing()) && !order.repeats(last)) {
            refusal = precondition.refusalAt(EntityTags.of(thing, admission.topology()));
        }
        if (refusal != null) {
            // Tickets never fall, so a lower one of another writer shows that no try of this write was saved.
            boolean mayBeSaved =
                    arrival.hasSent() && (last.getTicket() >= order.ticket() || last.getMark() == order.mark());
            throw mayBeSaved ? refusal.inDoubt() : refusal;
        }
    }

    private static List<Entry> entries(Edit edit, Tickets.Admission admission) {
        WriteOrder order = admission.order();
        List<Entry> entries = new ArrayList<>(edit.entries);
        for (String thing : edit.things) {
            long highest = Math.max(
                    order.ticket(), admission.topology().lastWrite(thing).getTicket());
            entries.add(Entry.newBuilder()
                    .setLastWrite(LastWrite.newBuilder()
                            .setThing(thing)
                            .setStamp(order.stamp().toBuilder().setTicket(highest)))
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
