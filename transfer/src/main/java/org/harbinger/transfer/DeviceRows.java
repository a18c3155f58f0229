package org.harbinger.transfer;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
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
 * request. A row is held in memory until its device's last row has come, or the device has a whole batch. A device for
 * which there is no room is put off until the next pass over the file.
 *
 * @param <T> a row
 */
final class DeviceRows<T> {
    /** About what a held row takes besides its longer texts, and the same for each attribute. */
    private static final int ROW_BYTES = 500;

    private static final int ATTRIBUTE_BYTES = 120;

    /** A device's rows so far, and the room that is kept for all of them. */
    private record Held<T>(List<T> rows, long bytes) {}

    private final ClusterRegistry registry;

    /** By the hash of a device's name. Two devices with one hash merely wait for each other. */
    private final Int2IntOpenHashMap rowsToCome = new Int2IntOpenHashMap();

    private final Map<Integer, Held<T>> held = new LinkedHashMap<>();
    private final IntSet putOff = new IntOpenHashSet();
    private long roomBytes;

    /** Rows that set a budget and keep their registered device, until that has been looked up. */
    private final List<SensorDraft> unresolved = new ArrayList<>();

    private final Map<String, String> registeredDevices = new HashMap<>();

    DeviceRows(ClusterRegistry registry, long roomBytes) {
        this.registry = registry;
        this.roomBytes = roomBytes;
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

    /** Whether a row must wait for the next pass, and is not to be added in this one. */
    boolean putsOff(SensorDraft draft) {
        String device = deviceOf(draft);
        if (device == null) {
            return false;
        }
        int hash = device.hashCode();
        if (roomBytes <= 0 && !held.containsKey(hash)) {
            putOff.add(hash);
        }
        return putOff.contains(hash);
    }

    /** Gives the rows that are now to be sent, in one request. */
    List<T> add(SensorDraft draft, T row) {
        String device = deviceOf(draft);
        if (device == null) {
            return List.of(row);
        }
        int hash = device.hashCode();
        int toCome = rowsToCome.addTo(hash, -1);
        Held<T> ofDevice = held.computeIfAbsent(hash, _ -> {
            long bytes = bytesOf(draft) * Math.clamp(toCome, 1, Operator.BATCH_ROWS);
            roomBytes -= bytes;
            return new Held<>(new ArrayList<>(2), bytes);
        });
        ofDevice.rows.add(row);
        if (toCome > 1 && ofDevice.rows.size() < Operator.BATCH_ROWS) {
            return List.of();
        }
        held.remove(hash);
        roomBytes += ofDevice.bytes;
        return ofDevice.rows;
    }

    /** At the file's end, gives the rows of each device that still waits for one which was refused or skipped. */
    List<List<T>> endPass() {
        List<List<T>> rest = held.values().stream().map(Held::rows).toList();
        roomBytes += held.values().stream().mapToLong(Held::bytes).sum();
        held.clear();
        putOff.clear();
        return rest;
    }

    private static long bytesOf(SensorDraft draft) {
        String name = draft.name();
        return ROW_BYTES
                + draft.id().length()
                + (name == null ? 0L : name.length())
                + bytesOf(draft.attributes())
                + bytesOf(draft.attributeChanges());
    }

    private static long bytesOf(@Nullable Map<String, String> attributes) {
        return attributes == null
                ? 0
                : attributes.values().stream()
                        .mapToInt(text -> ATTRIBUTE_BYTES + text.length())
                        .sum();
    }

    private @Nullable String deviceOf(SensorDraft draft) {
        return draft.device() != null ? draft.device() : registeredDevices.get(draft.id());
    }
}
