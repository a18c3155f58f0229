package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;

/**
 * What the recent heartbeats say about one group.
 *
 * @param leader empty if no server says that it leads
 * @param voters as the leader has them
 * @param lagging the members that the leader finds silent or behind
 * @param soundOn the servers whose replica is past the restart gate
 * @param toCell where a shard's range ended when its sensors were counted
 */
public record GroupLoad(
        String leader,
        List<String> voters,
        List<String> lagging,
        List<String> soundOn,
        int sensors,
        long toCell,
        double queriesPerSecond,
        double cores,
        double bytesPerSecond) {
    public static final GroupLoad UNKNOWN = new GroupLoad("", List.of(), List.of(), List.of(), 0, 0, 0, 0, 0);

    public boolean hasLeader() {
        return !leader.isEmpty();
    }

    /** The servers whose replica votes and is up to date. */
    public List<String> copies() {
        return soundOn.stream()
                .filter(server -> !hasLeader() || (voters.contains(server) && !lagging.contains(server)))
                .toList();
    }

    /** The same load at another rate of queries, each of which takes {@code querySeconds}. */
    GroupLoad at(double rate, double querySeconds) {
        double factor = queriesPerSecond > 0 ? rate / queriesPerSecond : 0;
        return new GroupLoad(
                leader, voters, lagging, soundOn, sensors, toCell, rate, rate * querySeconds, factor * bytesPerSecond);
    }

    /** Gathers the reports of each group's replicas. */
    public static Map<Long, GroupLoad> byGroup(Collection<Heartbeat> heartbeats) {
        Map<Long, GroupLoad> loads = new HashMap<>();
        for (Heartbeat heartbeat : heartbeats) {
            for (ReplicaReport replica : heartbeat.getReplicasList()) {
                GroupLoad load = loads.getOrDefault(replica.getGroup(), UNKNOWN);
                loads.put(replica.getGroup(), load.with(heartbeat.getServer(), replica));
            }
        }
        return loads;
    }

    private GroupLoad with(String server, ReplicaReport replica) {
        List<String> sound = new ArrayList<>(soundOn);
        if (replica.getSound()) {
            sound.add(server);
        }
        boolean knowsBest = replica.getLeading() || (!hasLeader() && replica.getSensors() >= sensors);
        return new GroupLoad(
                replica.getLeading() ? server : leader,
                replica.getLeading() ? replica.getVotersList() : voters,
                replica.getLeading() ? replica.getLaggingList() : lagging,
                sound,
                knowsBest ? replica.getSensors() : sensors,
                knowsBest ? replica.getToCell() : toCell,
                queriesPerSecond + replica.getQueriesPerS(),
                cores + replica.getCores(),
                bytesPerSecond + replica.getBytesPerS());
    }
}
