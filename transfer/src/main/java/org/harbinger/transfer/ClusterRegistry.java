package org.harbinger.transfer;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Expected;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorWrite;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Model;
import org.harbinger.wire.SensorState;
import org.jspecify.annotations.Nullable;

/** What a transfer needs of a cluster. Calls block, are thread-safe, and are safe to repeat. */
public interface ClusterRegistry {
    /** Those of {@code ids} that are registered, by id. */
    Map<String, Sensor> find(List<String> ids);

    /** Does not block. */
    CompletableFuture<?> expect(String kind, Expected expected);

    BulkReport putSensors(List<? extends SensorWrite> sensors, boolean dryRun);

    /** As {@link Pages.Fetch}. */
    SensorState.Page list(int part, @Nullable String cursor);

    List<Kind> kinds();

    /** Empty if none was uploaded. */
    byte[] kindModel(String kind);

    void putKindModel(String kind, byte[] model);

    BulkReport putModels(List<Model> models);

    BulkReport push(List<PushedReading> readings);
}
