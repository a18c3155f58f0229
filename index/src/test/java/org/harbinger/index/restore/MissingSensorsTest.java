package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Reach;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Between a loss and its restore, nothing takes a missing sensor for one that was never registered. */
class MissingSensorsTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(5, 9);
    private final List<Sensor> sensors = cluster.register(300).stream()
            .map(sensor -> sensor.withDevice("post-" + sensor.id(), 10))
            .toList();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anImportBeforeTheRestoreErasesNothing(boolean rowsAreLostToo) {
        cluster.await(cluster.registry().putAll(sensors));
        Backup backup = Backup.of(cluster);
        List<Sensor> lost = loseAShard(rowsAreLostToo);
        List<SensorDraft> nightly =
                sensors.stream().map(MissingSensorsTest::draft).toList();

        BulkResult dryRun = cluster.await(cluster.registry().checkAll(nightly));
        BulkResult imported = cluster.await(cluster.registry().putAll(nightly));

        assertThat(backup.restoreInto(cluster)).isEmpty();
        cluster.assertHolds(sensors);
        assertThat(imported.refused()).hasSameSizeAs(lost).hasSameSizeAs(dryRun.refused());
    }

    @Test
    void anImportBesideAnInterruptedRestoreErasesNothing() {
        Sensor sensor = sensors.getFirst();
        cluster.await(cluster.registry().put(sensor));
        Backup backup = Backup.of(cluster);
        cluster.await(cluster.registry().delete(sensor.id()));
        cluster.await(cluster.admin().markRestore(true));

        assertThat(cluster.refusal(cluster.registry().put(draft(sensor)))).hasMessageContaining("restore");

        backup.restoreInto(cluster);
        assertThat(cluster.await(cluster.registry().get(sensor.id())).sensor()).isEqualTo(sensor);
    }

    /** The fields are taken from the draft's own list, so a new one is tried too. */
    @Test
    void aWriteThatLeavesOutAnyOneFieldIsRefused() {
        cluster.await(cluster.admin().markRestore(true));
        SensorDraft whole = new SensorDraft(
                "new",
                TestCluster.KIND,
                "north",
                51.5,
                -0.12,
                "",
                0,
                9,
                false,
                false,
                false,
                Map.of(),
                null,
                null,
                "",
                0,
                Reach.ALWAYS,
                0);
        List<RecordComponent> fields = List.of(SensorDraft.class.getRecordComponents());

        assertThat(fields.subList(5, fields.size()))
                .filteredOn(field -> !List.of("attributeChanges", "sameSensor").contains(field.getName()))
                .hasSizeGreaterThan(10)
                .allSatisfy(field -> assertThat(
                                cluster.refusal(cluster.registry().put(without(field, whole))))
                        .hasMessageContaining("leaves out fields"));
        assertThat(cluster.await(cluster.registry().put(whole)).change()).isEqualTo(Registry.Change.CREATED);
    }

    private static SensorDraft without(RecordComponent left, SensorDraft whole) throws ReflectiveOperationException {
        RecordComponent[] fields = SensorDraft.class.getRecordComponents();
        Object[] values = new Object[fields.length];
        for (int i = 0; i < fields.length; i++) {
            values[i] = fields[i].getName().equals(left.getName())
                    ? null
                    : fields[i].getAccessor().invoke(whole);
        }
        return SensorDraft.class
                .getConstructor(Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new))
                .newInstance(values);
    }

    @Test
    void requestsForAMissingSensorSaySoUntilItIsGivenUp() {
        Sensor lost = loseAShard(false).getFirst();
        Registry registry = cluster.registry();

        Stream.of(
                        registry.get(lost.id()),
                        registry.estimate(lost.id(), null, null),
                        registry.change(lost.id(), old -> old),
                        registry.delete(lost.id()))
                .map(cluster::refusal)
                .forEach(refusal -> assertThat(refusal)
                        .hasMessageContaining("is missing")
                        .returns(Refusal.Code.CONFLICT, Refusal::code));
        assertThat(cluster.refusal(registry.get("never")).code()).isEqualTo(Refusal.Code.NOT_FOUND);

        cluster.await(cluster.admin().markRestore(false));
        assertThat(cluster.refusal(registry.get(lost.id())).code()).isEqualTo(Refusal.Code.NOT_FOUND);
        assertThat(cluster.await(registry.put(draft(lost))).change()).isEqualTo(Registry.Change.CREATED);
    }

    @Test
    void aRemovalElsewhereCanBeRepeated() {
        loseAShard(true);
        for (Registered intact : cluster.listAll()) {
            String id = intact.sensor().id();
            assertThat(cluster.await(cluster.registry().delete(id))).isTrue();

            assertThat(cluster.await(cluster.registry().delete(id))).isFalse();
            assertThat(cluster.refusal(cluster.registry().get(id)).code()).isEqualTo(Refusal.Code.NOT_FOUND);
        }
    }

    @Test
    void aLossHoldsUpNoPushElsewhere() {
        String lost = loseAShard(false).getFirst().id();
        String intact = cluster.listAll().getFirst().sensor().id();
        List<PushedReading> lines = Stream.of(intact, "never", lost)
                .map(id -> PushedReading.of(id, 3, cluster.sim.nowMillis()))
                .toList();

        BulkResult pushed = cluster.await(cluster.registry().push(lines, ""));

        assertThat(pushed.refused())
                .extracting(row -> row.refusal().code())
                .containsExactly(Refusal.Code.NOT_FOUND, Refusal.Code.CONFLICT);
        assertThat(cluster.await(cluster.registry().get(intact)).reading().value())
                .isEqualTo(3);
    }

    private List<Sensor> loseAShard(boolean withAPartition) {
        List<String> servers = LostShard.servers(cluster, withAPartition);
        servers.forEach(server -> cluster.machine(server).crash());
        cluster.await(cluster.admin().forceRecovery(servers));
        List<String> left = cluster.listAll().stream()
                .map(Registered::sensor)
                .map(Sensor::id)
                .toList();
        List<Sensor> lost =
                sensors.stream().filter(sensor -> !left.contains(sensor.id())).toList();
        assertThat(lost).isNotEmpty();
        return lost;
    }

    private static SensorDraft draft(Sensor sensor) {
        return new SensorDraft(
                sensor.id(), sensor.kind(), sensor.gateway(), sensor.lat(), sensor.lon(), null, null, null, null);
    }
}
