package org.harbinger.lab.traffic;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.City;
import org.harbinger.field.world.Jump;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.evidence.PlannedQuery.Origin;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's requests in order of time: the mix with its surges, the verification queries and the herds. They
 * depend on the seed alone, never on the answers. Each source has its own random numbers, so changing a herd leaves
 * the other queries as they were, and the length of the warm-up leaves the measured ones. Not thread-safe.
 */
public final class Traffic implements Iterator<PlannedQuery> {
    private static final double VERIFICATION_SHARE = 0.001;
    private static final long CENSUS_GAP_NANOS = 20_000_000_000L;
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final Scenario scenario;
    private final QueryPlaces places;
    private final Mix mix;
    private final JumpWatch jumps;
    private final Slot slot;
    private final int sampledClients;
    private final long fromNanos;
    private final long toNanos;
    private final PriorityQueue<Source> sources = new PriorityQueue<>(Comparator.comparingLong(s -> s.dueNanos));
    private final List<Bursts> herds = new ArrayList<>();
    private long nextCensusNanos;

    /**
     * The whole scenario, from one process.
     *
     * @param sampleShare the share of the clients whose answers are checked and scored
     */
    public static Traffic of(Scenario scenario, City city, long warmUpMillis, double sampleShare) {
        return new Traffic(scenario, city, -warmUpMillis, scenario.durationMillis(), sampleShare, Slot.ONLY);
    }

    /** The circle that holds every query of one of a scenario's herds. */
    public static Area.Circle reachOf(Scenario scenario, City city, Event.Herd herd) {
        Traffic traffic = of(scenario, city, 0, 1);
        Bursts bursts = traffic.herds.get(scenario.events(Event.Herd.class).indexOf(herd));
        return traffic.places.circleNear(bursts.place, 0, herd.radiusMeters() + herd.jitterMeters(), bursts.random);
    }

    /** The scenario with another steady rate of queries. */
    public static Scenario atRate(Scenario scenario, double queriesPerSecond) {
        Refusal.require(
                queriesPerSecond > 0 && queriesPerSecond <= 1e7, "--rate", "must be above 0 and at most 10000000");
        Scenario.TrafficSpec own = scenario.traffic();
        return scenario.withTraffic(
                new Scenario.TrafficSpec(queriesPerSecond, own.clients(), own.placeSkew(), own.queries()));
    }

    /** One process's share of the requests between two scenario times. */
    public Traffic(Scenario scenario, City city, long fromMillis, long toMillis, double sampleShare, Slot slot) {
        if (slot.count() > scenario.traffic().clients()) {
            throw new IllegalArgumentException("there are more load processes than the scenario has clients");
        }
        this.scenario = scenario;
        this.slot = slot;
        jumps = new JumpWatch(city);
        places = new QueryPlaces(city, scenario.traffic().placeSkew());
        mix = new Mix(scenario.traffic().queries(), places, city);
        sampledClients = (int) Math.ceil(sampleShare * scenario.traffic().clients());
        fromNanos = fromMillis * NANOS_PER_MILLI;
        toNanos = toMillis * NANOS_PER_MILLI;
        List<Source> all = new ArrayList<>();
        for (Origin origin : List.of(Origin.MIX, Origin.VERIFICATION)) {
            all.add(new Steady(origin, fromNanos, Math.min(0, toNanos)));
            all.add(new Steady(origin, Math.max(0, fromNanos), toNanos));
        }
        for (Event.Herd herd : scenario.events(Event.Herd.class)) {
            herds.add(new Bursts(herd, 2 + herds.size()));
            all.add(herds.getLast());
        }
        all.forEach(this::advance);
    }

    /** Has the answers judged that time a jump. */
    public void watch(Jump jump, int maxAgeSeconds) {
        jumps.add(jump, maxAgeSeconds * 1000L);
    }

    @Override
    public boolean hasNext() {
        return !sources.isEmpty();
    }

    /** When the next request is due. There must be one. */
    public long nextNanos() {
        return Objects.requireNonNull(sources.peek()).dueNanos;
    }

    @Override
    public PlannedQuery next() {
        Source source = sources.poll();
        if (source == null) {
            throw new NoSuchElementException("the traffic has ended");
        }
        PlannedQuery request = source.request();
        advance(source);
        return request;
    }

    private void advance(Source source) {
        do {
            source.dueNanos = source.following();
        } while (source.dueNanos < fromNanos);
        if (source.dueNanos < toNanos) {
            sources.add(source);
        }
    }

    private SplittableRandom random(long source, long part) {
        return new SplittableRandom(new SplittableRandom(scenario.seed()).nextLong() + (source << 32) + part).split();
    }

    /** A stream of requests. */
    private abstract class Source {
        final SplittableRandom random;
        long dueNanos = fromNanos;

