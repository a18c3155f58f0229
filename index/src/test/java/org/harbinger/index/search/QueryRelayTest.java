package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.everything;
import static org.harbinger.index.TestCluster.ids;
import static org.harbinger.index.TestCluster.nearby;
import static org.harbinger.index.TestCluster.verifying;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.runtime.Loop;
import org.junit.jupiter.api.Test;

/** Queries sent to a server that does not hold their middle. */
class QueryRelayTest {
    private final TestCluster cluster = new TestCluster(11, 6);

    private List<Sensor> settleWith(int sensors) {
        List<Sensor> registered = cluster.register(sensors);
        cluster.runSeconds(30);
        cluster.settle();
        // A sensor that the leader before has just read can be neither vouched for nor read again.
        cluster.runSeconds(6);
        return registered;
    }

    private List<String> holdersOf(Query query) {
        return QueryShards.holdersOf(query, cluster.node().topology());
    }

    private String strangerTo(Query query) {
        return cluster.running().stream()
                .filter(server -> !holdersOf(query).contains(server))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void givesWhatAHolderGivesInEveryModeAndPassesOnItsRefusals() {
        settleWith(200);
        Query box = everything().withArea(new Area.Box(-0.2, 51.45, -0.1, 51.52));
        Query top = Query.of(KIND, nearby().area(), nearby().range(), Mode.TOP).withWaitMillis(0);
        Query count = Query.of(KIND, Area.EVERYWHERE, nearby().range(), Mode.COUNT);
        for (Query query : List.of(
                nearby(), nearby().withProjection(Projection.USUAL.withoutRejected()), box, top, count, everything())) {
            Answer relayed = cluster.search(strangerTo(query), query);
            Answer direct = cluster.search(holdersOf(query).getFirst(), query);

            assertThat(relayed.complete()).isTrue();
            assertThat(relayed.counts().inScope()).isEqualTo(direct.counts().inScope());
            assertThat(candidates(relayed.rows())).isEqualTo(candidates(direct.rows()));
        }

        Refusal refusal = cluster.refusal(cluster.startSearch(strangerTo(nearby()), nearby().withCursor("damaged")));
        assertThat(refusal.code()).isEqualTo(Refusal.Code.INVALID);
        assertThat(refusal.parameter()).isEqualTo("cursor");
    }

    private static List<String> candidates(Rows rows) {
        return IntStream.range(0, rows.size())
                .filter(row -> rows.label(row) != Label.REJECTED)
                .mapToObj(row ->
                        rows.id(row) + " " + rows.lat(row) + " " + rows.lon(row) + " " + rows.distanceMeters(row))
                .toList();
    }

    @Test
    void theWayBackCountsTowardAVerifiedRowsAge() {
        Sensor sensor = settleWith(1).getFirst();
        String front = strangerTo(verifying(sensor));
        CompletableFuture<Answer> search = cluster.startSearch(front, verifying(sensor));
        cluster.sim.runFor(Duration.ofMillis(20));
        cluster.machine(front).pause();
        cluster.runSeconds(3);
        cluster.machine(front).resume();

        Rows rows = cluster.await(search).rows();

        long leftNanos =
                rows.verifiedUntilNanos(0) - cluster.node(front).clock().monotonicNanos();
        long ageNanos = cluster.sim.nowNanos()
                - cluster.transmissions.get(sensor.id()).getLast().nanos();
        assertThat(rows.label(0)).isEqualTo(Label.VERIFIED_MATCH);
        assertThat(ageNanos + leftNanos).isBetween(Reading.VERIFIED_NANOS - 300_000_000, Reading.VERIFIED_NANOS);
    }

    @Test
    void aSuspendOnTheWayBackEndsEveryVerification() {
        Sensor sensor = settleWith(1).getFirst();
        String front = strangerTo(verifying(sensor));
        CompletableFuture<Answer> search = cluster.startSearch(front, verifying(sensor));
        cluster.sim.runFor(Duration.ofMillis(20));
        cluster.machine(front).suspend();
        cluster.runSeconds(6);
        cluster.machine(front).resume();

        Rows rows = cluster.await(search).rows();

        assertThat(rows.hasReading(0)).isTrue();
        assertThat(rows.label(0)).isNotEqualTo(Label.VERIFIED_MATCH);
    }

    @Test
    void aPausedOrDeadHolderCostsOnlyTheFirstQueriesAShortWait() {
        settleWith(20);
        String front = strangerTo(nearby());
        List<String> leaders = cluster.status().groups().stream()
                .filter(group ->
                        group.id() == cluster.node().topology().shardAt(KIND, 0).group())
                .map(group -> group.leader())
                .toList();
        String holder = holdersOf(nearby()).stream()
                .filter(server -> !leaders.contains(server))
                .findFirst()
                .orElseThrow();

        cluster.machine(holder).pause();
        List<Long> whilePaused = millisOfQueries(front);
        cluster.machine(holder).resume();
        cluster.machine(holder).crash();
        List<Long> whileDead = millisOfQueries(front);

        assertThat(whilePaused).allMatch(millis -> millis < 100);
        assertThat(whilePaused.subList(50, 100)).allMatch(millis -> millis < 20);
        assertThat(whileDead).allMatch(millis -> millis < 20);
    }

    private List<Long> millisOfQueries(String front) {
        List<Long> millis = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            long startNanos = cluster.sim.nowNanos();
            assertThat(cluster.search(front, nearby()).complete()).isTrue();
            millis.add((cluster.sim.nowNanos() - startNanos) / 1_000_000);
            cluster.sim.runFor(Duration.ofMillis(10));
        }
        return millis;
    }

