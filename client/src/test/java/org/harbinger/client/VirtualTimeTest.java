package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.wire.Format;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the client does about suspends, overloads and failures at rates that only virtual time can hold steady. */
class VirtualTimeTest {
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE)
            .withWaitMillis(0);

    private final VirtualTransport world = new VirtualTransport();
    private final HarbingerClient client = HarbingerClient.to("http://a", "http://b", "http://c")
            .format(Format.JSON)
            .buildOn(() -> world);

    /** A step back may hide a suspend. */
    @ParameterizedTest
    @ValueSource(longs = {100, 28_800_000, -60_000})
    void aSuspendDuringARequestEndsItsVerifications(long gainMillis) {
        CompletableFuture<Answer> interrupted = client.search(QUERY);
        world.runMillis(0);
        world.wallErrorMillis += gainMillis;
        world.runMillis(1);
        CompletableFuture<Answer> later = client.search(QUERY);
        world.runMillis(1);

        assertThat(interrupted.resultNow().rows().label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(later.resultNow().rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @Test
    void aSuspendEndsTheVerificationsOfAKeptAnswer() {
        CompletableFuture<Answer> kept = client.search(QUERY);
        world.runMillis(4_000);
        assertThat(client.demoteExpired(QUERY, kept.resultNow()).counts().verifiedMatch())
                .isOne();

        world.wallErrorMillis += 2_000;

        assertThat(client.demoteExpired(QUERY, kept.resultNow()).counts().verifiedMatch())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 1000, 1, 7", "4000, 1000, 1, 7", "4000, 4900, 3900, 7", "0, 1000, 1500, 0", "4000, 1000, 3900, 0"})
    void matchesThatAreOnlyCountedRunOutToo(int waitMillis, int countedForMillis, long replyMillis, int delivered) {
        world.answer = """
                {"candidates":[],"counts":{"verified_match":7},"counted_for_ms":%d,"complete":true}""".formatted(countedForMillis);
        world.replyMillis = replyMillis;
        Query count = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.COUNT)
                .withWaitMillis(waitMillis);

        CompletableFuture<Answer> kept = client.search(count);
        world.runMillis(replyMillis);
        assertThat(kept.resultNow().counts().verifiedMatch()).isEqualTo(delivered);

        world.runMillis(1_000);
        Answer later = client.demoteExpired(count, kept.resultNow());
        assertThat(later.counts().verifiedMatch()).isZero();
        assertThat(later.counts().unchecked()).isEqualTo(7);
    }

    @Test
    void aRepeatOfASearchThatMayWaitNeverBecomesOneThatMayNot() {
        world.status = server -> world.searchesSent == 1 ? VirtualTransport.SILENCE : 200;

        CompletableFuture<Answer> search = client.search(QUERY.withWaitMillis(30));
        world.runMillis(500);

        assertThat(search).isCompleted();
        assertThat(world.targets.stream().filter(target -> target.startsWith("/v1/search")))
                .map(target -> target.replaceFirst(".*wait_ms=", ""))
                .containsExactly("30", "1");
    }

    @Test
    void theLabelIsAskedForWhateverTheProjection() {
        client.search(QUERY.withProjection(Projection.USUAL.only(Field.NAME)));
        world.runMillis(5);

        assertThat(world.targets.getFirst()).contains("fields=id,label,name");
    }

    @ParameterizedTest
    @CsvSource({"429, 2", "400, 1"})
    void refusalsAreNotMultiplied(int status, int attempts) {
        world.status = _ -> status;

        CompletableFuture<Answer> search = client.search(QUERY.withWaitMillis(4000));
        world.runMillis(10_000);

        assertThat(search).isCompletedExceptionally();
        assertThat(world.searchesSent).isEqualTo(attempts);
    }

    @Test
    void anIncompleteAnswerIsTriedElsewhereOnceAndThenDelivered() {
        world.complete = false;

        CompletableFuture<Answer> search = client.search(QUERY.withWaitMillis(4000));
        world.runMillis(10_000);

        assertThat(search.resultNow().complete()).isFalse();
        assertThat(world.searchesSent).isEqualTo(2);
    }

    @Test
    void tenTimesCapacityKeepsServersFullButNotFloodedAndEndsAtOnce() {
        long[] freeAtNanos = {0};
        world.status = _ -> {
            boolean room = freeAtNanos[0] - world.monotonicNanos() < 20_000_000;
            freeAtNanos[0] = Math.max(freeAtNanos[0], world.monotonicNanos()) + (room ? 500_000 : 0);
            return room ? 200 : 429;
        };

        assertThat(answered(offer(20, 3_000))).isGreaterThan(5_900);
        assertThat(world.searchesSent).isLessThan(3 * 6_000);
        offer(1, 500);
        assertThat(answered(offer(1, 500))).isEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {503, VirtualTransport.SILENCE})
    void repeatsAddLittleWhenEveryServerFails(int status) {
        world.status = _ -> status;

        offer(1, 5_000);
        world.runMillis(6_000);

        assertThat(world.searchesSent).isLessThan(5_000 * 13 / 10);
    }

    @Test
    void aHerdThatMeetsAPausedServerLosesNothingWithNoBudgetSaved() {
        world.status = server -> server.getHost().equals("b") ? VirtualTransport.SILENCE : 200;

        List<CompletableFuture<Answer>> herd = offer(3_000, 1);
        world.runMillis(150);

        assertThat(answered(herd)).isEqualTo(3_000);
    }

    @Test
    void writesKeepAwayFromAServerThatWasHungAlready() {
        world.status = server -> server.getHost().equals("b") ? VirtualTransport.SILENCE : 200;

        List<CompletableFuture<Boolean>> writes = Stream.of("1", "2", "3")
                .map(client.operator("token")::deleteSensor)
                .toList();
        world.runMillis(1_200);

        assertThat(writes).allMatch(write -> write.state() == Future.State.SUCCESS);
        assertThat(world.targets.stream().filter(target -> target.startsWith("/v1/sensors")))
                .hasSize(3);
    }

    @Test
    void aWriteStaysWithAServerThatHangsOnceItHasIt() {
        world.status = _ -> world.targets.contains("/v1/sensors/1") ? VirtualTransport.SILENCE : 200;

        CompletableFuture<Boolean> write = client.operator("token").deleteSensor("1");
        world.runMillis(36_000);

        assertThat(write).isCompletedExceptionally();
        assertThat(world.targets).containsOnlyOnce("/v1/sensors/1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/sensor-lookups?models=false", "/v1/sensors?dry_run=true"})
    void aLookWithABodyLeavesAServerThatHangsOnceItHasIt(String target) {
        List<String> hung = new ArrayList<>();
        world.status = server -> {
            if (hung.isEmpty() && world.targets.contains(target)) {
                hung.add(server.getHost());
            }
            return hung.contains(server.getHost()) ? VirtualTransport.SILENCE : 200;
        };

        CompletableFuture<?> look = client.operator("token").call("POST", target, List.of());
        world.runMillis(500);

        assertThat(look).isCompleted();
    }

    private List<CompletableFuture<Answer>> offer(int eachMilli, int millis) {
        List<CompletableFuture<Answer>> searches = new ArrayList<>();
        for (int i = 1; i <= eachMilli * millis; i++) {
            searches.add(client.newSession().search(QUERY));
            world.runMillis(i % eachMilli == 0 ? 1 : 0);
        }
        world.runMillis(5);
        return searches;
    }

    private static long answered(List<CompletableFuture<Answer>> searches) {
        return searches.stream()
                .filter(search -> search.state() == Future.State.SUCCESS)
                .count();
    }
}
