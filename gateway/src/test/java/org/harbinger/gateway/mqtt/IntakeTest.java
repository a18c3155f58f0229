package org.harbinger.gateway.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.mqtt.MqttBridge.Undated;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class IntakeTest {
    private final Map<String, Integer> lastPublished = new HashMap<>();
    private ModelBridge bridge = new ModelBridge(Undated.BY_ARRIVAL);

    /** Either connection dies in silence or aloud, the cluster fails, and the bridge is killed at any step. */
    @Test
    void atRestEachSensorShowsItsLastMessageOrIsUnchecked() throws InterruptedException {
        int sure = 0;
        int sensors = 0;
        for (int seed = 0; seed < Integer.getInteger("intake.seeds", 5_000); seed++) {
            SplittableRandom random = begin(seed);
            for (int steps = random.nextInt(200); steps > 0; steps--) {
                step(random);
                if (random.nextInt(12) == 0) {
                    fault(random);
                }
            }
            bridge.isClusterDown = false;
            if (bridge.isSaverStuck()) {
                bridge.restart();
            }
            bridge.rest();

            assertThat(bridge.unacknowledged).as("seed " + seed).isEmpty();
            for (Map.Entry<String, Integer> last : lastPublished.entrySet()) {
                OptionalDouble shown = bridge.shown(last.getKey());
                assertThat(shown.orElse(last.getValue())).as("seed " + seed).isEqualTo((double) last.getValue());
                sure += shown.isPresent() ? 1 : 0;
                sensors++;
            }
            bridge.publish("bays/b0", "2");
            bridge.rest();
            assertThat(bridge.shown("b0"))
                    .as("the next message, of seed " + seed)
                    .hasValue(2);
        }
        assertThat(sure).isGreaterThan(sensors / 10);
    }

    @Test
    void withNoFaultEachMessageGivesOneReadingAndNoDoubtWhicheverCopyComesFirst() throws InterruptedException {
        for (int seed = 0; seed < 300; seed++) {
            SplittableRandom random = begin(seed);
            int messages = 0;
            for (int round = 0; round < 30; round++) {
                for (int n = random.nextInt(4); n > 0; n--, messages++) {
                    publish(random);
                }
                (random.nextBoolean() ? bridge.durable : bridge.live).deliver(random.nextInt(4));
                bridge.saveOneBatch();
            }
            bridge.rest();

            assertThat(bridge.saved).as("seed " + seed).hasSize(messages).noneMatch(PushedReading::isUnknown);
            assertThat(bridge.unacknowledged).isEmpty();
        }
    }

    @Test
    void aCopyIsNotAcknowledgedBeforeItsTwinIsSaved() throws InterruptedException {
        bridge.rest();
        bridge.publish("bays/a", "1");
        bridge.rest();
        bridge.isClusterDown = true;

        bridge.publish("bays/a", "0");
        bridge.durable.deliver(1);
        bridge.saveOneBatch();
        bridge.live.deliver(1);
        bridge.saveOneBatch();

        assertThat(bridge.unacknowledged).hasSize(1);
    }

    @Test
    void aMessageThatTheLiveConnectionMayHaveMissedIsDoubtedUpToThatTime() throws InterruptedException {
        bridge.durable.connect();
        assertThat(doubtMillis("a")).isEqualTo(bridge.clock.wallMillis());

        bridge.publish("bays/a", "1");
        bridge.live.connect();
        long liveSinceMillis = bridge.clock.wallMillis();
        bridge.rest();
        assertThat(bridge.saved.getLast().takenUntilMillis()).isEqualTo(liveSinceMillis - 1);

        bridge.live.end();
        assertThat(doubtMillis("a")).isEqualTo(bridge.clock.wallMillis());
    }

    @Test
    void aCopyThatTheBrokersWindowHeldBackStillFindsItsTwin() throws InterruptedException {
        bridge.rest();
        bridge.publish("bays/a", "1");
        bridge.live.deliver(1);
        bridge.clock.advance(30_000);

        bridge.durable.answerAheadOfTheQueue();
        bridge.rest();

        assertThat(bridge.shown("a")).hasValue(1);
    }

    @Test
    void aBacklogLeavesAReadingAloneThatFollowedIt() throws InterruptedException {
        bridge.publish("bays/a", "0");
        bridge.publish("bays/a", "0");
        bridge.clock.advance(60_000);
        bridge.live.connect();
        bridge.publish("bays/a", "1");
        bridge.live.deliver(1);

        bridge.rest();

        assertThat(bridge.shown("a")).hasValue(1);
    }

    /** Only a line with a span of no length ends the doubt around it. */
    @ParameterizedTest
    @CsvSource({"900, true", "10000, false"})
    void aValueBehindAnOfflineFollowsItUnlessItMayHaveBeenHeldUp(long ageMillis, boolean follows)
            throws InterruptedException {
        bridge = new ModelBridge(Undated.REFUSED);
        bridge.rest();
        long takenMillis = bridge.clock.wallMillis() - ageMillis;

        bridge.publish("bays/a", "offline");
        bridge.publish("bays/a", "{\"value\": 7, \"time\": " + takenMillis + "}");
        bridge.publish("bays/a", "offline");
        bridge.durable.deliver(3);
        bridge.saveOneBatch();

        assertThat(bridge.saved.get(1).takenUntilMillis()).isEqualTo(follows ? takenMillis : 0);
        assertThat(bridge.saved.get(2).takenAtMillis() > takenMillis).isEqualTo(follows);
        assertThat(bridge.saved.get(2).takenUntilMillis()).isEqualTo(bridge.clock.wallMillis());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "all | {damaged | true",
                "all | {\"value\": 1} | true",
                "bays/a | {damaged | false",
                "former | {damaged | false"
            })
    void aMessageThatNamesNoSensorBreaksTheCoverage(String topic, String body, boolean breaks)
            throws InterruptedException {
        bridge.rest();
        long publishedMillis = bridge.clock.wallMillis();

        bridge.publish(topic, body);
        bridge.rest();

        assertThat(bridge.coverages.getLast().sinceMillis() >= publishedMillis).isEqualTo(breaks);
    }

    /** A site's broker sends its retained message again at each connection. A device's heartbeat is the very same packet. */
    @Test
    @KnownBug(
            value = "nothing tells a replay from a heartbeat: journal/bugs/replayed-retained-message.md",
            failsWith = "the replay")
    void aMessageThatAnotherBrokerSendsAgainIsNotDatedAsNew() throws InterruptedException {
        bridge.rest();
        bridge.publish("bays/a", "1");
        bridge.rest();
        bridge.clock.advance(3_600_000);
        bridge.rest();

        bridge.publish("bays/a", "1");
        bridge.rest();

        assertThat(bridge.saved).as("the replay").hasSize(1);
    }

    private long doubtMillis(String sensor) throws InterruptedException {
        bridge.clock.advance(1_000);
        bridge.publish("bays/" + sensor, "1");
        bridge.durable.deliver(1);
        bridge.saveOneBatch();
        assertThat(bridge.saved.getLast().isUnknown()).isTrue();
        return bridge.saved.getLast().takenUntilMillis();
    }

    private SplittableRandom begin(int seed) throws InterruptedException {
        bridge = new ModelBridge(Undated.BY_ARRIVAL);
        lastPublished.clear();
        bridge.rest();
        return new SplittableRandom(seed);
    }

    private void publish(SplittableRandom random) {
        String sensor = "b" + random.nextInt(3);
        lastPublished.put(sensor, random.nextInt(2));
        bridge.publish("bays/" + sensor, "" + lastPublished.get(sensor));
    }

    private void step(SplittableRandom random) throws InterruptedException {
        bridge.clock.advance(random.nextInt(10, 300));
        ModelBridge.Link link = random.nextBoolean() ? bridge.durable : bridge.live;
        switch (random.nextInt(8)) {
            case 0, 1 -> publish(random);
            case 2 -> link.ping();
            case 3 -> link.connect();
            case 4 -> bridge.saveOneBatch();
            default -> link.deliver(random.nextInt(1, 4));
        }
    }

    private void fault(SplittableRandom random) {
        ModelBridge.Link link = random.nextBoolean() ? bridge.durable : bridge.live;
        switch (random.nextInt(5)) {
            case 0 -> link.dieInSilence();
            case 1, 2 -> link.end();
            case 3 -> bridge.isClusterDown = true;
            default -> {
                bridge.isClusterDown = false;
                bridge.restart();
            }
        }
    }
}
