package org.harbinger.lab.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Kind;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.evidence.Write;
import org.harbinger.lab.traffic.Traffic;
import org.jspecify.annotations.Nullable;

/**
 * Plays a scenario on a cluster that holds its city. A whole run is {@link CityLoader}, then this, then {@link Audit}
 * with the radio off. Storms are the field's own affair.
 */
public final class Driver {
    private Driver() {}

    /**
     * Starts the traffic, the uplinks, the operator's events and the faults. Call it as the warm-up begins.
     *
     * @param machines null to leave faults to someone else
     * @return the acknowledged writes, once the scenario's time is up and everything under way has ended
     */
    public static CompletableFuture<List<Write>> play(
            World world,
            Schedule schedule,
            Traffic traffic,
            CityModels models,
            @Nullable Machines machines,
            Witness witness) {
        watchJumps(world, traffic);
        CompletableFuture<List<Write>> writes = new RegistryEvents(world, schedule, models, witness).start();
        CompletableFuture<Void> faults = machines == null
                ? CompletableFuture.allOf()
                : CompletableFuture.supplyAsync(
                                () -> new FaultEvents(world, schedule, machines, witness).start(),
                                schedule.cluster().loop())
                        .thenCompose(ended -> ended);
        UplinkSender.start(world, schedule, witness);
        CompletableFuture<Void> queries = QuerySender.send(schedule, traffic, witness);
        CompletableFuture<Void> timeUp = schedule.at(world.scenario().durationMillis());
        return CompletableFuture.allOf(faults, queries, timeUp).thenCompose(_ -> writes);
    }

    /** Has the traffic pick out the queries that time the world's jumps. */
    public static void watchJumps(World world, Traffic traffic) {
        List<Kind> kinds = CityModels.kindsOf(world);
        world.truth()
                .jumps()
                .forEach(jump -> traffic.watch(
                        jump, kinds.get(world.city().kind(jump.sensor())).maxAgeSecondsAt(Kind.FASTEST_POLL_SECONDS)));
    }
}
