package org.harbinger.cluster;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows of its group.
 *
 * @param voters the servers that vote
 * @param learners the servers that are copying the group and do not vote yet
 * @param lagging on the leader, the members that are silent or still catching up
 * @param slow those of the lagging that hold the log but for its last moments, and so count as copies, though they cannot take the lead
 * @param tailBytes the heap that the log since the last snapshot takes
 * @param waiting why this replica cannot serve, in words for the operator; null when it can
 * @param lostData whether it waits because most voters have lost their data, which only the operator can get over
 * @param awaitsWitnesses whether its members would do, and its gate waits only because of its {@link Witnesses}
 * @param incomplete whether it is new or damaged, and has not caught up since
 * @param generation rises with each {@linkplain Replicas#recover forced recovery} of the group
 * @param outlook what an {@link org.harbinger.cluster.replica.Electorate} needs to know of it; empty while it loads or hears a leader
 */
public record GroupStatus(
        long groupId,
        @Nullable String leader,
        boolean sound,
        int term,
        long appliedIndex,
        List<String> voters,
        List<String> learners,
        List<String> lagging,
        List<String> slow,
        long tailBytes,
        long snapshotBytes,
        @Nullable String waiting,
        boolean lostData,
        boolean awaitsWitnesses,
        boolean incomplete,
        long generation,
        ByteString outlook) {}