    @Test
    void aQueryWhoseWaitIsSpentOnTheWayStillTakesOnlyReadings() {
        Sensor sensor = settleWith(1).getFirst();
        cluster.demand(sensor);
        cluster.runSeconds(10);
        Query unlikely = Query.of(KIND, verifying(sensor).area(), Range.atLeast(1_000), Mode.RELIABLE)
                .withThresholds(1, 0.5);
        String front = strangerTo(unlikely);
        assertThat(cluster.search(front, unlikely.withWaitMillis(0)).counts().rejected())
                .isOne();
        Loop loop = cluster.queryLoop(front);

        // It is paused between taking the query in and handing it on.
        CompletableFuture<Answer> search = cluster.await(CompletableFuture.supplyAsync(
                () -> {
                    cluster.machine(front).pause();
                    return cluster.node(front).search(unlikely, ApiKey.ANONYMOUS, loop);
                },
                loop));
        cluster.runSeconds(2);
        cluster.machine(front).resume();

        assertThat(cluster.await(search).counts().unchecked()).isOne();
    }

    @Test
    void aCallerThatLeavesCallsOffTheHoldersWork() {
        Sensor sensor = settleWith(1).getFirst();
        String front = strangerTo(verifying(sensor));
        Loop loop = cluster.queryLoop(front);
        cluster.transmissions.clear();
        holdersOf(verifying(sensor)).forEach(server -> cluster.machine(server).pause());

        CompletableFuture<Answer> search = cluster.await(CompletableFuture.supplyAsync(
                () -> cluster.node(front).search(verifying(sensor), ApiKey.ANONYMOUS, loop), loop));
        cluster.sim.runFor(Duration.ofMillis(5));
        loop.execute(() -> search.completeExceptionally(new IllegalStateException("left")));
        cluster.sim.runFor(Duration.ofMillis(5));
        holdersOf(verifying(sensor)).forEach(server -> cluster.machine(server).resume());
        cluster.runSeconds(2);

        assertThat(cluster.transmissions).isEmpty();
        assertThat(cluster.search(front, verifying(sensor)).counts().verifiedMatch())
                .isEqualTo(1);
    }

    @Test
    void aCursorOverManyShardsIsShortAndOutlivesAllButOneOfItsKeepers() {
        List<Sensor> sensors = settleWith(700);
        assertThat(cluster.node().topology().shardsOf(KIND)).hasSizeGreaterThan(12);
        for (Query first : List.of(everything().withLimit(100), nearby().withLimit(100))) {
            List<String> holders = holdersOf(first);
            List<String> listed = new ArrayList<>();
            Query query = first;
            for (int page = 0; page == 0 || query.cursor() != null; page++) {
                Answer answer = cluster.search("s" + page % 6, query);
                listed.addAll(ids(answer));
                query = query.withCursor(answer.nextCursor());
                assertThat(String.valueOf(query.cursor())).hasSizeLessThan(400);
                if (page < 2) {
                    cluster.runSeconds(1);
                    restart(holders.subList(page, page + 2));
                }
            }
            assertThat(listed)
                    .containsExactlyInAnyOrderElementsOf(
                            sensors.stream().map(Sensor::id).toList());
        }

        String cursor = cluster.search("s0", everything().withLimit(10)).nextCursor();
        cluster.runSeconds(1);
        restart(cluster.running());
        assertThat(cluster.refusal(cluster.startSearch("s0", everything().withCursor(cursor)))
                        .code())
                .isEqualTo(Refusal.Code.EXPIRED);
    }

    private void restart(List<String> servers) {
        for (String server : servers) {
            cluster.machine(server).crash();
            cluster.start(server);
            cluster.await(cluster.node(server).ready());
            cluster.settle();
        }
    }
}
