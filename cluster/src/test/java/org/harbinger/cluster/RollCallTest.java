package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What it saves and what it must not, when groups of five renew their leases by one roll call. Server a leads them all. */
class RollCallTest {
    private RegisterCluster cluster;
    private List<Long> groups;

    private void begin(long seed, int count) {
        cluster = new RegisterCluster(seed, 5, 4_096);
        groups = LongStream.rangeClosed(1, count).boxed().toList();
        for (long group : groups) {
            cluster.create(group, cluster.names.toArray(String[]::new));
            moveLeader(group, "a");
            cluster.write("a", group, 7);
        }
        pass(1_000);
    }

    @Test
    void aFurtherGroupsLeasesCostUnderAThirdOfWhatItsRoundsWould() {
        long leaseBytes = bytesASecondForLeases(21) - bytesASecondForLeases(1);

        // With a question to every voter, they take 5,000 bytes a second.
        assertThat(leaseBytes / 20).isBetween(1L, 5_000L / 3);
    }

    @Test
    void electionsInOneGroupLetNoLeaseOfAnotherLapse() {
        begin(1, 2);
        takeLeases();

        for (int look = 0; look < 1_000; look++) {
            if (look % 30 == 0) {
                cluster.on("a")
                        .moveLeader(2, cluster.names, cluster.names.get(look / 30 % 5), RegisterCluster.PATIENCE);
            }
            pass(10);
            assertThat(cluster.names).allMatch(name -> isLeased(name, 1));
        }
    }

    @Test
    void twoDeadFollowersLetNoLeaseLapse() {
        begin(1, 1);
        takeLeases();
        cluster.crash("d", "e");

        for (int look = 0; look < 300; look++) {
            pass(10);
            assertThat(List.of("a", "b", "c")).allMatch(name -> isLeased(name, 1));
        }
    }

    /** Server b still reaches its old leader, and c, which has helped to elect another. */
    @Test
    void aVoterThatHasLeftTheTermRenewsNoLease() {
        for (long seed = 1; seed <= 100; seed++) {
            begin(seed, 1);
            takeLeases();
            Stream.of("c", "d", "e").forEach(name -> cluster.link("a", name, false));
            Stream.of("d", "e").forEach(name -> cluster.link("b", name, false));
            int term = cluster.replica("b", 1).status().term();
            cluster.runUntil(() -> cluster.replica("c", 1).status().term() > term);
            long leftNanos = cluster.host("b").clock().monotonicNanos();

            for (int look = 0; look < 50; look++) {
                pass(10);
                ReadPoint lease = cluster.replica("b", 1).readNow(_ -> false);
                if (lease != null && cluster.replica("b", 1).status().term() == term) {
                    assertThat(lease.askedAtNanos()).as("seed " + seed).isLessThan(leftNanos);
                }
            }
        }
    }

    @Test
    void replicasThatAreGoneRenewNoLease() {
        begin(1, 1);
        takeLeases();

        Stream.of("c", "d", "e").forEach(name -> cluster.on(name).refuseSeatsIn(_ -> true));
        Stream.of("c", "d", "e").forEach(name -> cluster.on(name).drop(1));
        pass(310);

        assertThat(List.of("a", "b")).noneMatch(name -> isLeased(name, 1));
    }

    private long bytesASecondForLeases(int count) {
        begin(1, count);
        long idleBytes = bytesInTwoSeconds();
        takeLeases();
        return (bytesInTwoSeconds() - idleBytes) / 2;
    }

    private long bytesInTwoSeconds() {
        long before = cluster.simulation.network().bytesSent();
        pass(2_000);
        return cluster.simulation.network().bytesSent() - before;
    }

    private void takeLeases() {
        for (long group : groups) {
            cluster.names.forEach(name -> cluster.replica(name, group).readNow(_ -> false));
            cluster.names.forEach(name -> cluster.replica(name, group).confirmRead());
        }
        pass(1_000);
        groups.forEach(group -> assertThat(cluster.names).allMatch(name -> isLeased(name, group)));
    }

    private boolean isLeased(String name, long group) {
        return cluster.replica(name, group).readNow(_ -> false) != null;
    }

    private void moveLeader(long group, String to) {
        cluster.await(cluster.on("a").moveLeader(group, cluster.names, to, RegisterCluster.PATIENCE));
    }

    private void pass(long millis) {
        cluster.simulation.runFor(Duration.ofMillis(millis));
    }
}
