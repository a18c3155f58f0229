package org.harbinger.cluster.replica;

import org.harbinger.cluster.Group;

/** Lets tests see what a replica's status does not show. */
public final class Gates {
    private Gates() {}

    public static boolean isOpen(Group replica) {
        return replica instanceof Replica known && known.gate.isOpen();
    }

    public static boolean hasAppendedJointConfiguration(Group replica) {
        return ((Replica) replica).core.latest().isJoint();
    }
}
