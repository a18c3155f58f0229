package org.harbinger.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.Family;
import org.harbinger.api.FeedGap;
import org.harbinger.api.FeedGap.Cause;
import org.harbinger.api.FeedPage;
import org.harbinger.api.FeedReading;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.Minorities;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;

/** Paging, retention and gaps. */
class FeedTest {
    private static final int MOST_IN_A_CHUNK = 12_000;

    @Test
    void pagesOfAnySizeGiveTheSameReadingsAndCauseNoRead() {
        FeedCity city = new FeedCity(new TestCluster(1, 3), 200);
        city.push(3);
        city.push(100);
        int contacts = city.cluster.transmissions.size();

        FeedCity.Reader whole = city.reader(null).catchUp();

        whole.assertHasAll();
        assertThat(whole.pages).isLessThan(6);
        assertThat(city.reader(null).catchUp(333).readings).isEqualTo(whole.readings);
        assertThat(city.cluster.await(city.ask("s1", null, 1, 0)).readings())
                .containsExactly(whole.readings.getFirst());
        assertThat(city.cluster.transmissions).hasSize(contacts);
    }

    @Test
    void aWaitingReaderGetsTheNextReadingWithinASecond() {
        FeedCity city = new FeedCity(new TestCluster(2, 3), 200);
        city.push(1);
        CompletableFuture<FeedPage> waiting = city.ask("s2", FeedPage.NOW, 100, 30_000);
        city.cluster.runSeconds(10);
        assertThat(waiting).isNotDone();

        push(city, "d7", 5);
        city.cluster.runSeconds(1);

        assertThat(waiting.getNow(null).readings()).extracting(FeedReading::id).containsExactly("d7");
    }

