package org.harbinger.cluster.rpc;

import java.util.Comparator;
import java.util.List;
import org.harbinger.cluster.wire.Fork;
import org.jspecify.annotations.Nullable;

/** The forks that one history has, after the last that it shares with another. */
record Branch(List<Fork> forks) {
    private static final Comparator<Fork> AGE =
            Comparator.comparingLong(Fork::getEpoch).thenComparingLong(Fork::getId);

    boolean isEmpty() {
        return forks.isEmpty();
    }

    /** The last of these forks that a server without them may have gone on apart from, or null. */
    @Nullable
    Fork leavingBehind(String server, long itsEpoch, boolean votesAlone) {
        return forks.reversed().stream()
                .filter(fork -> fork.hasForcing()
                        ? fork.getForcing().getLostServersList().contains(server)
                        : votesAlone && canContinue(itsEpoch))
                .findFirst()
                .orElse(null);
    }

    /** False if a folder at this epoch has been through a recovery that this history has not. */
    boolean canContinue(long epoch) {
        return isEmpty() || epoch <= forks.getFirst().getEpoch();
    }

    /** Both sides come to the same order. It rests on wall clocks, so it only decides who waits. */
    boolean beganBefore(Branch other) {
        return !other.isEmpty() && (isEmpty() || AGE.compare(forks.getFirst(), other.forks.getFirst()) < 0);
    }
}
