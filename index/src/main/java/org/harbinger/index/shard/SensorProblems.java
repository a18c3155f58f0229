package org.harbinger.index.shard;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.OpenCharge;

/**
 * What gateways have lately said is wrong with some of a shard's sensors, for the operator. Only the group's loop may use it.
 *
 * <p>Every replica notes it from the log, so a new leader knows it too. It is in no snapshot, and decides nothing. A
 * problem that is forgotten comes back with the sensor's next read.
 */
public final class SensorProblems {
    private static final int MOST_KEPT = 100;
    private static final int MOST_SHOWN = 6;

    /** Some of the sensors that have one problem at one gateway. */
    public record SharedProblem(String gateway, String problem, List<String> someSensors) {}

    record Cause(String gateway, String problem) {}

    private final SequencedMap<String, Cause> bySensor = new LinkedHashMap<>();

    void note(Close close, OpenCharge charge) {
        if (charge.getSuperseded()) {
            return;
        }
        String problem = close.getUnknownSensor() && close.getProblem().isEmpty()
                ? "the device list lacks the sensor"
                : close.getProblem();
        if (!problem.isEmpty()) {
            bySensor.putLast(close.getId(), new Cause(charge.getGateway(), problem));
            if (bySensor.size() > MOST_KEPT) {
                forgetOneOfTheCommonest();
            }
        } else if (wasAnswered(close)) {
            bySensor.remove(close.getId());
        }
    }

    /** A cause that a whole fleet shares must not push out a rare one. */
    private void forgetOneOfTheCommonest() {
        bySensor.remove(Collections.max(byCause().values(), Comparator.comparingInt(List::size))
                .getFirst());
    }

    Map<Cause, List<String>> byCause() {
        return bySensor.entrySet().stream()
                .collect(groupingBy(Map.Entry::getValue, LinkedHashMap::new, mapping(Map.Entry::getKey, toList())));
    }

    private static boolean wasAnswered(Close close) {
        return switch (close.getEnding()) {
            case ENDING_READING, ENDING_STALE_READING, ENDING_OUT_OF_SERVICE -> true;
            default -> false;
        };
    }

    /** Forgets the sensors that have been removed, paused or given to another gateway. */
    void forgetOutdated(SensorTable table) {
        bySensor.entrySet().removeIf(entry -> {
            int slot = table.slotOf(entry.getKey());
            return slot == SensorTable.NO_SLOT
                    || !table.isLive(slot)
                    || table.has(slot, SensorTable.PAUSED)
                    || !table.gatewayId(slot).equals(entry.getValue().gateway());
        });
    }

    List<SharedProblem> current(SensorTable table) {
        forgetOutdated(table);
        return byCause().entrySet().stream()
                .limit(MOST_SHOWN)
                .map(group -> new SharedProblem(
                        group.getKey().gateway(),
                        group.getKey().problem(),
                        group.getValue().stream().sorted().limit(MOST_SHOWN).toList()))
                .toList();
    }
}
