package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What read leases give and cost. {@link ReplicationBurn} checks that they never give a stale read. */
@Tag("fast")
class LeaseTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(3);
    private String leader;
    private List<String> followers;
    private long written;

    @BeforeEach
    void leaseEveryReplica() {
        cluster.create(GROUP, "a", "b", "c");
        leader = cluster.leader(GROUP).orElseThrow();
        followers = cluster.names.stream().filter(name -> !name.equals(leader)).toList();
        cluster.runUntil(() -> cluster.names.stream().filter(this::readsAtOnce).count() == 3);
    }

    @Test
    void aLeaseIsRenewedWhileItIsUsedAndOnlyThen() {
        for (int look = 0; look < 200; look++) {
            pass(50);
            assertThat(cluster.names).allMatch(name -> replica(name).readNow(_ -> true) != null);
        }
        pass(6_000);
        assertThat(cluster.names).allMatch(name -> replica(name).readNow(_ -> true) == null);
    }

    @Test
    void anUnappliedEntryStopsOnlyTheReadsThatItTouches() {
        String holder = followers.getFirst();
        cluster.machine(followers.getLast()).pause();
        CompletableFuture<?> write = replica(leader).propose(Register.write(7, 0));
        pass(50);

        assertThat(write).isNotDone();
        assertThat(replica(holder).readNow(key -> key == 7)).isNull();
        assertThat(replica(holder).readNow(key -> key == 8)).isNotNull();
    }

    @Test
    void aHolderAppliesAWriteWithoutAsking() {
        assertThat(millisToWrite()).isLessThan(30);
        pass(5);
        assertThat(followers).allMatch(name -> replica(name).readNow(_ -> true) != null);
    }

    @Test
    void aSilentHolderDelaysOneWriteByItsLease() {
        cluster.machine(followers.getFirst()).pause();

        assertThat(millisToWrite()).isBetween(100L, 360L);
        assertThat(replica(followers.getFirst()).readNow(_ -> false)).isNull();
        assertThat(millisToWrite()).isLessThan(30);
    }

    @Test
    void aHolderWithASlowDiskLosesItsLeaseAndStopsDelayingWrites() {
        String slow = followers.getFirst();
        cluster.machine(slow).disk().slow(Duration.ofSeconds(3));
        long waitedMillis = 0;
        for (int write = 0; write < 100; write++) {
            readsAtOnce(slow);
            waitedMillis += millisToWrite();
            pass(100);
        }
        assertThat(waitedMillis).isLessThan(2_000);
    }

    @Test
    void aHolderWithASlowDiskKeepsItsLeaseAndDelaysNoWrite() {
        String slow = followers.getFirst();
        cluster.machine(slow).disk().slow(Duration.ofMillis(60));
        long waitedMillis = 0;
        for (int write = 0; write < 100; write++) {
            assertThat(readsAtOnce(slow)).isTrue();
            waitedMillis += millisToWrite();
            pass(20);
        }
        assertThat(waitedMillis).isLessThan(100 * 6);
    }

    /** The leader still believes that the follower has the entry in memory. */
    @Test
    void aHolderThatLosesAQueuedEntryShowsNothingFromBeforeIt() {
        String slow = followers.getFirst();
        cluster.machine(slow).disk().slow(Duration.ofMillis(400));
        millisToWrite();
        pass(2_000);
        cluster.machine(leader).disk().slow(Duration.ofSeconds(3));
        cluster.machine(followers.getLast()).disk().slow(Duration.ofSeconds(3));
        CompletableFuture<?> write = replica(leader).propose(Register.write(7, 0));
        pass(2);
        cluster.machine(slow).losePower();
        cluster.machine(slow).disk().slow(Duration.ofMillis(1));
        cluster.boot(slow);

        int readsAfterWrite = 0;
        for (int millis = 0; millis < 15_000; millis++) {
            pass(1);
            if (cluster.on(slow).local(GROUP) != null && readsAtOnce(slow) && write.isDone()) {
                assertThat(replica(slow).appliedIndex())
                        .isEqualTo(replica(leader).appliedIndex());
                readsAfterWrite++;
            }
        }
        assertThat(readsAfterWrite).isPositive();
    }

    @Test
    void aServerThatDeclinesLeasesDelaysNoWrite() {
        String slow = followers.getFirst();
        cluster.on(slow).declineLeases(true);
        for (int look = 0; look < 8; look++) {
            assertThat(readsAtOnce(slow)).isFalse();
            pass(50);
        }
        cluster.machine(slow).pause();

        assertThat(millisToWrite()).isLessThan(30);
        cluster.machine(slow).resume();
        cluster.on(slow).declineLeases(false);
        cluster.runUntil(() -> readsAtOnce(slow));
    }

    @Test
    void aSuspendEndsALeaseThatItsOwnClockWouldKeep() {
        String sleeper = followers.getFirst();
        cluster.machine(sleeper).suspend();
        millisToWrite();
        cluster.machine(sleeper).resume();

        assertThat(replica(sleeper).readNow(_ -> false)).isNull();
    }

    @Test
    void aDeadLeadersLeaseDelaysWritesButNotReads() {
        cluster.crash(leader);
        long diedNanos = cluster.simulation.nowNanos();
        cluster.runUntil(() -> cluster.leader(GROUP).isPresent());
        leader = cluster.leader(GROUP).orElseThrow();
        cluster.await(replica(leader).confirmRead());

        assertThat(millisSince(diedNanos)).isLessThan(150);
        assertThat(millisToWrite()).isBetween(200L, 360L);
    }

    @Test
    void aHandoverWaitsForNoLease() {
        String heir = followers.getFirst();
        cluster.await(cluster.on(leader).moveLeader(GROUP, cluster.names, heir, RegisterCluster.PATIENCE));
        leader = heir;

        assertThat(millisToWrite()).isLessThan(30);
    }

    @Test
    void aHandoverThatIsAskedForBesideASilentMemberHoldsUpNoRead() {
        String heir = followers.getFirst();
        cluster.machine(followers.getLast()).pause();
        pass(1_000);

        CompletableFuture<?> moved =
                cluster.on(leader).moveLeader(GROUP, cluster.names, heir, RegisterCluster.PATIENCE);
        while (!moved.isDone()) {
            long askedNanos = cluster.simulation.nowNanos();
            cluster.await(replica(heir).confirmRead());
            assertThat(millisSince(askedNanos)).isLessThan(50);
            pass(10);
        }

        assertThat(moved).isCompleted();
    }

    private boolean readsAtOnce(String name) {
        if (replica(name).readNow(_ -> true) != null) {
            return true;
        }
        replica(name).confirmRead();
        return false;
    }

    private long millisToWrite() {
        long fromNanos = cluster.simulation.nowNanos();
        cluster.await(replica(leader).propose(Register.write(++written, 0)));
        return millisSince(fromNanos);
    }

    private long millisSince(long nanos) {
        return (cluster.simulation.nowNanos() - nanos) / 1_000_000;
    }

    private void pass(long millis) {
        cluster.simulation.runFor(Duration.ofMillis(millis));
    }

    private Group replica(String name) {
        return cluster.replica(name, GROUP);
    }
}
