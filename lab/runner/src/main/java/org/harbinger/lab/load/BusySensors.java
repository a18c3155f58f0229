package org.harbinger.lab.load;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.CitySensors;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;

/** Picks sensors that the traffic asks about most, each once: for query after query, the nearest one not yet picked. */
public final class BusySensors {
    private static final int TRIES = 20;
    private static final long FAR_MILLIS = 1_000_000_000;

    private final int sensorCount;
    private final Roster roster;
    private final Traffic traffic;
    private final BitSet picked = new BitSet();

    BusySensors(World world) {
        sensorCount = world.city().initialSensors();
        roster = new Roster(new CitySensors(world.city()));
        traffic = new Traffic(world.scenario(), world.city(), 0, FAR_MILLIS, 0, Slot.ONLY);
    }

    /** The next so many, or all that are left, after those that the scenario's events write to. */
    public static int[] besideEvents(World world, int count) {
        BusySensors busy = new BusySensors(world);
        world.scenario().events(Event.Move.class).forEach(move -> busy.pick(move.sensors()));
        world.scenario().events(Event.Reregister.class).forEach(again -> busy.pick(again.sensors()));
        return busy.pick(Math.min(count, busy.sensorCount - busy.picked.cardinality()));
    }

    int[] pick(int count) {
        if (picked.cardinality() + count > sensorCount) {
            throw new IllegalArgumentException("the scenario moves or registers again more sensors than its city has");
        }
        return IntStream.range(0, count).map(_ -> pickOne()).toArray();
    }

    private int pickOne() {
        int sensor = -1;
        for (int tries = 0; sensor < 0 && tries < TRIES && traffic.hasNext(); tries++) {
            Query query = traffic.next().query();
            if (query.area() instanceof Area.Circle) {
                var nearest = roster.scope(query.kind(), query.area(), 0, 0).certainByDistance();
                while (sensor < 0 && nearest.hasNext()) {
                    int candidate = nearest.nextInt();
                    sensor = picked.get(candidate) ? -1 : candidate;
                }
            }
        }
        sensor = sensor < 0 ? picked.nextClearBit(0) : sensor;
        picked.set(sensor);
        return sensor;
    }
}
