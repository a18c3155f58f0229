package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.wire.Model;
import org.harbinger.wire.Problem;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first write lies in a stalled server for 5 s, and then gets a 503. Every other is answered at once. */
@Tag("fast")
class GivenUpWriteTest {
    private static final Sensor SENSOR = Sensor.of("d 1", "bike-dock", "north", 1, 2);
    private static final Gateway GATEWAY = new Gateway("north", "127.0.0.1:7500", 5, false);

    interface Write extends Function<Operator, CompletableFuture<?>> {}

    private final VirtualTransport world = new VirtualTransport();
    private final HarbingerClient client =
            HarbingerClient.to("http://a", "http://b").buildOn(() -> world);

    GivenUpWriteTest() {
        world.answer = "{}";
        world.status = _ -> isFirstWrite() ? 503 : 200;
        world.otherReplyMillis = () -> isFirstWrite() ? 5_000 : 1;
    }

    static Stream<Write> writes() {
        return Stream.of(
                operator -> operator.putSensor(SENSOR),
                operator -> operator.putSensors(List.of(SENSOR), false),
                operator -> operator.putModels(List.of(Model.of(SENSOR.id(), new byte[1]))),
                operator -> operator.call("PATCH", "/v1/sensors/d%201", Map.of("paused", true)),
                operator -> operator.deleteSensor(SENSOR.id()),
                operator -> operator.remove("/v1/gateways/north"),
                operator -> operator.putGateways(List.of(GATEWAY)));
    }

    @ParameterizedTest
    @MethodSource("writes")
    void oneThatTheAppHasGivenUpIsHungUpOnAndNotSentAgain(Write write) {
        CompletableFuture<?> first = start(write);
        int hangUps = world.hangUps;

        first.completeExceptionally(new TimeoutException());
        world.runMillis(1);
        assertThat(world.hangUps).isEqualTo(hangUps + 1);

        world.runMillis(40_000);
        assertThat(writesSent()).isOne();
    }

    @Test
    void oneThatIsCancelledBeforeItLeavesIsNeverSent() {
        client.operator("token").deleteSensor("1").cancel(false);
        world.runMillis(40_000);

        assertThat(writesSent()).isZero();
    }

