package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.harbinger.runtime.Beat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What groups share when their leaders propose on the beat. Each of five servers leads one busy group. */
class SharedBeatTest {
    private static final int BEATS = 100;

    private final RegisterCluster cluster = new RegisterCluster(1, 5, 1 << 20);
    private long written;

    @BeforeEach
    void createBusyGroups() {
        for (int server = 0; server < 5; server++) {
            create(2L * server + 2, cluster.names.get(server));
        }
    }

    @Test
    void entriesThatComeJustAfterABeatShareOneBlockOfEachLog() {
        long before = cluster.machine("c").disk().syncs();
        writeOnBeats();

        // One for the block, and one for its mark.
        assertThat(cluster.machine("c").disk().syncs() - before).isEqualTo(2 * BEATS);
    }

    @Test
    void aWriteBetweenBeatsDoesNotWaitForOthers() {
        passUntil(10);
        long fromNanos = cluster.simulation.nowNanos();
        cluster.await(cluster.replica("a", 2).propose(Register.write(1, 0)));

        assertThat(cluster.simulation.nowNanos() - fromNanos).isLessThan(3_000_000);
    }

    @Test
    void quietGroupsAddNoFramesToBusyOnes() {
        for (int server = 0; server < 5; server++) {
            create(2L * server + 100, cluster.names.get(server));
        }
        AtomicInteger frames = new AtomicInteger();
        cluster.simulation.network().tap((_, _) -> frames.incrementAndGet());
        writeOnBeats();

        // Each leader sends four entries and gets four answers. Heartbeats in frames of their own would add a fifth.
        assertThat(frames.get()).isBetween(40 * BEATS, 41 * BEATS);
    }

    /** Even ids keep all of a server's groups on one loop. */
    private void create(long group, String leader) {
        cluster.create(group, cluster.names.toArray(String[]::new));
        cluster.await(cluster.on("a").moveLeader(group, cluster.names, leader, RegisterCluster.PATIENCE));
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    /** The leaders propose half a millisecond apart. */
    private void writeOnBeats() {
        for (int beat = 0; beat < BEATS; beat++) {
            passUntil(0);
            for (int server = 0; server < 5; server++) {
                cluster.replica(cluster.names.get(server), 2L * server + 2).propose(Register.write(++written, 0));
                cluster.simulation.runFor(Duration.ofNanos(500_000));
            }
        }
        passUntil(20);
    }

    private void passUntil(long millisAfterBeat) {
        long leftMillis = Beat.PERIOD_MILLIS
                - Math.floorMod(cluster.simulation.nowMillis() - millisAfterBeat, Beat.PERIOD_MILLIS);
        cluster.simulation.runFor(Duration.ofMillis(leftMillis).minusNanos(cluster.simulation.nowNanos() % 1_000_000));
    }
}
