package org.harbinger.lab.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.harbinger.api.Expected;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorWrite;
import org.harbinger.transfer.ClusterRegistry;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Model;
import org.harbinger.wire.SensorState;
import org.jspecify.annotations.Nullable;

/** Takes a cluster's place for an import of sensors and a dry run of their history, so that files read exactly as they would for one. */
final class ListedSensors implements ClusterRegistry {
    private final List<Kind> kinds;
    private final Map<String, Sensor> sensors = new HashMap<>();

    ListedSensors(List<Kind> kinds) {
        this.kinds = kinds;
    }

    @Override
    public synchronized Map<String, Sensor> find(List<String> ids) {
        return ids.stream().distinct().filter(sensors::containsKey).collect(Collectors.toMap(id -> id, sensors::get));
    }

    @Override
    public synchronized BulkReport putSensors(List<? extends SensorWrite> batch, boolean dryRun) {
        List<BulkReport.RefusedLine> refused = new ArrayList<>();
        for (int row = 0; row < batch.size(); row++) {
            SensorWrite write = batch.get(row);
            try {
                Sensor sensor = write.over(sensors.get(write.id()));
                Refusal.require(
                        kinds.stream().anyMatch(kind -> kind.name().equals(sensor.kind())),
                        "kind",
                        "is not built in; name it with --kind, and give its --family");
                if (!dryRun) {
                    sensors.put(sensor.id(), sensor);
                }
            } catch (Refusal why) {
                refused.add(new BulkReport.RefusedLine(
                        row + 1, write.id(), why.parameter(), String.valueOf(why.getMessage())));
            }
        }
        return new BulkReport(batch.size() - refused.size(), 0, 0, refused);
    }

    @Override
    public List<Kind> kinds() {
        return kinds;
    }

    @Override
    public CompletableFuture<?> expect(String kind, Expected expected) {
        return CompletableFuture.completedFuture(kind);
    }

    @Override
    public SensorState.Page list(int part, @Nullable String cursor) {
        throw new UnsupportedOperationException();
    }

    @Override
    public byte[] kindModel(String kind) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void putKindModel(String kind, byte[] model) {
        throw new UnsupportedOperationException();
    }

    @Override
    public BulkReport putModels(List<Model> models) {
        throw new UnsupportedOperationException();
    }

    @Override
    public BulkReport push(List<PushedReading> readings) {
        throw new UnsupportedOperationException();
    }
}
