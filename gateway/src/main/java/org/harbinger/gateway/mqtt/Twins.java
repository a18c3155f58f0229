package org.harbinger.gateway.mqtt;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.harbinger.gateway.mqtt.MessageReader.Sample;
import org.harbinger.gateway.push.PushQueue;
import org.jspecify.annotations.Nullable;

/**
 * The readings that the live subscription has dated, and whose copies the durable one has yet to bring. Both keep a sensor's messages in
 * order, and either may lack some. Two copies are twins if they say the same of the sensor. For one thread at a time.
 */
final class Twins {
    /** About 60 MB. A copy whose twin was forgotten leaves a doubt. */
    private static final int MOST_TWINS = 200_000;

    /** Keeps a search for one of them short. */
    private static final int MOST_OF_A_SENSOR = 1_000;

    private record Twin(Sample sample, PushQueue.Line line, long arrivedMillis) {}

    private final SequencedMap<String, List<Twin>> bySensor = new LinkedHashMap<>();
    private int count;

    void add(Sample sample, PushQueue.Line line, long nowMillis) {
        List<Twin> twins = bySensor.computeIfAbsent(sample.sensor(), _ -> new ArrayList<>(1));
        twins.add(new Twin(sample, line, nowMillis));
        count++;
        if (twins.size() > MOST_OF_A_SENSOR) {
            forgetFirst(sample.sensor(), 1);
        }
        if (count > MOST_TWINS) {
            forgetFirst(bySensor.firstEntry().getKey(), 1);
        }
    }

    boolean hasTwinOf(Sample copy) {
        return indexOf(copy) >= 0;
    }

    /** Takes the first twin of a copy. The sensor's readings before that one will have no copy. */
    PushQueue.@Nullable Line take(Sample copy) {
        int index = indexOf(copy);
        if (index < 0) {
            return null;
        }
        PushQueue.Line line = twinsOf(copy.sensor()).get(index).line;
        forgetFirst(copy.sensor(), index + 1);
        return line;
    }

    PushQueue.@Nullable Line newestOf(String sensor) {
        List<Twin> twins = twinsOf(sensor);
        return twins.isEmpty() ? null : twins.getLast().line;
    }

    /** Forgets those that arrived before a time, so that none is taken for the twin of a later message that says the same. */
    void forgetBefore(long millis) {
        bySensor.values().removeIf(twins -> {
            count -= twins.size();
            twins.removeIf(twin -> twin.arrivedMillis < millis);
            count += twins.size();
            return twins.isEmpty();
        });
    }

    private int indexOf(Sample copy) {
        List<Twin> twins = twinsOf(copy.sensor());
        for (int index = 0; index < twins.size(); index++) {
            if (twins.get(index).sample.equals(copy)) {
                return index;
            }
        }
        return -1;
    }

    private List<Twin> twinsOf(String sensor) {
        return bySensor.getOrDefault(sensor, List.of());
    }

    private void forgetFirst(String sensor, int many) {
        List<Twin> twins = twinsOf(sensor);
        twins.subList(0, many).clear();
        count -= many;
        if (twins.isEmpty()) {
            bySensor.remove(sensor);
        }
    }
}
