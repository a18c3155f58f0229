package org.harbinger.cluster.rpc;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.harbinger.cluster.store.ServerIdentity;
import org.harbinger.cluster.wire.Fork;
import org.harbinger.cluster.wire.Frame;

/**
 * The recoveries that forced the metadata before its history had a name. They add no fork, since 0.3.0 must be able to apply them.
 * But the lost servers may have finalized the upgrade while the survivor was away, and so have the first fork. They can give way only
 * if they learn what the recovery rested on, so servers keep that in their own files, and pass it on. Thread-safe.
 */
final class UnnamedRecoveries {
    /** A server that missed an older one stays a rival, until the operator empties it. */
    private static final int MOST_KEPT = 16;

    private final ServerIdentity identity;

    /** The servers that were last heard with this one's history, and with metadata. */
    private final Set<String> settled = ConcurrentHashMap.newKeySet();

    UnnamedRecoveries(ServerIdentity identity) {
        this.identity = identity;
    }

    synchronized void add(List<Fork> recoveries) {
        List<Fork> all = Stream.concat(identity.unnamedRecoveries().stream(), recoveries.stream())
                .distinct()
                .sorted(Comparator.comparingLong(Fork::getEpoch))
                .toList();
        identity.setUnnamedRecoveries(all.subList(Math.max(0, all.size() - MOST_KEPT), all.size()));
    }

    Frame.Builder sign(Frame.Builder frame) {
        List<Fork> known = identity.unnamedRecoveries();
        return known.isEmpty() || settled.contains(frame.getTo()) ? frame : frame.addAllUnnamedRecoveries(known);
    }

    void hear(Frame frame, boolean isOfOwnHistory) {
        if (isOfOwnHistory && frame.getUnnamedRecoveriesCount() > 0) {
            add(frame.getUnnamedRecoveriesList());
        }
        if (identity.unnamedRecoveries().isEmpty()) {
            return;
        }
        if (isOfOwnHistory && !frame.getLacksMetadata()) {
            settled.add(frame.getFrom());
        } else {
            settled.remove(frame.getFrom());
        }
    }
}
