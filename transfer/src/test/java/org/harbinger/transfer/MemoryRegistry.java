package org.harbinger.transfer;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.harbinger.api.Expected;
import org.harbinger.api.Kind;
import org.harbinger.api.Names;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorWrite;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Model;
import org.harbinger.wire.SensorState;
import org.jspecify.annotations.Nullable;

/** A registry in memory, which refuses the gateway {@code unknown} and notes the order of model uploads. */
final class MemoryRegistry implements ClusterRegistry {
    private static final int PAGE = 7;

    final TreeMap<String, Sensor> sensors = new TreeMap<>();
    final Map<String, byte[]> models = new LinkedHashMap<>();
    final Map<String, Expected> expected = new TreeMap<>();
    final List<PushedReading> pushed = new ArrayList<>();
    final List<List<String>> batches = new ArrayList<>();
    int writesLeft = Integer.MAX_VALUE;

    @Override
    public synchronized BulkReport push(List<PushedReading> readings) {
        pushed.addAll(readings);
        return new BulkReport(readings.size(), 0, 0, List.of());
    }

    @Override
    public synchronized Map<String, Sensor> find(List<String> ids) {
        ids.forEach(id -> Names.requireId("ids", id));
        return ids.stream().filter(sensors::containsKey).collect(Collectors.toMap(id -> id, sensors::get));
    }

    @Override
    public CompletableFuture<?> expect(String kind, Expected sample) {
        expected.put(kind, sample);
        return CompletableFuture.completedFuture(1);
    }

    @Override
    public synchronized BulkReport putSensors(List<? extends SensorWrite> batch, boolean dryRun) {
        if (writesLeft-- <= 0) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "no leader");
        }
        batches.add(batch.stream().map(SensorWrite::id).toList());
        List<BulkReport.RefusedLine> refused = new ArrayList<>();
        int created = 0;
        int unchanged = 0;
        for (int row = 0; row < batch.size(); row++) {
            Sensor sensor;
            try {
                sensor = batch.get(row).over(sensors.get(batch.get(row).id()));
            } catch (Refusal why) {
                refused.add(
                        new BulkReport.RefusedLine(row + 1, batch.get(row).id(), why.parameter(), why.getMessage()));
                continue;
            }
            if (sensor.gateway().equals("unknown")) {
                refused.add(new BulkReport.RefusedLine(row + 1, sensor.id(), "gateway", "gateway is not known"));
                continue;
            }
            Sensor old = dryRun ? sensors.get(sensor.id()) : sensors.put(sensor.id(), sensor);
            created += old == null ? 1 : 0;
            unchanged += sensor.equals(old) ? 1 : 0;
        }
        return new BulkReport(created, batch.size() - created - unchanged - refused.size(), unchanged, refused);
    }

    @Override
    public synchronized SensorState.Page list(int part, @Nullable String cursor) {
        List<SensorState> page = sensors.tailMap(cursor == null ? "" : cursor, false).values().stream()
                .filter(sensor -> Math.floorMod(sensor.id().hashCode(), Pages.PARTS) == part)
                .limit(PAGE)
                .map(sensor -> new SensorState(
                        sensor, 1, null, 0, false, 0, false, false, 0, null, false, null, null, null, null))
                .toList();
        return new SensorState.Page(
                page, page.isEmpty() ? null : page.getLast().sensor().id());
    }

    @Override
    public List<Kind> kinds() {
        return Kind.BUILT_IN;
    }

    @Override
    public synchronized byte[] kindModel(String kind) {
        return models.getOrDefault(kind, new byte[0]);
    }

    @Override
    public synchronized void putKindModel(String kind, byte[] model) {
        models.put(kind, model);
    }

    @Override
    public synchronized BulkReport putModels(List<Model> batch) {
        batch.forEach(model -> models.put(model.id(), model.model()));
        return new BulkReport(0, batch.size(), 0, List.of());
    }
}
