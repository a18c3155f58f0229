package org.harbinger.transfer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.harbinger.api.Expected;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorWrite;
import org.harbinger.client.Operator;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Model;
import org.harbinger.wire.SensorState;
import org.jspecify.annotations.Nullable;

/** A running cluster's registry. */
public final class RemoteRegistry implements ClusterRegistry {
    /** This many of the longest ids fit in the body of one look-up. */
    private static final int LOOKUP_IDS = 5000;

    private final Operator operator;
    private final AtomicBoolean written = new AtomicBoolean();

    public RemoteRegistry(Operator operator) {
        this.operator = operator;
    }

    /** Whether sensors or models were sent. Even a call that failed may have saved some. */
    public boolean mayHaveSaved() {
        return written.get();
    }

    @Override
    public Map<String, Sensor> find(List<String> ids) {
        Map<String, Sensor> found = new HashMap<>();
        for (int from = 0; from < ids.size(); from += LOOKUP_IDS) {
            operator.sensors(ids.subList(from, Math.min(ids.size(), from + LOOKUP_IDS)), false)
                    .join()
                    .forEach(state -> found.put(state.sensor().id(), state.sensor()));
        }
        return found;
    }

    @Override
    public CompletableFuture<?> expect(String kind, Expected expected) {
        return operator.expect(kind, expected);
    }

    @Override
    public BulkReport putSensors(List<? extends SensorWrite> sensors, boolean dryRun) {
        written.compareAndSet(false, !dryRun);
        return operator.putSensors(sensors, dryRun).join();
    }

    @Override
    public SensorState.Page list(int part, @Nullable String cursor) {
        return Pages.Fetch.from(operator, "").page(part, cursor);
    }

    @Override
    public List<Kind> kinds() {
        return operator.kinds().join();
    }

    @Override
    public byte[] kindModel(String kind) {
        return operator.kindModel(kind).join();
    }

    @Override
    public void putKindModel(String kind, byte[] model) {
        written.set(true);
        operator.putKindModel(kind, model).join();
    }

    @Override
    public BulkReport push(List<PushedReading> readings) {
        written.set(true);
        return operator.pusher().push(readings).join();
    }

    @Override
    public BulkReport putModels(List<Model> models) {
        written.set(true);
        return operator.putModels(models).join();
    }
}
