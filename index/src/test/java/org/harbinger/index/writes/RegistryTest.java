package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.index.TestCluster.KIND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Attributes;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal.Code;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.api.SensorEstimate;
import org.harbinger.api.SensorEstimate.Doubt;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.KindModels;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.index.directory.Registry.Change;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.Registry.Saved;
import org.harbinger.index.metadata.ApiKey;
import org.junit.jupiter.api.Test;

/** The registry and the operator's settings, on a simulated cluster without faults. */
class RegistryTest {
    private static final Sensor DOCK = Sensor.of("dock", KIND, "north", 51.5, -0.12);

    private final TestCluster cluster = new TestCluster(1, 4);
    private final Registry registry = cluster.node("s3").registry();

    @Test
    void shouldCountVersionsAndIgnoreAnUnchangedRegistration() {
        Sensor named = new Sensor("dock", KIND, "south", 51.5, -0.12, "Quay", 20, 12, true);

        assertThat(cluster.await(registry.put(DOCK))).isEqualTo(new Saved(Change.CREATED, 1));
        assertThat(cluster.await(registry.put(DOCK))).isEqualTo(new Saved(Change.UNCHANGED, 1));
        assertThat(cluster.await(registry.change("dock", _ -> named))).isEqualTo(new Saved(Change.UPDATED, 2));
        assertThat(cluster.await(cluster.registry().get("dock")).sensor()).isEqualTo(named);
        assertThat(cluster.await(registry.delete("dock"))).isTrue();
        assertThat(cluster.await(registry.delete("dock"))).isFalse();
        assertThat(cluster.refusal(registry.get("dock")).code()).isEqualTo(Code.NOT_FOUND);
        assertThat(cluster.await(registry.put(DOCK))).isEqualTo(new Saved(Change.CREATED, 4));
    }

