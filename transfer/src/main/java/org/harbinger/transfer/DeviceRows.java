package org.harbinger.transfer;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.client.Operator;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the rows of each shared device, for a dry run. That saves nothing, so a server can add up only the shares that come in one
 * request. A row is held in memory until its device's last row has come, or the device has a whole batch.
 *
 * @param <T> a row
 */
final class DeviceRows<T> {
    private final ClusterRegistry registry;

    /** By the hash of a device's name. Two devices with one hash merely wait for each other. */
    private final Int2IntOpenHashMap rowsToCome = new Int2IntOpenHashMap();

    private final Map<Integer, List<T>> held = new LinkedHashMap<>();

    /** Rows that set a budget and keep their registered device, until that has been looked up. */
    private final List<SensorDraft> unresolved = new ArrayList<>();

    private final Map<String, String> registeredDevices = new HashMap<>();

    DeviceRows(ClusterRegistry registry) {
        this.registry = registry;
    }

    /** Call it for every row of the file, and then {@link #settle}, before any is added. */
    void note(SensorDraft draft) {
        String device = draft.device();
        if (device != null) {
            rowsToCome.addTo(device.hashCode(), 1);
        } else if (draft.readsPerHour() != null) {
            unresolved.add(draft);
            if (unresolved.size() == Operator.BATCH_ROWS) {
                settle();
            }
        }
    }

    void settle() {
        for (Sensor sensor : registry.find(
                        unresolved.stream().map(SensorDraft::id).distinct().toList())
                .values()) {
            if (!sensor.device().isEmpty()) {
                registeredDevices.put(sensor.id(), sensor.device());
                rowsToCome.addTo(sensor.device().hashCode(), 1);
            }
        }
        unresolved.clear();
    }

    /** Gives the rows that are now to be sent, in one request. */
    List<T> add(SensorDraft draft, T row) {
        String device = deviceOf(draft);
        if (device == null) {
            return List.of(row);
        }
        int hash = device.hashCode();
        List<T> rows = held.computeIfAbsent(hash, _ -> new ArrayList<>(2));
        rows.add(row);
        if (rowsToCome.addTo(hash, -1) > 1 && rows.size() < Operator.BATCH_ROWS) {
            return List.of();
        }
        held.remove(hash);
        return rows;
    }

    /** At the file's end, the rows of each device that still waits for one which was refused or skipped. */
    Collection<List<T>> rest() {
        return held.values();
    }

    private @Nullable String deviceOf(SensorDraft draft) {
        return draft.device() != null ? draft.device() : registeredDevices.get(draft.id());
    }
}
