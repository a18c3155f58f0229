package org.harbinger.cluster.rpc;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.harbinger.cluster.wire.Frame;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which cluster an empty folder may join. An earlier cluster with the same credentials calls on it just as its own does, and can
 * say all that its own can. So it joins only through a seed. If its seeds are of several clusters, it goes with the most. Thread-safe.
 */
final class Seeds {
    private static final Logger LOG = LoggerFactory.getLogger(Seeds.class);
    private static final long NO_CLUSTER = 0;

    /** A server without a cluster asks each seed once a second. */
    private static final Duration MEMORY = Duration.ofSeconds(3);

    /** How long the other seeds get to answer after the first. */
    private static final long PATIENCE_NANOS = Duration.ofMillis(500).toNanos();

    private record Position(long cluster, long lastFork) {}

    private final Clock clock;
    private final List<String> names;
    private final long startNanos;
    /** Of any server while this one has no cluster, and afterwards of those that have none. */
    private final LatelyHeard<Long> clusters;
    /** Of the seeds that have metadata, while this server has none. */
    private final LatelyHeard<Position> positions;

    private boolean invited;
    private long invitedNanos;
    private boolean warned;

    Seeds(Clock clock, List<String> names) {
        this.clock = clock;
        this.names = names;
        this.startNanos = clock.monotonicNanos();
        this.clusters = new LatelyHeard<>(clock, MEMORY);
        this.positions = new LatelyHeard<>(clock, MEMORY);
    }

    List<String> names() {
        return names;
    }

    void heardWithoutCluster(String server) {
        clusters.note(server, NO_CLUSTER);
    }

    /** The servers that have just been heard to belong to no cluster. */
    Set<String> withoutCluster() {
        return heardWith(cluster -> cluster == NO_CLUSTER);
    }

    Set<String> withCluster() {
        return heardWith(cluster -> cluster != NO_CLUSTER);
    }

    /** Whether to join the cluster of this frame. */
    synchronized boolean allowJoining(Frame frame) {
        String caller = frame.getFrom();
        clusters.note(caller, frame.getClusterId());
        if (!names.contains(caller)) {
            warn(caller
                    + " has called, but is not among its seeds, and so may be of another cluster. Start one of its seeds"
                    + " that has its data, or start this server again with a running one as --seed.");
            return false;
        }
        if (frame.getTakesNoNewcomers()) {
            warn(caller
                    + " is its cluster's only server, and lets no other join until it is started with one as --seed.");
            return false;
        }
        if (!invited) {
            invited = true;
            invitedNanos = clock.monotonicNanos();
        }
        Map<String, Long> heard = clusters.byServer();
        heard.keySet().retainAll(names);
        int votes = Collections.frequency(heard.values(), frame.getClusterId());
        long against = heard.values().stream()
                .filter(cluster -> cluster != NO_CLUSTER && cluster != frame.getClusterId())
                .count();
        if (votes <= against) {
            warn("Its seeds " + heard.keySet()
                    + " are of different clusters. Start it again with only the right ones as --seed.");
        }
        return votes > against + awaited(heard.size());
    }

    void noteHistory(Frame frame) {
        if (!frame.getLacksMetadata() && names.contains(frame.getFrom())) {
            positions.note(frame.getFrom(), new Position(frame.getClusterId(), frame.getLastFork()));
        }
    }

    /**
     * Whether a folder without metadata may follow the recovery in this frame's history. Seeds that have not followed it may know
     * it to be void. Unless they are outnumbered, this server first takes the metadata from them, and then judges for itself.
     *
     * @param before the ids of the forks before that recovery
     */
    synchronized boolean allowFollowing(Frame frame, List<Long> before) {
        Map<String, Position> heard = positions.byServer();
        List<Long> lastForks = heard.values().stream()
                .filter(position -> position.cluster() == frame.getClusterId())
                .map(Position::lastFork)
                .toList();
        long against = lastForks.stream().filter(before::contains).count();
        return against == 0 || Collections.frequency(lastForks, frame.getLastFork()) > against + awaited(heard.size());
    }

    /** How many more seeds may yet answer in time. */
    private int awaited(int heard) {
        return invited && clock.monotonicNanos() - invitedNanos < PATIENCE_NANOS ? names.size() - heard : 0;
    }

    private void warn(String why) {
        if (!warned && clock.monotonicNanos() - startNanos > MEMORY.toNanos()) {
            warned = true;
            LOG.warn("This server's data folder is empty, and it has joined no cluster. {}", why);
        }
    }

    private Set<String> heardWith(Predicate<Long> test) {
        Map<String, Long> heard = clusters.byServer();
        heard.values().removeIf(test.negate());
        return heard.keySet();
    }
}