        Source(SplittableRandom random) {
            this.random = random;
        }

        /** When the request after the one at {@link #dueNanos} is due. */
        abstract long following();

        abstract PlannedQuery request();

        PlannedQuery from(Query query, Origin origin, int place, @Nullable String app) {
            int ownClients = Math.ceilDiv(scenario.traffic().clients() - slot.index(), slot.count());
            int client = slot.index() + slot.count() * random.nextInt(ownClients);
            boolean leastAsked = query.area() instanceof Area.Circle && places.isLeastAsked(place);
            return new PlannedQuery(dueNanos, client, query, origin, leastAsked, client < sampledClients, app);
        }
    }

    /** Poisson arrivals. They are drawn at the highest rate that surges can reach, and thinned to the current one. */
    private final class Steady extends Source {
        private final Origin origin;
        private final List<Event.Surge> surges = scenario.events(Event.Surge.class);
        private final double highestFactor =
                surges.stream().mapToDouble(surge -> Math.max(1, surge.times())).reduce(1, (a, b) -> a * b);

        private final long endNanos;

        Steady(Origin origin, long startNanos, long endNanos) {
            super(random(origin == Origin.MIX ? 0 : 1, slot.index() + startNanos));
            this.origin = origin;
            this.dueNanos = startNanos;
            this.endNanos = endNanos;
        }

        @Override
        long following() {
            double share = (origin == Origin.MIX ? 1 : VERIFICATION_SHARE) / slot.count();
            double meanGapNanos = 1e9 / (scenario.traffic().queriesPerSecond() * share * highestFactor);
            long atNanos = dueNanos;
            do {
                atNanos += (long) Math.min(1e17, random.nextExponential() * meanGapNanos);
            } while (atNanos < endNanos && random.nextDouble(highestFactor) >= factorAt(atNanos / NANOS_PER_MILLI));
            return atNanos < endNanos ? atNanos : Long.MAX_VALUE;
        }

        private double factorAt(long millis) {
            double factor = 1;
            for (Event.Surge surge : surges) {
                factor *= millis >= surge.atMillis() && millis - surge.atMillis() < surge.lastsMillis()
                        ? surge.times()
                        : 1;
            }
            return factor;
        }

        @Override
        PlannedQuery request() {
            if (origin == Origin.VERIFICATION) {
                int place = places.drawLeastAsked(random);
                return from(Mix.verification(mix.draw(place, random).query()), origin, place, null);
            }
            int place = places.draw(random);
            Mix.Drawn drawn = mix.draw(place, random);
            Query query = drawn.query();
            boolean listsCity = query.mode() == Mode.RELIABLE
                    && query.area() instanceof Area.Everywhere
                    && query.sensors().isEmpty();
            if (listsCity && slot.index() == 0 && dueNanos >= nextCensusNanos) {
                nextCensusNanos = dueNanos + CENSUS_GAP_NANOS;
                return from(query, Origin.CENSUS, place, drawn.app());
            }
            return from(
                    query, jumps.picks(query, dueNanos / NANOS_PER_MILLI) ? Origin.JUMP : origin, place, drawn.app());
        }
    }

    /** A herd: each burst has exactly its number of queries, at random moments, around one place. */
    private final class Bursts extends Source {
        private final Event.Herd herd;
        private final int place;
        private Iterator<Double> moments = List.<Double>of().iterator();
        private int burst = -1;

        Bursts(Event.Herd herd, int number) {
            super(random(number, 1 + slot.index()));
            this.herd = herd;
            place = places.draw(random(number, 0));
        }

        @Override
        long following() {
            int ownQueries = Math.ceilDiv(herd.queries() - slot.index(), slot.count());
            if (!moments.hasNext()) {
                burst++;
                if (ownQueries <= 0 || (burst > 0 && burst * herd.repeatEveryMillis() >= herd.lastsMillis())) {
                    return Long.MAX_VALUE;
                }
                moments = DoubleStream.generate(random::nextDouble)
                        .limit(ownQueries)
                        .sorted()
                        .iterator();
            }
            double millis = (double) (herd.atMillis() + burst * herd.repeatEveryMillis())
                    + moments.next() * (double) herd.overMillis();
            return (long) (millis * NANOS_PER_MILLI);
        }

        @Override
        PlannedQuery request() {
            Area area = places.circleNear(place, herd.jitterMeters(), herd.radiusMeters(), random);
            Range range = new Range(
                    herd.min().orElse(Double.NEGATIVE_INFINITY), herd.max().orElse(Double.POSITIVE_INFINITY));
            return from(Query.of(herd.kind(), area, range, Mode.RELIABLE), Origin.HERD, place, null);
        }
    }
}
