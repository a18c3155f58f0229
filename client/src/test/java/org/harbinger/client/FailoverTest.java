package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.client.ScriptedServer.Script;
import org.harbinger.wire.Format;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class FailoverTest {
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);

    private final List<ScriptedServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(ScriptedServer::close);
    }

    @ParameterizedTest
    @EnumSource(names = {"INCOMPLETE", "PAUSED", "STUCK", "HANGS_UP", "GARBAGE", "UNAVAILABLE", "OVERLOADED"})
    void oneBadServerFailsNoQuery(Script bad) throws IOException {
        try (HarbingerClient client = clientOf(bad, Script.WHOLE).build()) {
            for (int i = 0; i < 2; i++) {
                assertThat(client.search(QUERY).join().complete()).isTrue();
            }
            assertThat(servers.getFirst().requests).hasPositiveValue();
        }
    }

    @Test
    void aServerThatIsCutOffFromItsPeersSpoilsNoAnswer() throws IOException {
        try (HarbingerClient client = clientOf(Script.CUT_OFF, Script.WHOLE).build()) {
            for (int i = 0; i < 4; i++) {
                assertThat(client.search(QUERY.withWaitMillis(0)).join().complete())
                        .isTrue();
            }
        }
    }

    @Test
    void aDeadServerFailsNoQuery() throws IOException {
        try (HarbingerClient client = clientOf(Script.WHOLE, Script.WHOLE).build()) {
            for (int i = 0; i < 8; i++) {
                if (i == 4) {
                    servers.removeFirst().close();
                }
                assertThat(client.search(QUERY).join().complete()).isTrue();
            }
        }
    }

    @Test
    void aPausedServerIsLeftAloneOnceNoticed() throws IOException {
        try (HarbingerClient client = clientOf(Script.PAUSED, Script.WHOLE).build()) {
            for (int i = 0; i < 10; i++) {
                client.search(QUERY.withWaitMillis(4000)).join();
            }
            assertThat(servers.getFirst().requests).hasValueLessThan(3);
        }
    }

    @Test
    void anIncompleteAnswerIsDeliveredIfNoServerHasABetterOne() throws IOException {
        try (HarbingerClient client = patient(Script.INCOMPLETE, Script.INCOMPLETE, Script.INCOMPLETE)) {
            assertThat(client.search(QUERY.withWaitMillis(4000)).join().complete())
                    .isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED, OVER_QUOTA", "REFUSES, INVALID"})
    void aRefusalKeepsItsCode(Script script, Refusal.Code code) throws IOException {
        try (HarbingerClient client = patient(script, script, script)) {
            assertRefused(client.search(QUERY.withWaitMillis(4000)), code);
        }
    }

    /** With one server there is no other to send a late request to, so the count is the same on any machine. */
    @ParameterizedTest
    @EnumSource(names = {"INCOMPLETE", "OVERLOADED", "REFUSES"})
    void anAttemptIsOneRequestOnTheWire(Script script) throws IOException {
        try (HarbingerClient client = patient(script)) {
            client.search(QUERY.withWaitMillis(4000))
                    .exceptionally(refusal -> null)
                    .join();
            assertThat(requests()).isOne();
        }
    }

    /** How often they are sent depends on time, so {@code CallTest} counts that on a virtual clock. */
    @Test
    void whenEveryServerIsStuckEveryQueryIsGivenUp() throws IOException {
        try (HarbingerClient client = patient(Script.STUCK, Script.STUCK, Script.STUCK, Script.STUCK)) {
            Stream.generate(() -> client.search(QUERY.withWaitMillis(0)))
                    .limit(200)
                    .toList()
                    .forEach(answer -> assertRefused(answer, Refusal.Code.UNAVAILABLE));
        }
    }

    @Test
    void aWriteIsNeverUnderWayOnTwoServersAndClosingFailsIt() throws IOException {
        CompletableFuture<?> writes;
        try (HarbingerClient client =
                clientOf(Script.PAUSES_AT_A_WRITE, Script.WHOLE).build()) {
            Operator operator = client.operator("token");
            do { // Until it is the first server's turn.
                writes = operator.deleteSensor("a");
                CompletableFuture.anyOf(writes, servers.getFirst().paused).join();
            } while (!servers.getFirst().paused.isDone());
            for (int i = 0; i < 2; i++) {
                client.search(QUERY).join(); // One of these finds the paused server out.
            }
            assertThat(writes).isNotDone();
        }
        assertRefused(writes, Refusal.Code.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"localhost:8080", "ftp://127.0.0.1", "http://", "http://127.0.0.1/v1"})
    void refusesWhatIsNoServersUrl(String url) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> HarbingerClient.to(url))
                .withMessageContaining(url);
    }

    private static void assertRefused(CompletableFuture<?> future, Refusal.Code code) {
        assertThatThrownBy(future::join)
                .cause()
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
    }

    private int requests() {
        return servers.stream().mapToInt(server -> server.requests.get()).sum();
    }

    /** Never takes a server for stalled, however slow the machine, so that attempts can be counted. */
    private HarbingerClient patient(Script... scripts) throws IOException {
        return clientOf(scripts).patience(Duration.ofMinutes(1)).build();
    }

    private HarbingerClient.Builder clientOf(Script... scripts) throws IOException {
        for (Script script : scripts) {
            servers.add(new ScriptedServer(script));
        }
        return HarbingerClient.to(servers.stream().map(ScriptedServer::url).toList())
                .format(Format.JSON);
    }
}