    @Test
    void aCursorDoesNotGrowWithTheShardsAndOutlastsTheirSplits() {
        FeedCity city = new FeedCity(new TestCluster(3, 3), 20);
        city.push(2);
        FeedCity.Reader reader = city.reader(null).catchUp();
        int length = reader.cursor.length();
        city.push(2);

        city.sensors.clear();
        city.sensors.addAll(city.cluster.register(1_500));
        city.cluster.settle();
        city.push(2);
        city.cluster.runSeconds(16); // A push that meets one of the planner's reads waits for its number.

        assertThat(city.cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(20);
        reader.catchUp(100).assertHasAll();
        assertThat(reader.cursor).hasSize(length).hasSizeLessThan(100);
    }

    @Test
    void aCursorOutlastsMergesAndTheirReadingsOutlastTheDonors() {
        TestCluster cluster = TestCluster.withThreeCopies(18, 7);
        FeedCity city = new FeedCity(cluster, 150);
        FeedCity.Reader behind = city.reader(null).catchUp();
        FeedCity.Reader keepingUp = city.reader(null).catchUp();
        cluster.await(cluster.admin().changeSettings(old -> old.withShardSensors(1_000)));
        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(2);

        while (cluster.node().topology().shardsOf(TestCluster.KIND).size() > 1) {
            city.push(200);
            cluster.await(cluster.admin()
                    .beginMerge(cluster.node()
                            .topology()
                            .shardsOf(TestCluster.KIND)
                            .getLast()
                            .group()));
            keepingUp.catchUp();
            cluster.settle();
        }
        city.push(1);
        cluster.runSeconds(4_000); // By now the donors' servers have deleted their files.

        keepingUp.catchUp().assertHasAll();
        behind.catchUp(700).assertHasAll();
    }

    /** Burn seed 22510002. */
    @Test
    void aNewShardKeepsReadingsFromBeforeItsFirstEntryWithATime() {
        TestCluster cluster = new TestCluster(1, 1);
        long nowMillis = cluster.sim.nowMillis();
        FeedLog log = cluster.node().feed().newLog(99);
        log.follow(Stamps.ofMillis(nowMillis));
        log.begin(0);
        log.add(
                new byte[] {'a'},
                new Said(3, nowMillis, 1, FeedReading.Source.PUSH, FeedReading.Status.OK, false, false));

        log.apply(log.trimming(Retention.stated(cluster.node().topology().settings(), 1, nowMillis + 1_000)));

        assertThat(log.viewAfter(0).droppedThrough()).isZero();
        assertThat(log.chunks()).hasSize(1);
    }

    /** The stuck replica has the range that its shard has again, and a late clock, but not the donor's readings. */
    @Test
    void aReplicaThatMissedAMergeAndASplitHidesNoReading() {
        TestCluster cluster = new TestCluster(18, 3);
        FeedCity city = new FeedCity(cluster, 80);
        Supplier<List<ShardRange>> shards = () -> cluster.node("s0").topology().shardsOf(TestCluster.KIND);
        assertThat(shards.get()).hasSize(2);
        ShardRange donor = shards.get().getLast();
        FeedCity.Reader reader = city.reader(null).catchUp();
        city.push(1);
        city.reader(null).catchUp(); // This brings both clocks up to the last reading.

        cluster.machine("s2").disk().setFailingSyncs(true);
        cluster.await(cluster.node("s0").admin().beginMerge(donor.group()));
        cluster.runSeconds(20);
        assertThat(shards.get().getLast().group()).isNotEqualTo(donor.group());
        assertThat(shards.get().getLast().fromCell()).isEqualTo(donor.fromCell());
        reader.take(cluster.await(city.ask("s2", reader.cursor, FeedPage.MOST_READINGS, 0)));

        reader.assertHasAll();
    }

    @Test
    void readingsOutlastEveryServerThatSavedThem() {
        TestCluster cluster = TestCluster.withThreeCopies(4, 3);
        FeedCity city = new FeedCity(cluster, 60);
        city.push(400);
        List.of("s3", "s4", "s5").forEach(cluster::start);
        cluster.settle();

        for (String old : List.of("s0", "s1", "s2")) {
            cluster.await(cluster.node("s5").admin().drain(old, true));
        }
        cluster.sim.runUntil(
                () -> cluster.running().stream()
                        .limit(3)
                        .allMatch(old -> cluster.node(old).groups().isEmpty()),
                Duration.ofMinutes(3));
        cluster.runSeconds(5);
        List.of("s0", "s1", "s2").forEach(old -> cluster.machine(old).crash());

        city.reader(null).catchUp().assertHasAll();
        assertThat(cluster.node().feed().lackingChunks()).isZero();
    }

    @Test
    void soTheyDoIfEachIsStoppedOnceItIsDrained() {
        TestCluster cluster = TestCluster.withThreeCopies(4, 3);
        FeedCity city = new FeedCity(cluster, 60);
        for (int round = 0; round < 30; round++) {
            city.push(500);
        }
        cluster.runSeconds(20);
        List<String> old = cluster.running();
        // Their 12 MB then take as long to copy as a real feed does.
        old.forEach(server -> cluster.sim.network().thin(cluster.machine(server), 1_000_000));
        List.of("s3", "s4", "s5").forEach(cluster::start);
        cluster.runSeconds(3);

        old.forEach(server -> cluster.await(cluster.node("s5").admin().drain(server, true)));
        for (int second = 0; second < 180; second++) {
            cluster.runSeconds(1);
            cluster.await(cluster.node("s5").admin().status()).servers().stream()
                    .filter(server -> server.state().equals("drained")
                            && cluster.machine(server.name()).isUp())
                    .forEach(server -> cluster.machine(server.name()).crash());
        }
        assertThat(cluster.running()).doesNotContainAnyElementsOf(old);

        city.reader(null).catchUp().assertHasAll();
    }

    @Test
    void aLoneServerOnAnOldFolderGivesAGapUntilItHasANewReading() {
        assertThat(readAfterAnOldFolder(0).causes()).containsExactly(Cause.LOST);
    }

    @Test
    void andAfterThatToo() {
        assertThat(readAfterAnOldFolder(1).causes()).containsExactly(Cause.LOST);
    }

    /** The reader has the first of two rounds of pushes that are lost. */
    private static FeedCity.Reader readAfterAnOldFolder(int newReadings) {
        TestCluster cluster = new TestCluster(21, 1);
        FeedCity city = new FeedCity(cluster, 10);
        TestCluster.GATEWAYS.forEach(gateway -> cluster.gateway(gateway).crash());
        city.push(1);
        SimDisk.Image copy = cluster.machine("s0").disk().copy();
        city.push(1);
        String cursor = cluster.await(
                        cluster.node().feed().read(new Feed.Ask(TestCluster.KIND, null, 100, 0), () -> true))
                .cursor();
        city.push(1);

        cluster.machine("s0").crash();
        cluster.machine("s0").disk().restore(copy);
        cluster.start("s0");
        cluster.runSeconds(5);
        city.push(newReadings);
        return city.reader(cursor).catchUp();
    }

    @Test
    void aPowerCutLosesNothingEvenIfNoChunkCouldBeWritten() {
        TestCluster cluster = new TestCluster(5, 3);
        FeedCity city = new FeedCity(cluster, 30);
        cluster.running().forEach(server -> cluster.machine(server).disk().setFullFor("feed"));
        city.push(700);
        cluster.runSeconds(20);

        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).losePower());
        servers.forEach(cluster::start);
        cluster.settle();

