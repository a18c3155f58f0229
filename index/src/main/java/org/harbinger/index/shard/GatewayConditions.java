package org.harbinger.index.shard;

import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.GatewayNews;
import org.harbinger.index.shard.wire.GatewayNews.Condition;

/** Applies what the leader has found of its gateways, so that every replica knows which sensors cannot be read. */
public final class GatewayConditions {
    private GatewayConditions() {}

    static void follow(ShardState state, GatewayNews news) {
        GatewayNews old = state.gateways.put(news.getId(), news);
        if (old == null && news.getCondition() == Condition.CONDITION_HEARD) {
            return;
        }
        SensorTable table = state.table;
        int number = table.gatewayIds().indexOf(news.getId());
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.gateway(slot) == number) {
                table.setFlag(slot, SensorTable.CUT_OFF, isCutOff(news));
                OldRules.followGateway(state, slot, old, news);
            }
        }
    }

    public static boolean isCutOff(GatewayNews gateway) {
        return gateway.getCondition() == Condition.CONDITION_SILENT
                || gateway.getCondition() == Condition.CONDITION_PAUSED;
    }
}
