package org.harbinger.cluster.replica;

import org.harbinger.cluster.Group;

/** Lets tests pass a state from one replica to the next, as a new seat does. The new replicas are never started. */
public final class Heirs {
    private Heirs() {}

    public static Group of(Group group) {
        Replica replica = (Replica) group;
        return new Replica(replica.server, replica.lane, replica.store.contents(), replica);
    }

    public static long lastApplied(Group group) {
        return ((Replica) group).core.state.lastApplied();
    }

    public static void discardFrom(Group heir, long index) {
        ((Replica) heir).store.truncateLogEntriesFrom(index);
    }
}
