package org.harbinger.index.metadata;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.store.ServerIdentity;
import org.harbinger.cluster.wire.Forcing;
import org.harbinger.cluster.wire.Fork;
import org.harbinger.cluster.wire.History;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.wire.ClusterEntry;

/**
 * The metadata's record of the points at which its history may have forked. A forced recovery of the metadata is one, since the
 * lost servers may go on too. So is the end of each spell with only one voter, since a copy of that one's folder may go on too.
 * The list grows by two for each such recovery.
 */
public final class Forks {
    private Forks() {}

    public static History of(ClusterEntry cluster) {
        return Futures.parse(History.parser(), cluster.getHistory());
    }

    /** Whether no second voter has been noted since the cluster was created, or since its metadata was last forced. */
    public static boolean lackSecondVoter(ClusterEntry cluster) {
        return cluster.getHistory().isEmpty() || endInRecovery(cluster);
    }

    static boolean endInRecovery(ClusterEntry cluster) {
        List<Fork> forks = of(cluster).getForksList();
        return !forks.isEmpty() && forks.getLast().hasForcing();
    }

    public static ClusterEntry.Builder withSecondVoter(ClusterEntry cluster, long randomId) {
        Fork.Builder fork = Fork.newBuilder().setId(randomId | 1).setEpoch(cluster.getEpoch());
        return cluster.toBuilder()
                .setHistory(of(cluster).toBuilder().addForks(fork).build().toByteString());
    }

    /** The history for the outset of a recovery. The metadata {@linkplain #complete completes} its last fork. */
    static ByteString withRecovery(History known, long randomId, Forcing.Builder forcing, List<Holder> survivors) {
        survivors.forEach(survivor -> forcing.addSurvivors(ServerIdentity.entry(survivor)));
        return known.toBuilder()
                .addForks(Fork.newBuilder().setId(randomId | 1).setForcing(forcing))
                .build()
                .toByteString();
    }

    /** Part of applying an outset, so it must never change. The survivor's log may end in forks that no cache had seen. */
    static ByteString complete(ByteString inOutset, Topology revived, long epoch) {
        History proposed = Futures.parse(History.parser(), inOutset);
        History inLog = of(revived.cluster());
        int known = proposed.getForksCount() - 1;
        Fork.Builder fork = proposed.getForks(known).toBuilder().setEpoch(epoch);
        fork.getForcingBuilder()
                .setMetadataVersion(revived.version())
                .setTokenHash(revived.operatorTokenHash())
                .setEarlierEpoch(revived.epoch());
        History.Builder before = inLog.getForksCount() > known
                ? inLog.toBuilder()
                : proposed.toBuilder().removeForks(known);
        return before.addForks(fork).build().toByteString();
    }

    /**
     * Whether {@code own} is newer than what a recovery went on from, and shows that its token or its survivors no longer counted, or
     * that the metadata had moved to other servers than those that it gave up on.
     */
    static boolean isVoid(Fork recovery, Topology own) {
        Forcing forcing = recovery.getForcing();
        return own.version() > forcing.getMetadataVersion()
                && !of(own.cluster()).getForksList().contains(recovery)
                && ((!forcing.getByCredentials() && !own.operatorTokenHash().equals(forcing.getTokenHash()))
                        || overlooksMostVoters(forcing, own)
                        || forcing.getSurvivorsList().stream()
                                .allMatch(survivor -> hasLeft(ServerIdentity.holder(survivor), own)));
    }

    private static boolean overlooksMostVoters(Forcing recovery, Topology own) {
        List<String> voters = own.membersOf(Topology.METADATA_GROUP);
        List<String> overlooked = new ArrayList<>(voters);
        overlooked.removeAll(recovery.getKnownVotersList());
        overlooked.removeAll(recovery.getLostServersList());
        recovery.getSurvivorsList().forEach(survivor -> overlooked.remove(survivor.getServer()));
        return 2 * overlooked.size() > voters.size();
    }

    private static boolean hasLeft(Holder survivor, Topology own) {
        Server known = own.server(survivor.server());
        return known == null || (!survivor.is(known.holder()) && known.holder().outranks(survivor));
    }
}
