package org.harbinger.index.shard;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.GatewayNews;

/**
 * What a shard has found wrong beyond the servers, for the operator.
 *
 * @param pushAgesMillis by gateway, the age of the latest push of any sensor that cannot be read
 */
public record FieldFaults(
        List<String> silentGateways, List<SensorProblems.SharedProblem> problems, Map<String, Long> pushAgesMillis) {
    static final FieldFaults NONE = new FieldFaults(List.of(), List.of(), Map.of());

    static FieldFaults of(ShardState state, SensorProblems problems, long nowMillis) {
        SensorTable table = state.table;
        return new FieldFaults(silentGateways(state), problems.current(table), pushAgesMillis(state, nowMillis));
    }

    private static Map<String, Long> pushAgesMillis(ShardState state, long nowMillis) {
        SensorTable table = state.table;
        if (!table.mayHave(SensorTable.NO_BUDGET | SensorTable.CUT_OFF)) {
            return Map.of();
        }
        List<String> ids = table.gatewayIds();
        long[] millis = new long[ids.size()];
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.has(slot, SensorTable.NO_BUDGET | SensorTable.CUT_OFF)
                    && table.isLive(slot)
                    && !table.has(slot, SensorTable.MARKED_PAUSED | SensorTable.MARKED_OUT)) {
                long lastMillis = state.contents.silence().silenceCounts(slot, nowMillis)
                        ? nowMillis
                        : Math.max(state.uplinks.lastMillis(slot), state.uplinks.asOfMillis(slot));
                millis[table.gateway(slot)] = Math.max(millis[table.gateway(slot)], lastMillis);
            }
        }
        Map<String, Long> byGateway = new TreeMap<>();
        IntStream.range(0, millis.length)
                .filter(number -> millis[number] != 0)
                .forEach(number -> byGateway.put(ids.get(number), Math.max(0, nowMillis - millis[number])));
        return byGateway;
    }

    /** The table remembers a gateway after its last sensor has left. */
    private static List<String> silentGateways(ShardState state) {
        SensorTable table = state.table;
        List<String> ids = table.gatewayIds();
        BitSet silent = new BitSet();
        for (int number = 0; number < ids.size(); number++) {
            silent.set(number, state.gateway(ids.get(number)).getCondition() == GatewayNews.Condition.CONDITION_SILENT);
        }
        BitSet inUse = new BitSet();
        IntStream.range(0, silent.isEmpty() ? 0 : table.slots())
                .filter(table::isLive)
                .forEach(slot -> inUse.set(table.gateway(slot)));
        return silent.stream().filter(inUse::get).mapToObj(ids::get).toList();
    }
}