    @Test
    void shouldKeepAttributesThroughAMoveAndARestartAndRefuseOnlyTheRowsThatCannotBeSaved() {
        Map<String, String> full =
                IntStream.range(0, Attributes.MAX_KEYS).boxed().collect(Collectors.toMap(n -> "key" + n, n -> "é" + n));
        cluster.await(registry.putAll(List.of(
                DOCK.withAttributes(Map.of("zone", "A", "lit", "yes")),
                Sensor.of("full", KIND, "north", 51.5, -0.12).withAttributes(full),
                Sensor.of("far", KIND, "north", 48.8, 2.3))));

        Registry.BulkResult result = cluster.await(registry.putAll(Stream.of("dock", "full", "far")
                .map(id -> new SensorDraft(
                        id,
                        KIND,
                        "north",
                        51.501,
                        -0.12,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        Map.of("zone", "", "fee", "2"),
                        true))
                .toList()));
        assertThat(result.refused()).map(row -> row.refusal().parameter()).containsExactly("attributes", "same_sensor");

        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).losePower());
        servers.forEach(cluster::start);
        cluster.settle();
        assertThat(cluster.await(cluster.registry().getAll(List.of("dock", "full"), false)))
                .map(found -> found.sensor().attributes())
                .containsExactly(Map.of("lit", "yes", "fee", "2"), full);
    }

    @Test
    void shouldRefuseEachRepeatOfARowThatIsRefused() {
        cluster.await(registry.put(DOCK));
        ModelUpload unknown =
                new ModelUpload("nobody", cluster.await(registry.get("dock")).model());

        BulkResult result = cluster.await(registry.putModels(List.of(unknown, unknown, unknown)));

        assertThat(result.unchanged()).isZero();
        assertThat(result.refused())
                .map(row -> tuple(row.index(), row.refusal().code()))
                .containsExactly(tuple(0, Code.NOT_FOUND), tuple(1, Code.NOT_FOUND), tuple(2, Code.NOT_FOUND));
    }

    @Test
    void shouldListEachSensorInExactlyOneShare() {
        List<Sensor> sensors = cluster.register(40);
        for (int parts : new int[] {2, 3, 50}) {
            List<Sensor> listed = new ArrayList<>();
            for (int part = 0; part < parts; part++) {
                String cursor = null;
                do {
                    Registry.Page page =
                            cluster.await(registry.list(new Registry.Share(part, parts), cursor, 3, false));
                    page.sensors().forEach(found -> listed.add(found.sensor()));
                    cursor = page.next();
                } while (cursor != null);
            }
            assertThat(listed).containsExactlyInAnyOrderElementsOf(sensors);
        }
    }

    @Test
    void shouldEstimateASensorAsASearchDoesAndSayWhenItIsInDoubt() {
        Range five = Range.atLeast(5);
        assertThat(cluster.refusal(registry.estimate("dock", five)).code()).isEqualTo(Code.NOT_FOUND);
        cluster.await(registry.put(DOCK));
        SensorEstimate unread = cluster.await(registry.estimate("dock", five));
        assertThat(unread.doubt()).isEqualTo(Doubt.NO_EVIDENCE);
        assertThat(unread.expected()).isNull();

        double value = cluster.demand(DOCK).rows().reading(0).value();
        cluster.await(registry.put(new Sensor("dock", KIND, "north", 51.5, -0.12, "", 0, 30, true)));
        cluster.runSeconds(60);
        SensorEstimate read = cluster.await(registry.estimate("dock", five));
        assertThat(read.doubt()).isNull();
        assertThat(read.ageSeconds()).isBetween(60L, 65L);
        assertThat(read.expected()).isBetween(read.low(), read.high()).isCloseTo(value, within(1.0));
        assertThat(read.probability())
                .isCloseTo(cluster.search("s1", TestCluster.everything()).rows().probability(0), within(0.01));
        assertThat(cluster.await(registry.estimate("dock", null)).probability()).isNull();

        cluster.await(cluster.admin().changeKind(KIND, kind -> kind.withMaxAgeSeconds(30)));
        cluster.runSeconds(3);
        assertThat(cluster.await(registry.estimate("dock", five)).doubt()).isEqualTo(Doubt.OLD_EVIDENCE);
        for (int seconds : List.of(3_000, 30, 3_000, 30)) {
            cluster.await(cluster.admin().changeKind(KIND, kind -> kind.withMaxAgeSeconds(seconds)));
            for (String server : cluster.running()) {
                assertThat(cluster.await(cluster.node(server).registry().estimate("dock", five))
                                .doubt())
                        .isEqualTo(seconds == 30 ? Doubt.OLD_EVIDENCE : null);
            }
        }
    }

    @Test
    void shouldReportEachRowOfACallThatGoesInSeveralSlices() {
        ByteString model =
                ByteString.copyFrom(KindModels.fitter(1).fitSensor(new History(new long[0], new double[0], 1, 0)));
        List<Registry.ModelUpload> uploads = IntStream.range(0, 6_000)
                .mapToObj(n -> new Registry.ModelUpload("absent" + n, model))
                .toList();

        assertThat(cluster.await(registry.putModels(uploads)).refused())
                .hasSize(6_000)
                .allMatch(row -> String.valueOf(row.refusal().getMessage()).endsWith("absent" + row.index()));
    }

    @Test
    void shouldKeepAPauseThatRacesWithADraft() {
        for (int round = 0; round < 20; round++) {
            cluster.await(registry.put(DOCK));
            SensorDraft moved = new SensorDraft("dock", KIND, "south", 48.8, round, null, null, null, null);
            CompletableFuture<BulkResult> imported = registry.putAll(List.of(moved));
            cluster.await(cluster.node("s" + round % 3)
                    .registry()
                    .change(
                            "dock",
                            old -> new SensorDraft(
                                            old.id(),
                                            old.kind(),
                                            old.gateway(),
                                            old.lat(),
                                            old.lon(),
                                            null,
                                            null,
                                            6,
                                            true)
                                    .over(old)));
            cluster.await(imported);

            assertThat(cluster.await(registry.get("dock")).sensor())
                    .isEqualTo(new Sensor("dock", KIND, "south", 48.8, round, "", 0, 6, true));
        }
    }

    @Test
    void shouldKeepAGatewaysNewAddressThatRacesWithAPause() {
        for (int round = 1; round <= 20; round++) {
            cluster.await(cluster.admin().putGateways(List.of(new Gateway("east", "old:1", 5, false))));
            String address = "new:" + round;
            CompletableFuture<Void> moved =
                    cluster.node("s3").admin().putGateways(List.of(new Gateway("east", address, 5, false)));
            cluster.await(cluster.node("s" + round % 3)
                    .admin()
                    .changeGateways(metadata -> List.of(new Gateway(
                            "east",
                            Objects.requireNonNull(metadata.gateway("east")).address(),
                            5,
                            true))));
            cluster.await(moved);

            assertThat(cluster.await(cluster.admin().currentTopology()).gateway("east"))
                    .extracting(Gateway::address)
                    .isEqualTo(address);
        }
    }

    @Test
    void shouldNotLetAWriteThatWasGivenUpUndoALaterOne() {
        Sensor moved = Sensor.of("dock", KIND, "south", 48.8, 2.3);
        cluster.await(registry.put(DOCK));
        cluster.machine("s3").pause();
        registry.delete("dock").cancel(false);
        CompletableFuture<Saved> forgotten = registry.put(DOCK);
        cluster.runSeconds(5);
        cluster.await(cluster.registry().put(moved));
        cluster.runSeconds(30);

        cluster.machine("s3").resume();
        cluster.runSeconds(5);

        assertThat(cluster.refusal(forgotten).code()).isEqualTo(Code.UNAVAILABLE);
        cluster.assertHolds(List.of(moved));
    }

    @Test
    void shouldReportEachRefusedRowAndSaveTheRest() {
        List<Sensor> rows = List.of(
                DOCK,
                Sensor.of("a", "kettle", "north", 1, 1),
                Sensor.of("b", KIND, "west", 1, 1),
                Sensor.of("dock", KIND, "north", 2, 2),
                DOCK);

        BulkResult dryRun = cluster.await(registry.checkAll(rows));
        cluster.assertHolds(List.of());
        BulkResult result = cluster.await(registry.putAll(rows));

        assertThat(List.of(dryRun, result)).allSatisfy(one -> {
            assertThat(List.of(one.created(), one.updated(), one.unchanged())).containsExactly(1, 0, 1);
            assertThat(one.refused())
                    .extracting(Registry.RefusedRow::index, row -> row.refusal().parameter())
                    .containsExactly(tuple(1, "kind"), tuple(2, "gateway"), tuple(3, "id"));
        });
        cluster.assertHolds(List.of(DOCK));
    }

    @Test
    void shouldKeepBudgetAndSequenceThroughMovesAndRemovals() {
        cluster.register(200);
        cluster.settle();
        List<Sensor> places = List.of(
                DOCK,
                Sensor.of("dock", KIND, "south", -37.8, 144.9),
                Sensor.of("dock", "air-monitor", "north", 48.8, 2.3));

        for (int round = 0; round < 18; round++) {
            Sensor sensor = places.get(round % places.size());
            if (round % 2 == 1) {
                cluster.await(registry.delete("dock"));
            }
            cluster.await(registry.put(sensor));
            // A sensor that arrives in a shard owing for a read rests there for five seconds.
            cluster.runSeconds(6);
            cluster.demand(sensor);
        }

        // A fresh bucket holds 3 reads and gains one in 130 s, so each refill would show as more.
        List<TestCluster.Transmission> sent = cluster.transmissions.get("dock");
        assertThat(sent).hasSize(3);
        assertThat(sent).extracting(TestCluster.Transmission::seq).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void shouldKeepAnUploadedModelThroughAMoveAndRefuseABadOne() {
        cluster.await(registry.put(DOCK));
        cluster.demand(DOCK);
        ByteString model = cluster.await(registry.get("dock")).model();

        assertThat(cluster.await(registry.putModel(new ModelUpload("dock", model)))
                        .version())
                .isEqualTo(1);
        BulkResult result = cluster.await(
                registry.putModels(List.of(new ModelUpload("nobody", model), new ModelUpload("dock", model))));
        assertThat(result.updated()).isEqualTo(1);
        assertThat(result.refused())
                .singleElement()
                .satisfies(row -> assertThat(row.refusal().code()).isEqualTo(Code.NOT_FOUND));
        assertThat(cluster.refusal(registry.putModel(new ModelUpload("dock", ByteString.copyFromUtf8("junk"))))
                        .code())
                .isEqualTo(Code.INVALID);
        assertThat(cluster.refusal(registry.putKindModel(KIND, ByteString.copyFromUtf8("junk")))
                        .code())
                .isEqualTo(Code.INVALID);

        cluster.await(registry.put(Sensor.of("dock", KIND, "south", -37.8, 144.9)));
        Registered moved = cluster.await(registry.get("dock"));
        assertThat(moved.modelVersion()).isEqualTo(2);
        assertThat(moved.reading()).as("a reading stays where it was taken").isNull();
    }

    @Test
    void shouldMoveASensorToANewGatewayAtOnceOnEveryServer() {
        cluster.await(registry.put(DOCK));
        for (String server : cluster.running()) {
            String gateway = "for-" + server;
            cluster.await(cluster.admin().putGateways(List.of(new Gateway(gateway, gateway + ":1", 5, true))));
            SensorDraft moved = new SensorDraft("dock", KIND, gateway, DOCK.lat(), DOCK.lon(), null, null, null, null);

            assertThat(cluster.await(cluster.node(server).registry().change("dock", moved::over))
                            .change())
                    .isEqualTo(Change.UPDATED);
        }
    }

    @Test
    void shouldUseAKindAndAGatewayAtOnceOnEveryServer() {
        Kind noise = new Kind("noise", "dB", Family.CONTINUOUS, 0, 200);
        cluster.await(cluster.admin().putKind(noise));
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("east", "east:1", 5, true))));

        cluster.await(registry.put(Sensor.of("ear", "noise", "east", 1, 1)));

        assertThat(cluster.refusal(cluster.admin().putKind(new Kind("noise", "dB", Family.COUNT, 0, 200)))
                        .code())
                .isEqualTo(Code.CONFLICT);
        assertThat(cluster.refusal(cluster.admin().deleteGateway("east"))).hasMessageContaining("such as ear");
        cluster.await(registry.delete("ear"));
        assertThat(cluster.await(cluster.admin().deleteGateway("east"))).isTrue();
    }

    @Test
    void shouldSpreadARevokedKeyWithinASecond() {
        cluster.await(cluster.admin().putKey(new ApiKey("app", "abc", 10)));
        cluster.runSeconds(1);
        assertThat(cluster.running())
                .allMatch(server -> cluster.node(server).topology().keyWithHash("abc") != null);

        assertThat(cluster.await(cluster.admin().deleteKey("app"))).isTrue();
        cluster.runSeconds(1);

        assertThat(cluster.running())
                .allMatch(server -> cluster.node(server).topology().keys().isEmpty());
    }
}
