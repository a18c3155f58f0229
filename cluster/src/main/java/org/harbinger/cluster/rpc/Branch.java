package org.harbinger.cluster.rpc;

import java.util.Comparator;
import java.util.List;
import org.harbinger.cluster.wire.Fork;
import org.jspecify.annotations.Nullable;

/**
 * The forks that one history has, after the last that it shares with another.
 *
 * @param missedLastFork whether it begins with a recovery that did not know of the other's last fork. No folder that has that fork
 *     can join it with its data.
 */
record Branch(List<Fork> forks, boolean missedLastFork) {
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
                        ? missedLastFork || namesAsLost(fork, server)
                        : votesAlone && canContinue(itsEpoch))
                .findFirst()
                .orElse(null);
    }

    /** Whether it would cost a server its data, though no operator has named that server as lost. */
    boolean overlooks(String server) {
        return missedLastFork && forks.stream().noneMatch(fork -> namesAsLost(fork, server));
    }

    private static boolean namesAsLost(Fork fork, String server) {
        return fork.getForcing().getLostServersList().contains(server);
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
