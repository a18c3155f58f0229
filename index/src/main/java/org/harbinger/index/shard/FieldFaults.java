package org.harbinger.index.shard;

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
public record FieldFaults(List<String> silentGateways, int offenders, List<String> someOffenders) {
    static final FieldFaults NONE = new FieldFaults(List.of(), 0, List.of());

    private static final int MOST_NAMED = 10;

    static FieldFaults of(ShardState state) {
        SensorTable table = state.table;
        int[] offenders = IntStream.range(0, table.mayHave(SensorTable.OFFENDER) ? table.slots() : 0)
                .filter(slot -> table.isLive(slot) && table.has(slot, SensorTable.OFFENDER))
                .toArray();
        return new FieldFaults(
                table.gatewayIds().stream()
                        .filter(id -> state.gateway(id).getCondition() == GatewayNews.Condition.CONDITION_SILENT)
                        .toList(),
                offenders.length,
                IntStream.of(offenders).limit(MOST_NAMED).mapToObj(table::id).toList());
    }
}