    @ParameterizedTest
    @MethodSource("writes")
    void aRepeatCarriesTheFirstTicketEvenAfterLaterWrites(Write write) {
        world.answer = "{\"created\":1,\"updated\":0,\"unchanged\":0,\"refused\":[],\"version\":1}";
        CompletableFuture<?> first = start(write);

        assertThat(start(operator -> operator.deleteSensor(SENSOR.id()))).isCompleted();
        assertThat(start(operator -> operator.remove("/v1/gateways/north"))).isCompleted();
        world.runMillis(40_000);

        assertThat(first).isCompleted();
        assertThat(ticketsSent()).containsExactly("t1", "t2", "t3", "t1");
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 5_000})
    void oneThatWaitedForAHealthCheckKeepsItsPlace(long checkMillis) {
        world.status = _ -> 200;
        world.otherReplyMillis = () -> world.targets.size() == 1 ? checkMillis : 1;
        var _ = start(operator -> operator.deleteSensor("1"));

        assertThat(start(operator -> operator.deleteSensor("1"))).isCompleted();
        world.runMillis(40_000);

        assertThat(ticketsSent()).containsExactly("t2", "t1");
    }

    @Test
    void ticketsRiseInTheOrderOfTheCallsThoughTheFirstIsSlow() {
        world.status = _ -> 200;
        world.otherReplyMillis = () -> 1;
        world.ticketMillis = () -> world.ticketRequests == 1 ? 50 : 1;
        IntStream.rangeClosed(1, 50).forEach(n -> client.operator("token").deleteSensor("t" + n));
        world.runMillis(1_000);

        assertThat(ticketsSent()).hasSize(50);
        for (int i = 0; i < world.targets.size(); i++) {
            assertThat(world.targets.get(i)).endsWith(world.tickets.get(i));
        }
        assertThat(world.ticketRequests).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 401, 404, 409, 412})
    void aRefusalIsFinalOnlyIfNoTryMayHaveBeenSaved(int status) {
        world.status = _ -> isFirstWrite() ? 503 : status;
        CompletableFuture<?> repeated = start(operator -> operator.putSensor(SENSOR));
        CompletableFuture<?> refused = start(operator -> operator.putSensor(SENSOR));
        world.runMillis(40_000);

        assertThat(((Refusal) repeated.exceptionNow()).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(Problem.statusOf(((Refusal) refused.exceptionNow()).code())).isEqualTo(status);
    }

    @Test
    void aLineThatWasOvertakenIsReportedOnlyIfNoTryMayHaveSavedIt() {
        world.answer = """
                {"created":0,"updated":0,"unchanged":0,
                "refused":[{"line":1,"id":"d 1","parameter":"Harbinger-Ticket","detail":"overtaken"}]}""";
        CompletableFuture<?> repeated = start(operator -> operator.putSensors(List.of(SENSOR), false));
        CompletableFuture<?> answered = start(operator -> operator.putSensors(List.of(SENSOR), false));
        world.runMillis(40_000);

        assertThat(((Refusal) repeated.exceptionNow()).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(answered).isCompleted();
    }

    @Test
    void theWaitForATicketIncludesTheTimeBehindAnEarlierWrite() {
        world.ticketMillis = () -> 100_000;
        CompletableFuture<?> first = start(operator -> operator.deleteSensor("1"));
        world.runMillis(5_000);
        CompletableFuture<?> second = start(operator -> operator.deleteSensor("2"));

        world.runMillis(34_000);
        assertThat(first).isCompletedExceptionally();
        assertThat(second).isNotDone();

        world.runMillis(1_100);
        assertThat(second).isCompletedExceptionally();
        assertThat(((Refusal) second.exceptionNow()).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    @Test
    void aRecoveryNeedsNoTicket() {
        var _ = start(operator -> operator.call("POST", "/v1/recoveries", Map.of()));

        assertThat(writesSent()).isOne();
        assertThat(world.ticketRequests).isZero();
    }

    @Test
    void writesThatLeaveInOrderAfterTheirHealthChecksAreBothSaved() {
        world.status = _ -> 200;
        world.otherReplyMillis = () -> 150;

        CompletableFuture<?> first = start(operator -> operator.deleteSensor("1"));
        CompletableFuture<?> second = start(operator -> operator.deleteSensor("1"));
        world.runMillis(1_000);

        assertThat(first).isCompleted();
        assertThat(second).isCompleted();
    }

    @Test
    void aWriteToAnotherThingOrALookStopsNoRepeat() {
        CompletableFuture<?> first = start(operator -> operator.deleteSensor(SENSOR.id()));

        var _ = start(operator -> operator.deleteSensor("d 10"));
        var _ = start(operator -> operator.sensor(SENSOR.id()));
        var _ = start(operator -> operator.putSensors(List.of(SENSOR), true));
        world.runMillis(40_000);

        assertThat(first).isCompleted();
    }

    @Test
    void writesThatBeginTogetherAreBothSaved() {
        List<CompletableFuture<Boolean>> both =
                Stream.of("1", "1").map(client.operator("token")::deleteSensor).toList();
        world.runMillis(40_000);

        assertThat(both).allSatisfy(write -> assertThat(write).isCompleted());
    }

    private CompletableFuture<?> start(Write write) {
        CompletableFuture<?> outcome = write.apply(client.operator("token"));
        world.runMillis(100);
        return outcome;
    }

    private boolean isFirstWrite() {
        return writesSent() == 1 && isWrite(world.targets.getLast());
    }

    private List<String> ticketsSent() {
        return world.tickets.stream().filter(ticket -> !ticket.isEmpty()).toList();
    }

    private long writesSent() {
        return world.targets.stream().filter(GivenUpWriteTest::isWrite).count();
    }

    private static boolean isWrite(String target) {
        return !target.equals(ServerLink.PING.target());
    }
}
