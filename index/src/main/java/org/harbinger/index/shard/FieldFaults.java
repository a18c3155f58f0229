package org.harbinger.index.shard;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.GatewayNews;

/**
 * What a shard has found wrong beyond the servers, for the operator.
 *
 * @param offenders how many of its sensors have broken an arm
 * @param someOffenders the ids of the first few
 */
public record FieldFaults(
        List<String> silentGateways,
        int offenders,
        List<String> someOffenders,
        List<SensorProblems.SingleFlightCache> problems) {
    static final FieldFaults NONE = new FieldFaults(List.of(), 0, List.of(), List.of());

    private static final int MOST_NAMED = 10;

    static FieldFaults of(ShardState state, SensorProblems problems) {
        SensorTable table = state.table;
        int[] offenders = IntStream.range(0, table.mayHave(SensorTable.OFFENDER) ? table.slots() : 0)
                .filter(slot -> table.isLive(slot) && table.has(slot, SensorTable.OFFENDER))
                .toArray();
        return new FieldFaults(
                silentGateways(state),
                offenders.length,
                IntStream.of(offenders).limit(MOST_NAMED).mapToObj(table::id).toList(),
                problems.current(table));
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
