package org.harbinger.index.placement;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.wire.Heartbeat;

/**
 * The part of the {@link Controller}'s round that looks at every group. It works on immutable inputs, so it can run in the background.
 * Each spell of leading the metadata has its own planner, whose rounds follow one another.
 */
final class PlacementPlanner {
    private final QueryRates rates = new QueryRates();
    private final HalfFoundedGroups halfFounded = new HalfFoundedGroups();
    private final Balancer balancer = new Balancer();
    private final MergePolicy merges = new MergePolicy();

    /**
     * @param heartbeats those of the servers that are alive
     * @param complete whether every server has had the time to be heard. Until then no change is planned.
     * @param uncuttable as in {@link Balancer#plan}, like {@code periodic}
     */
    record Inputs(
            Topology topology,
            List<Heartbeat> heartbeats,
            boolean complete,
            Set<Long> uncuttable,
            boolean periodic,
            long nowNanos) {}

    /**
     * @param changes to be written into the metadata
     * @param unsettled the groups that are not yet as the metadata wants them, and so may need a task
     */
    record Plan(List<Entry> changes, Map<GroupEntry, GroupLoad> unsettled) {}

    Plan plan(Inputs inputs) {
        Topology topology = inputs.topology;
        Map<Long, GroupLoad> loads = GroupLoad.byGroup(inputs.heartbeats);
        halfFounded.note(topology, loads, inputs.nowNanos);
        Map<GroupEntry, GroupLoad> unsettled = new LinkedHashMap<>();
        for (GroupEntry group : topology.groups()) {
            GroupLoad load = loads.getOrDefault(group.getId(), GroupLoad.UNKNOWN);
            if (!isInPlace(group, load)) {
                unsettled.put(group, load);
            }
        }
        if (!inputs.complete) {
            return new Plan(List.of(), unsettled);
        }
        PlacementDraft layout =
                Heartbeats.layout(topology, rates.smooth(loads, inputs.heartbeats, inputs.nowNanos), inputs.heartbeats);
        if (layout.canCreate()) {
            halfFounded.overdue(topology, inputs.nowNanos).forEach(layout::replace);
        }
        balancer.plan(layout, inputs.uncuttable, inputs.periodic, inputs.nowNanos);
        merges.watch(layout, inputs.nowNanos);
        boolean isIdle = inputs.periodic && layout.changes().isEmpty();
        return new Plan(isIdle ? merges.next(layout, inputs.heartbeats, inputs.nowNanos) : layout.changes(), unsettled);
    }

    private static boolean isInPlace(GroupEntry group, GroupLoad load) {
        return group.getCreated()
                && !Split.isUnfinished(group)
                && !group.getShard().hasMerge()
                && Members.isSettled(group)
                && Members.isSameSet(load.voters(), group.getWantedList())
                && load.leader().equals(group.getWanted(0));
    }
}
