package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.harbinger.api.Attributes;
import org.harbinger.api.Kind;
import org.harbinger.api.Reach;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Registration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Takes every stored field of a sensor through every path that copies it. Each path names the fields that it may change, and must
 * keep the rest. A new field fails {@link #shouldSetEveryField} until one of the sensors here has it.
 */
class EveryFieldTest {
    private static final String COMMON = """
            version: 1 gateway: "north" lat: 51.5 lon: -0.12 name: "Quay" capacity: 20 reads_per_hour: 10 paused: true
            reads_per_day: 1
            """;

    /** No one sensor can have every field. */
    private static final List<String> SENSORS = List.of("""
            id: "read" carried {
              debt_ms: 80000000 last_seq: 90 kind: "bike-dock" model_version: 3 misses: 2 model_outdated: true
              reading { value: 7 seq: 88 taken_at_ms: LATELY }
              stay { since_ms: EARLIER start { lat: 51.50001 lon: -0.12 } nudged_at_ms: EARLIER
                visited { lat: 51.50003 lon: -0.12 } }
              pushed { as_of_ms: LATELY numbers: 2 last_ms: LATELY period_ms: 600000 trust: 2 second_taken: true }
              read_cap: 3
              newest { source: 1 when { earliest_ms: LATELY latest_ms: LATELY } value: 7 disputed: true }
            }""", """
            id: "unread" device: "post" out_of_service: true carried {
              debt_ms: 80000000 last_seq: 5 kind: "bike-dock" answered_out: true missed_since_out: true moved_at_ms: EARLIER stay { since_ms: EARLIER }
              out_of_service_at { earliest_ms: LATELY latest_ms: LATELY }
              read_cap: 25
            }""", """
            id: "sleeper" heartbeat_s: 3600 on_wake: true carried {
              debt_ms: 80000000 last_seq: 9 kind: "bike-dock" model_version: 3
              reading { value: 7 seq: 8 taken_at_ms: LATELY }
              stay { since_ms: EARLIER }
              pushed { as_of_ms: LATELY numbers: 1 last_ms: LATELY lost_messages: 0x01040209 source: 0x80000007 until_ms: LATELY
                latest { taken_at_ms: LATELY span_ms: 0 value: 7 } }
              recent_pushes { gaps_ms: [EARLIER, 60000] values: [6, 7] }
            }""");

    /** Notes for a shard as it places a sensor, which it does not store. */
    private static final String NOTES = "was_shared heeds_floor elsewhere_until_ms rests_an_hour is_new carried.place"
            + " carried.ledger_lost carried.missing_epoch carried.stepped_at_ms carried.feed_stamp owed clears_read_cap";

    /** What cannot be planted: it is from before cluster version 10, or it lasts only while a contact is under way. */
    private static final String PASSING =
            "reports carried.reporting carried.open_charge carried.pushed.waiting carried.pushed.waiting_has_had_a_line carried.recent_pushes.older carried.pushed.report";

    private static final List<String> NEVER_FALL = List.of("version", "carried.last_seq");

    /** After a restore or a recovery, numbers leap, and an "out of service" has only a latest date. */
    private static final String DOUBTED =
            "carried.last_seq carried.reading.seq carried.pushed.numbers" + " carried.out_of_service_at ";

    private static final String SAID =
            "carried.reading carried.model carried.model_outdated carried.misses carried.answered_out"
                    + " carried.missed_since_out carried.out_of_service_at carried.moved_at_ms ";

    /** It is learnt again from the next few pushes. */
    private static final String SCHEDULE = "carried.pushed.period_ms carried.pushed.trust ";

    private final TestCluster cluster = new TestCluster(5, 3);
    private final Map<String, Map<String, Object>> before = new TreeMap<>();

    /** Puts each sensor straight into its shard. Registering it then only enters it in the directory. */
    @BeforeEach
    void plant() throws TextFormat.ParseException {
        cluster.gateway("north").crash();
        long latelyMillis = cluster.sim.nowMillis() - 60_000;
        History history = History.ofSamples(new long[] {latelyMillis}, new double[] {7});
        byte[] model = Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1)
                .fitSensor(history);
        ShardRange shard = cluster.node().topology().shardsOf(TestCluster.KIND).getFirst();
        for (String text : SENSORS) {
            Registration.Builder row = Registration.newBuilder();
            TextFormat.merge(
                    COMMON + text.replace("LATELY", "" + latelyMillis).replace("EARLIER", "" + (latelyMillis - 60_000)),
                    row);
            Sensor sensor = sensor(row.getId(), 51.5, "a");
            row.setAttributes(
                    ByteString.copyFrom(Attributes.of(sensor.attributes()).packed()));
            row.getCarriedBuilder().getPlaceBuilder().setLat(row.getLat()).setLon(row.getLon());
            if (row.getCarried().hasReading()) {
                row.getCarriedBuilder().setModel(ByteString.copyFrom(model));
            }
            Command place = Command.newBuilder()
                    .setPlace(Place.newBuilder().addRows(row))
                    .build();
            cluster.await(ShardReplicas.of(cluster, "s0")
                    .submit(shard.group(), shard.members(), place.toByteString(), Duration.ofSeconds(5)));
            cluster.await(cluster.registry().put(sensor));
            before.put(sensor.id(), stored(cluster, sensor.id()));
        }
    }

    @Test
    void shouldSetEveryField() {
        assertThat(pathsOf("", Registration.getDescriptor()))
                .filteredOn(path -> !isAmong(path, NOTES + " " + PASSING))
                .filteredOn(path -> before.values().stream().noneMatch(fields -> fields.containsKey(path)))
                .isEmpty();
    }

    @Test
    void aRestartKeepsAll() {
        restart(cluster);

        assertChangedAtMost(cluster, "");
    }

    @Test
    void splitsKeepAll() {
        split(cluster);

        assertChangedAtMost(cluster, "");
    }

    @Test
    void snapshotsAndCompactionKeepAll() {
        cluster.machine("s0").crash();
        for (int round = 0; round < 600; round++) {
            putAll(51.5, "round " + round);
        }
        putAll(51.5, "a");
        cluster.runSeconds(400);
        assertThat(ShardReplicas.slots(cluster, "s1")).isLessThan(600);
        cluster.start("s0");
        cluster.runSeconds(30);

        assertChangedAtMost(cluster, "version");
    }

    @Test
    void aSmallMoveKeepsTheReading() {
        putAll(51.50002, "a");

        assertChangedAtMost(cluster, "version lat carried.stay.visited carried.stay.start carried.stay.nudged_at_ms");
    }

    @Test
    void aMoveToAnotherShardForgetsOnlyWhatWasSaidAtTheOldPlace() {
        split(cluster);
        putAll(-40, "a");
        putAll(80, "a");

        assertChangedAtMost(cluster, SAID + "version lat carried.stay carried.newest");
    }

    @Test
    void aRemovalKeepsTheLedgerAndTheNumbers() {
        before.keySet().forEach(id -> cluster.await(cluster.registry().delete(id)));
        putAll(51.5, "a");

        assertChangedAtMost(
                cluster,
                SAID + SCHEDULE
                        + "version carried.model_version carried.stay.visited carried.stay.start carried.stay.nudged_at_ms"
                        + " carried.pushed.lost_messages carried.pushed.source carried.recent_pushes");
    }

    @Test
    void aRestoreBesideTheSensorsOnlyRenumbersThem() {
        Backup.of(cluster).restoreInto(cluster);

        assertChangedAtMost(cluster, DOUBTED);
    }

    @Test
    void aRestoreIntoAnotherClusterKeepsWhatCannotBeLearntAgain() {
        Backup backup = Backup.of(cluster);
        TestCluster next = quietSuccessor();
        backup.restoreInto(next);

        // The stay has the date of the last move too.
        assertChangedAtMost(
                next, DOUBTED + SCHEDULE + "version carried.model_version carried.moved_at_ms carried.recent_pushes");
    }

    /** The twin only restores. Whatever else the other cluster goes through, before its last restore or after, it must end the same. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void anyPathsAroundARestoreEndAsTheRestoreAlone(long seed) {
        Backup backup = Backup.of(cluster);
        TestCluster twin = quietSuccessor();
        backup.restoreInto(twin);
        before.replaceAll((id, _) -> stored(twin, id));
        TestCluster next = quietSuccessor();
        Runnable importing = () -> next.await(next.registry()
                .putAll(before.keySet().stream()
                        .map(id -> new SensorDraft(id, TestCluster.KIND, "north", 51.5, -0.12, null, null, null, null))
                        .toList()));
        List<Runnable> paths =
                List.of(importing, () -> restart(next), () -> split(next), () -> backup.restoreInto(next));
        Random random = new Random(seed);
        Runnable wander = () -> random.ints(random.nextInt(3), 0, paths.size())
                .forEach(n -> paths.get(n).run());

        importing.run();
        wander.run();
        backup.restoreInto(next);
        wander.run();

        before.values().forEach(fields -> NEVER_FALL.forEach(path -> fields.put(path, 1L)));
        assertChangedAtMost(next, "version carried.last_seq carried.reading.seq carried.out_of_service_at.latest_ms");
    }

    @Test
    void aSecondRestoreWritesNoSensor() {
        Backup backup = Backup.of(cluster);
        TestCluster next = quietSuccessor();
        backup.restoreInto(next);
        before.replaceAll((id, _) -> stored(next, id));

        backup.restoreInto(next);

        assertChangedAtMost(next, DOUBTED);
    }

    private TestCluster quietSuccessor() {
        TestCluster next = SuccessiveClustersTest.successorOf(cluster);
        next.gateway("north").crash();
        return next;
    }

    private static void restart(TestCluster cluster) {
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).crash());
        servers.forEach(cluster::start);
        cluster.listAll();
    }

    @Test
    void aForcedRecoveryForgetsOnlyWhatMayBeOutOfDate() {
        List<String> lost = List.of("s1", "s2");
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));

        assertChangedAtMost(cluster, DOUBTED + "carried.reading");
    }

    private static void split(TestCluster cluster) {
        cluster.register(4 * TestCluster.SHARD_SENSORS);
        cluster.runSeconds(40);
        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(1);
    }

    private void putAll(double lat, String note) {
        cluster.await(cluster.registry()
                .putAll(before.keySet().stream()
                        .map(id -> sensor(id, lat, note))
                        .toList()));
    }

    private static Sensor sensor(String id, double lat, String note) {
        return new Sensor(
                id,
                TestCluster.KIND,
                "north",
                lat,
                -0.12,
                "Quay",
                20,
                10,
                true,
                id.equals("unread"),
                false,
                Map.of("note", note),
                id.equals("unread") ? "post" : "",
                id.equals("sleeper") ? 3_600 : 0,
                id.equals("sleeper") ? Reach.ON_WAKE : Reach.ALWAYS,
                1);
    }

    /** A debt may shrink only by the time that has passed. */
    private void assertChangedAtMost(TestCluster holder, String declared) {
        TreeSet<String> changed = new TreeSet<>();
        before.forEach((id, old) -> {
            Map<String, Object> now = stored(holder, id);
            NEVER_FALL.forEach(
                    path -> assertThat((Long) now.get(path)).as(path).isGreaterThanOrEqualTo((Long) old.get(path)));
            assertThat((Long) now.get("carried.debt_ms"))
                    .isGreaterThan((Long) old.get("carried.debt_ms")
                            - Duration.ofNanos(holder.sim.nowNanos()).toMillis());
            Stream.concat(old.keySet().stream(), now.keySet().stream())
                    .filter(path -> !Objects.equals(old.get(path), now.get(path)))
                    .filter(path -> !isAmong(path, declared + " carried.debt_ms"))
                    .forEach(path -> changed.add(id + " " + path + ": " + old.get(path) + " became " + now.get(path)));
        });
        assertThat(changed).isEmpty();
    }

    private static boolean isAmong(String path, String names) {
        return Stream.of(names.split(" ", -1)).anyMatch(name -> path.equals(name) || path.startsWith(name + "."));
    }

    private static Map<String, Object> stored(TestCluster holder, String id) {
        holder.runSeconds(1);
        Map<String, Object> fields = new TreeMap<>();
        ShardReplicas.docks(holder, "s0").stream()
                .map(shard -> shard.view().detail(id, true))
                .filter(Objects::nonNull)
                .forEach(detail -> flatten("", detail.getRegistration(), fields));
        return fields;
    }

    private static void flatten(String prefix, Message message, Map<String, Object> into) {
        message.getAllFields().forEach((field, value) -> {
            // The first of a list stands for it.
            if ((value instanceof List<?> list ? list.getFirst() : value) instanceof Message inner) {
                flatten(prefix + field.getName() + ".", inner, into);
            } else {
                into.put(prefix + field.getName(), value);
            }
        });
    }

    private static Stream<String> pathsOf(String prefix, Descriptor type) {
        return type.getFields().stream()
                .flatMap(field -> field.getType() == FieldDescriptor.Type.MESSAGE
                        ? pathsOf(prefix + field.getName() + ".", field.getMessageType())
                        : Stream.of(prefix + field.getName()));
    }
}
