package org.harbinger.cluster.store;

import org.harbinger.cluster.wire.Charter;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Member;
import org.harbinger.cluster.wire.Membership;
import org.harbinger.cluster.wire.ReplicaState;
import org.harbinger.cluster.wire.SnapshotInfo;

/** The stored state of a replica that holds nothing yet. */
public final class Checkpoints {
    private Checkpoints() {}

    /**
     * Every group begins with an empty snapshot at index 1 of term 1 that names its founders. All logs therefore match
     * somewhere, and MicroRaft never takes its short cut of making a lone founder leader as soon as it starts.
     */
    public static Checkpoint empty(Charter charter, long memberId, boolean incomplete) {
        Membership.Builder founders = Membership.newBuilder().setIndex(1);
        charter.getFoundersList()
                .forEach(server -> founders.addVoters(Member.newBuilder().setServer(server)));
        return Checkpoint.newBuilder()
                .setState(ReplicaState.newBuilder()
                        .setCharter(charter)
                        .setMemberId(memberId)
                        .setTerm(1)
                        .setIncomplete(incomplete)
                        .setSnapshot(
                                SnapshotInfo.newBuilder().setIndex(1).setTerm(1).setMembers(founders)))
                .build();
    }
}