        city.reader(null).catchUp().assertHasAll();
    }

    @Test
    void anUnreadableFileIsTakenFromAnotherServer() {
        TestCluster cluster = new TestCluster(6, 3);
        FeedCity city = new FeedCity(cluster, 30);
        city.push(400);
        cluster.runSeconds(2);

        assertThat(cluster.machine("s0").disk().makeUnreadable("feed-")).isPresent();

        city.reader(null).catchUp().assertHasAll();
    }

    @Test
    void aFileThatNoServerHasIsAGapAndTheRestIsGiven() {
        TestCluster cluster = new TestCluster(7, 1);
        FeedCity city = new FeedCity(cluster, 30);
        city.push(700);
        cluster.runSeconds(2);
        assertThat(cluster.machine("s0").disk().makeUnreadable("feed-")).isPresent();

        FeedCity.Reader reader = city.reader(null).catchUp();

        assertThat(reader.causes()).containsExactly(Cause.LOST);
        assertThat(reader.readings).hasSizeBetween(city.pushed.size() - MOST_IN_A_CHUNK, city.pushed.size() - 1);
    }

    @Test
    void aReaderThatFallsBehindTheBytesIsToldAndANewOneIsNot() {
        TestCluster cluster = new TestCluster(8, 3);
        FeedCity city = new FeedCity(cluster, 30);
        cluster.await(cluster.admin().changeSettings(old -> old.withFeed(72, 1)));
        FeedCity.Reader behind = city.reader(null).catchUp();
        FeedCity.Reader keepingUp = city.reader(null).catchUp();

        for (int round = 0; round < 10; round++) {
            city.push(500);
            keepingUp.catchUp();
        }
        cluster.runSeconds(3);

        keepingUp.assertHasAll();
        assertThat(behind.catchUp().causes()).containsExactly(Cause.EXPIRED);
        FeedCity.Reader fresh = city.reader(null).catchUp();
        assertThat(fresh.gaps).isEmpty();
        assertThat(fresh.readings).hasSizeBetween(50_000, 100_000);
        assertThat(keepingUp.readings).endsWith(fresh.readings.toArray(FeedReading[]::new));
    }

    @Test
    void theFeedGivesUpItsOldestReadingsRatherThanFillADisk() {
        TestCluster cluster = new TestCluster(17, 3);
        FeedCity city = new FeedCity(cluster, 30);
        FeedCity.Reader behind = city.reader(null).catchUp();
        for (int round = 0; round < 10; round++) {
            city.push(500);
        }
        cluster.runSeconds(20);
        long sizeBytes = cluster.machine("s0").disk().usedBytes() - 500_000;

        cluster.running().forEach(server -> cluster.machine(server).disk().setSizeBytes(sizeBytes));
        cluster.runSeconds(100);

        assertThat(cluster.machine("s0").disk().usedBytes()).isLessThan(sizeBytes);
        assertThat(behind.catchUp().causes()).containsExactly(Cause.EXPIRED);
        FeedCity.Reader fresh = city.reader(null).catchUp();
        assertThat(fresh.gaps).isEmpty();
        assertThat(fresh.readings).hasSizeBetween(50_000, 120_000);
    }

    @Test
    void aNewServerCopiesNoMoreThanItsDiskHolds() {
        TestCluster cluster = TestCluster.withThreeCopies(19, 3);
        FeedCity city = new FeedCity(cluster, 30);
        for (int round = 0; round < 40; round++) {
            city.push(500);
        }
        cluster.runSeconds(20);
        long sizeBytes = cluster.machine("s0").disk().usedBytes() - 7_000_000;
        cluster.start("s3");
        cluster.machine("s3").disk().setSizeBytes(sizeBytes);
        cluster.settle();

        cluster.await(cluster.admin().drain("s0", true));

        for (int second = 0; second < 90; second++) {
            cluster.runSeconds(1);
            assertThat(cluster.machine("s3").disk().usedBytes()).isLessThan(sizeBytes);
        }
        assertThat(cluster.machine("s3").disk().usedBytes()).isGreaterThan(sizeBytes / 2);
        assertThat(cluster.node("s3").feed().lackingChunks()).isZero();
    }

    @Test
    void readingsExpireWithTimeButAnIdleCursorDoesNot() {
        TestCluster cluster = new TestCluster(9, 1);
        FeedCity city = new FeedCity(cluster, 2);
        cluster.await(cluster.admin().changeSettings(old -> old.withFeed(1, 256)));
        cluster.gateway("north").crash();
        cluster.gateway("south").crash();
        FeedCity.Reader behind = city.reader(null).catchUp();
        city.push(2);
        FeedCity.Reader idle = city.reader(null).catchUp();

        cluster.runSeconds(3_500);
        city.reader(null).catchUp().assertHasAll();
        cluster.runSeconds(4_500);

        idle.catchUp().assertHasAll();
        assertThat(behind.catchUp().causes()).containsExactly(Cause.EXPIRED);
        assertThat(behind.readings).isEmpty();
    }

    @Test
    void aForcedRecoveryIsAGapForOldAndNewReaders() {
        TestCluster cluster = new TestCluster(10, 3);
        FeedCity city = new FeedCity(cluster, 100);
        city.push(2);
        FeedCity.Reader old = city.reader(null).catchUp();
        city.push(2);
        cluster.runSeconds(2);
        List.of("s1", "s2").forEach(lost -> cluster.machine(lost).crash());
        cluster.runSeconds(10);
        assertThat(cluster.refusal(city.ask("s0", old.cursor, 10, 0)).code()).isEqualTo(Refusal.Code.UNAVAILABLE);

        Minorities.recoverAsEarlierRelease(cluster, List.of("s1", "s2"), "");
        cluster.runSeconds(10);
        city.push(2);

        for (FeedCity.Reader reader : List.of(old.catchUp(), city.reader(null).catchUp())) {
            assertThat(reader.gaps).hasSize(1);
            assertThat(reader.causes()).containsExactly(Cause.RECOVERY);
            assertThat(reader.names()).isEqualTo(city.pushed.stream().sorted().toList());
        }
    }

    @Test
    void soIsARestore() {
        TestCluster cluster = new TestCluster(11, 3);
        FeedCity city = new FeedCity(cluster, 10);
        FeedCity.Reader reader = city.reader(null).catchUp();

        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().endRestore(BackupMark.NONE));
        city.push(1);

        assertThat(reader.catchUp().causes()).containsExactly(Cause.RESTORE);
        assertThat(reader.readings).hasSize(10);
    }

    @Test
    void soIsACursorOfAnotherCluster() {
        FeedCity first = new FeedCity(new TestCluster(12, 1), 10);
        first.push(1);
        FeedCity second = new FeedCity(new TestCluster(13, 1), 5);
        second.push(1);

        FeedCity.Reader reader =
                second.reader(first.reader(null).catchUp().cursor).catchUp();

        assertThat(reader.causes()).containsExactly(Cause.OTHER_CLUSTER);
        assertThat(reader.readings).hasSize(5);
    }

    @Test
    void aNewKindIsReadFromItsStartAndItsDeletionIsAGap() {
        TestCluster cluster = new TestCluster(14, 3);
        FeedCity city = new FeedCity(cluster, 10);
        city.push(1);
        FeedCity.Reader reader = city.reader(null).catchUp();

        cluster.await(cluster.admin().putKind(new Kind("bin", "%", Family.CONTINUOUS, 0, 100)));
        cluster.await(cluster.registry().put(Sensor.of("b", "bin", "north", 51, 0)));
        push(city, "b", 12.5);
        assertThat(reader.catchUp().readings.getLast().value()).hasValue(12.5);
        FeedPage ofKind = cluster.await(cluster.node().feed().read(new Feed.Ask("bin", null, 10, 0), () -> true));
        assertThat(ofKind.readings()).extracting(FeedReading::kind).containsExactly("bin");
        assertThat(reader.gaps).isEmpty();

        cluster.await(cluster.registry().delete("b"));
        cluster.await(cluster.admin().deleteKind("bin"));
        cluster.runSeconds(2);
        assertThat(reader.catchUp().causes()).containsExactly(Cause.KIND_DELETED);
    }

    @Test
    void soIsAKindThatCameAndWentWhileTheReaderWasAway() {
        TestCluster cluster = new TestCluster(20, 3);
        FeedCity city = new FeedCity(cluster, 10);
        FeedCity.Reader reader = city.reader(null).catchUp();
        String ofDocks = cluster.await(
                        cluster.node().feed().read(new Feed.Ask(TestCluster.KIND, null, 10, 0), () -> true))
                .cursor();

        cluster.await(cluster.admin().putKind(new Kind("bin", "%", Family.CONTINUOUS, 0, 100)));
        cluster.await(cluster.registry().put(Sensor.of("b", "bin", "north", 51, 0)));
        push(city, "b", 12.5);
        cluster.await(cluster.registry().delete("b"));
        cluster.await(cluster.admin().deleteKind("bin"));
        cluster.runSeconds(2);

        assertThat(reader.catchUp().gaps).extracting(FeedGap::cause).containsExactly(Cause.KIND_DELETED);
        assertThat(city.reader(ofDocks).catchUp().gaps).isEmpty();
        assertThat(city.reader(null).catchUp().gaps).isEmpty();
    }

    @Test
    void aDamagedCursorOrOneOfAnotherKindIsRefused() {
        FeedCity city = new FeedCity(new TestCluster(15, 1), 1);
        String cursor = city.reader(null).catchUp().cursor;

        for (String bad : List.of(cursor.substring(1), cursor.substring(0, cursor.length() - 2), "x", "é", "AAAAAA")) {
            assertThat(city.cluster.refusal(city.ask("s0", bad, 1, 0)).parameter())
                    .isEqualTo("after");
        }
        Feed.Ask ofKind = new Feed.Ask(TestCluster.KIND, cursor, 1, 0);
        assertThat(city.cluster
                        .refusal(city.cluster.node().feed().read(ofKind, () -> true))
                        .parameter())
                .isEqualTo("kind");
    }

    @Test
    void itIsRefusedUntilTheUpgradeIsFinalizedAndStartsThen() {
        TestCluster cluster = TestCluster.upgradedFrom(9, 16, 3);
        FeedCity city = new FeedCity(cluster, 10);
        city.push(1);
        assertThat(cluster.refusal(city.ask("s0", null, 1, 0))).hasMessageContaining("upgrade finalize");

        cluster.await(cluster.node().upgrade().finalizeUpgrade());
        city.pushed.clear();
        city.push(1);

        city.reader(null).catchUp().assertHasAll();
    }

    private static void push(FeedCity city, String id, double value) {
        long atMillis = city.cluster.sim.nowMillis() - 1;
        city.cluster.await(city.cluster.registry().push(List.of(PushedReading.of(id, value, atMillis)), ""));
    }
}
