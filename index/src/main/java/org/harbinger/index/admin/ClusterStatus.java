package org.harbinger.index.admin;

import java.util.List;

/**
 * The state of a cluster, for its operator.
 *
 * @param clusterVersion the one in use; 0 if no server that answered knows it
 * @param newestVersion the newest that every server which answered speaks
 * @param problems what is wrong, worst first. A healthy cluster has none but faults of single sensors.
 * @param silentGateways those with sensors that have stopped answering the servers
 * @param stoppedSources the gateways whose pushes have stopped. An empty name stands for sensors with no gateway.
 */
public record ClusterStatus(
        Health health,
        long sensors,
        int clusterVersion,
        int newestVersion,
        List<ServerStatus> servers,
        List<GroupStatus> groups,
        List<Problem> problems,
        List<String> silentGateways,
        List<String> stoppedSources) {

    /** Ordered from best to worst. */
    public enum Health {
        /** Every group has a leader and all of its copies. */
        HEALTHY,
        /** Everything is served, with less to spare than usual. */
        DEGRADED,
        /** Some writes fail, or some answers are incomplete. */
        IMPAIRED
    }

    /**
     * One server. {@code state} is {@code up}, {@code draining}, {@code drained} or {@code down}. Its release, and the
     * cluster versions that it speaks, are empty if it did not answer.
     */
    public record ServerStatus(
            String name,
            String url,
            String zone,
            String state,
            int replicas,
            int leaders,
            long sensors,
            String release,
            String versions) {}

    /**
     * One Raft group.
     *
     * @param holds {@code metadata}, {@code directory}, or a shard's kind
     * @param leader empty if it has none
     * @param copies how many of its replicas are up to date and may vote
     */
    public record GroupStatus(
            long id,
            String holds,
            String leader,
            List<String> members,
            int copies,
            long sensors,
            double queriesPerSecond) {}

    /** Something that is wrong, and what the operator should do about it. */
    public record Problem(Health severity, String what, String action) {}
}
