package org.harbinger.lab.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Event.Fault;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.lab.evidence.FaultLog;

/** Picks the machines that a scenario's faults strike. */
public final class Victims {
    private final World world;
    private final SplittableRandom random;

    Victims(World world) {
        this.world = world;
        random = new SplittableRandom(world.scenario().seed()).split().split();
    }

    /** Every fault of a run, chosen ahead, for machines that carry out their own. No server is picked twice. */
    public static List<FaultLog.Entry> plan(World world, Timeline timeline, ClusterStatus status) {
        Victims victims = new Victims(world);
        List<String> spared = new ArrayList<>(
                status.servers().stream().map(ClusterStatus.ServerStatus::name).toList());
        List<FaultLog.Entry> plan = new ArrayList<>();
        for (Fault fault : world.scenario().events(Fault.class)) {
            if (fault.atMillis() < world.scenario().durationMillis()) {
                String target = switch (fault.target()) {
                    case ANY_GATEWAY -> world.city().gatewayId(victims.gateway());
                    case ALL_INDEX -> FaultLog.ALL_SERVERS;
                    default -> victims.server(fault.target(), spared, status.groups());
                };
                if (spared.size() > 1) {
                    spared.remove(target);
                }
                long endMillis = fault.atMillis() + fault.lastsMillis().orElse(0) + FaultLog.RECOVERY_MILLIS;
                plan.add(new FaultLog.Entry(
                        Event.spelling(fault.action()),
                        target,
                        timeline.unixMillis(fault.atMillis()),
                        timeline.unixMillis(endMillis)));
            }
        }
        return plan;
    }

    int gateway() {
        return random.nextInt(world.city().gateways());
    }

    /** The fullest server leads the most sensors. The busiest leads the most queries, and among equals is the fullest. */
    String server(Event.Target target, List<String> servers, List<GroupStatus> groups) {
        if (target == Event.Target.ANY_INDEX) {
            return servers.get(random.nextInt(servers.size()));
        }
        Comparator<String> bySensors =
                Comparator.comparingDouble(server -> led(groups, server, group -> (double) group.sensors()));
        Comparator<String> byQueries =
                Comparator.comparingDouble(server -> led(groups, server, GroupStatus::queriesPerSecond));
        return Collections.max(
                servers, target == Event.Target.FULLEST_INDEX ? bySensors : byQueries.thenComparing(bySensors));
    }

    private static double led(List<GroupStatus> groups, String server, ToDoubleFunction<GroupStatus> measure) {
        return groups.stream()
                .filter(group -> group.leader().equals(server))
                .mapToDouble(measure)
                .sum();
    }
}
