package org.harbinger.cluster.store;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.cluster.wire.Charter;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Member;
import org.harbinger.cluster.wire.Membership;
import org.harbinger.cluster.wire.Position;
import org.harbinger.cluster.wire.ReplicaState;
import org.harbinger.cluster.wire.SnapshotInfo;

/** Makes and inspects the stored state of a replica. */
public final class Checkpoints {
    private Checkpoints() {}

    /**
     * Every group begins with an empty snapshot at index 1 of term 1 that names its founders. All logs therefore match
     * somewhere, and MicroRaft never takes its short cut of making a lone founder leader as soon as it starts.
     */
    public static Checkpoint empty(Charter charter, long memberId, boolean incomplete) {
        Membership.Builder founders = Membership.newBuilder().setIndex(1).setSize(charter.getFoundersCount());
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

    public static Position last(Checkpoint contents) {
        SnapshotInfo snapshot = contents.getState().getSnapshot();
        int entries = contents.getEntriesCount();
        return Position.newBuilder()
                .setTerm(
                        entries == 0
                                ? snapshot.getTerm()
                                : contents.getEntries(entries - 1).getTerm())
                .setIndex(snapshot.getIndex() + entries)
                .build();
    }

    public static boolean isEmpty(Checkpoint contents) {
        return last(contents).getIndex() == 1;
    }

    /** The snapshot files that it needs. */
    public static List<String> files(Checkpoint contents) {
        return Stream.of(contents, contents.getPredecessor())
                .map(each -> each.getState().getSnapshot().getFile())
                .filter(file -> !file.isEmpty())
                .toList();
    }
}
