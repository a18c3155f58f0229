package org.harbinger.lab.harness;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Extras;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.search.GroupedRows;
import org.harbinger.field.gateway.Transmission;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.City;
import org.harbinger.field.world.PolledHistory;
import org.harbinger.field.world.Sleep;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.Uplinks;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.Blocks;
import org.harbinger.lab.evidence.CitySensors;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.load.CityModels;
import org.harbinger.lab.load.Driver;
import org.harbinger.lab.report.ContactBook;
import org.harbinger.lab.score.FieldTruth;
import org.harbinger.lab.score.Scorer;
import org.harbinger.lab.traffic.Traffic;
import org.jspecify.annotations.Nullable;

/** One run of one kind: the virtual clock, the radio and the books behind a policy's {@link Surroundings}. */
final class Run implements Surroundings {

    private static final long UPLINK_TICK_MILLIS = 1_000;

    private record Task(long atMillis, long order, Runnable action) implements Comparable<Task> {
        @Override
        public int compareTo(Task other) {
            return atMillis != other.atMillis
                    ? Long.compare(atMillis, other.atMillis)
                    : Long.compare(order, other.order);
        }
    }

    private final World field;
    private final Kind kind;
    private final double sampleShare;
    private final long warmUpMillis;
    private final Timeline timeline;
    private final Sleep sleep;
    /** The city's number for each of our sensors, which are in cell order as in a shard. */
    private final int[] inCity;

    private final List<Sensor> sensors;
    private final byte[][] ids;
    private final List<Event.Fault> outages;

    private final RecentContacts recent;
    private final ContactBook contacts;
    private final Scorer scorer;
    private final PriorityQueue<Task> tasks = new PriorityQueue<>();

    /** An answer is built and scored in one step, so one buffer serves all. */
    private Rows rows = new Rows(0);

    private @Nullable Policy policy;
    private long nowMillis;
    private long scheduled;
    private int mostInAnyHour;

    Run(World field, String kindName, double sampleShare, long warmUpMillis) {
        this.warmUpMillis = warmUpMillis;
        this.field = field;
        this.sampleShare = sampleShare;
        City city = field.city();
        kind = CityModels.kindsOf(field).get(field.scenario().kinds().indexOf(kindName));
        sleep = new Sleep(field);
        timeline = Timeline.virtual(field.scenario());
        inCity = IntStream.range(0, city.initialSensors())
                .filter(sensor -> city.kindName(sensor).equals(kindName))
                .boxed()
                .sorted(Comparator.comparingLong(sensor -> Cells.of(city.lat(sensor), city.lon(sensor))))
                .mapToInt(Integer::intValue)
                .toArray();
        sensors = Arrays.stream(inCity).mapToObj(this::registration).toList();
        ids = sensors.stream().map(s -> s.id().getBytes(StandardCharsets.UTF_8)).toArray(byte[][]::new);

        recent = new RecentContacts(city.sensors());
        contacts = new ContactBook(field, timeline);
        outages = field.scenario().events(Event.Fault.class).stream()
                .filter(Event.Fault::isOutage)
                .toList();
        FaultLog faults = new FaultLog();
        outages.forEach(outage -> faults.add(new FaultLog.Entry(
                Event.spelling(outage.action()),
                FaultLog.ALL_SERVERS,
                timeline.unixMillis(outage.atMillis()),
                timeline.unixMillis(outage.endMillis()) + FaultLog.RECOVERY_MILLIS)));
        Roster roster = new Roster(new CitySensors(city));
        scorer = new Scorer(roster, new FieldTruth(field, timeline), recent, faults, timeline.originUnixMillis());
        nowMillis = timeline.unixMillis(-warmUpMillis);
    }

    private Sensor registration(int sensor) {
        City city = field.city();
        return new Sensor(
                        city.id(sensor),
                        kind.name(),
                        city.gatewayId(city.gateway(sensor)),
                        city.lat(sensor),
                        city.lon(sensor),
                        "",
                        field.truth().capacity(sensor),
                        city.readsPerHour(sensor),
                        false)
                .withReadsPerDay(city.readsPerDay(sensor));
    }

    Result play(Policy.Factory factory, boolean hearsChanges) {
        Scenario scenario = field.scenario();
        policy = factory.create(this);
        sendUplinks(policy, hearsChanges);
        Traffic traffic = Traffic.of(scenario, field.city(), warmUpMillis, sampleShare);
        Driver.watchJumps(field, traffic);
        while (traffic.hasNext()) {
            PlannedQuery request = traffic.next();
            if (request.query().kind().equals(kind.name())) {
                advanceTo(timeline.unixMillis(Math.floorDiv(request.atNanos(), 1_000_000)));
                if (isDown()) {
                    scorer.add(new QueryRecord(request, nowMillis, nowMillis, List.of(), true));
                } else {
                    policy.ask(request.query(), new Answering(request));
                }
            }
        }
        advanceTo(timeline.unixMillis(scenario.durationMillis() + 5_000));
        double sensorHours = (double) inCity.length * scenario.durationMillis() / RecentContacts.HOUR_MILLIS;
        var cost = new Result.Cost(sensorHours, contacts.totals(mostInAnyHour));
        return new Result(scorer.score(), Map.of(kind.name(), cost));
    }

    /** Each arrives after its radio's delay, or after an outage if that holds it up. */
    private void sendUplinks(Policy taker, boolean withChanges) {
        if (!field.scenario().hasUplinks()) {
            return;
        }
        int[] ours = new int[field.city().initialSensors()];
        Arrays.fill(ours, -1);
        IntStream.range(0, inCity.length).forEach(sensor -> ours[inCity[sensor]] = sensor);
        Uplinks.Cursor cursor = new Uplinks(field)
                .from(
                        timeline.scenarioMillis(nowMillis),
                        sensor -> ours[sensor] >= 0
                                && (withChanges || field.city().heartbeatSeconds(sensor) == 0));
        every(UPLINK_TICK_MILLIS, () -> {
            if (isDown()) {
                return;
            }
            cursor.advanceTo(timeline.scenarioMillis(nowMillis) + UPLINK_TICK_MILLIS, uplink -> {
                long takenMillis = timeline.unixMillis(uplink.takenMillis());
                if (kind.accepts(uplink.value())) {
                    after(
                            Math.max(0, takenMillis + uplink.delayMillis() - nowMillis),
                            () -> taker.onUplink(ours[uplink.sensor()], uplink.value(), takenMillis));
                }
            });
        });
    }

    private void advanceTo(long millis) {
        for (Task task = tasks.peek(); task != null && task.atMillis <= millis; task = tasks.peek()) {
            tasks.remove();
            nowMillis = task.atMillis;
            task.action.run();
        }
        nowMillis = millis;
    }

    @Override
    public long asleepForMillis(int sensor) {
        int number = inCity[sensor];
        long millis = timeline.scenarioMillis(nowMillis);
        return field.city().sleeps(number) && sleep.awakeForMillis(number, millis) == 0
                ? sleep.nextWakeMillis(number, millis) - millis
                : 0;
    }

    @Override
    public void read(int sensor) {
        int number = inCity[sensor];
        var fate = field.radio().contact(number, timeline.scenarioMillis(nowMillis));
        LoggedContact contact = LoggedContact.of(
                new Transmission(nowMillis, field.city().gateway(number), number, fate.outcome(), 0, fate.value()));
        mostInAnyHour = Math.max(mostInAnyHour, recent.add(contact));
        contacts.add(contact);
        after(fate.delayMillis(), () -> Objects.requireNonNull(policy).onOutcome(sensor, valueOf(fate)));
    }

    private double valueOf(org.harbinger.field.world.ContactOutcome fate) {
        return kind.accepts(fate.value()) ? fate.value() : Double.NaN;
    }

    @Override
    public boolean isDown() {
        long millis = timeline.scenarioMillis(nowMillis);
        for (Event.Fault outage : outages) {
            if (millis >= outage.atMillis() && millis < outage.endMillis()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public Kind kind() {
        return kind;
    }

    @Override
    public List<Sensor> sensors() {
        return sensors;
    }

    @Override
    public List<Gateway> gateways() {
        City city = field.city();
        int[] all = new int[city.gateways()];
        int[] ours = new int[city.gateways()];
        IntStream.range(0, city.initialSensors()).forEach(sensor -> all[city.gateway(sensor)]++);
        Arrays.stream(inCity).forEach(sensor -> ours[city.gateway(sensor)]++);
        double capacity = field.scenario().radio().gatewayReadsPerSecond();
        return IntStream.range(0, all.length)
                .filter(gateway -> ours[gateway] > 0)
                .mapToObj(gateway -> new Gateway(
                        city.gatewayId(gateway), "virtual:1", capacity * ours[gateway] / all[gateway], false))
                .toList();
    }

    @Override
    public void history(int sensor, PolledHistory out) {
        field.truth().history(inCity[sensor], out);
    }

    @Override
    public Timeline timeline() {
        return timeline;
    }

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public void after(long delayMillis, Runnable task) {
        tasks.add(new Task(nowMillis + delayMillis, scheduled++, task));
    }

    @Override
    public double truth(int sensor) {
        return field.truth().value(inCity[sensor], timeline.scenarioMillis(nowMillis));
    }

    private final class Answering implements PolicyAnswer {
        private final PlannedQuery request;
        private final long askedMillis = nowMillis;

        private double expectedMatches;

        Answering(PlannedQuery request) {
            this.request = request;
        }

        @Override
        public boolean isScored() {
            return request.isJudged() && request.atNanos() >= 0;
        }

        @Override
        public void add(int sensor, Label label, float probability) {
            expectedMatches += Float.isNaN(probability) ? 0 : probability;
            if (request.query().mode() == Mode.COUNT) {
                return;
            }
            int row = rows.add(ids[sensor], label, probability);
            if (request.query().mode() == Mode.GROUPS) {
                Sensor own = sensors.get(sensor);
                rows.setTrusted(row); // A baseline's groups go by every forecast.
                rows.setPlace(
                        row,
                        own.lat(),
                        own.lon(),
                        Shape.of(request.query().area()).measure(own.lat(), own.lon()));
                rows.setTexts(row, new byte[0], Blocks.attributes(field, inCity[sensor]));
            }
        }

        @Override
        public void send() {

            if (isScored()) {
                Answer answer = new Answer(rows.counts(), expectedMatches, rows, true, List.of(), null, nowMillis);
                if (request.query().mode() == Mode.GROUPS) {
                    GroupedRows grouped = GroupedRows.of(request.query(), rows, true, _ -> 0);
                    answer = new Answer(
                                    rows.counts(), expectedMatches, grouped.best(), true, List.of(), null, nowMillis)
                            .withExtras(Extras.NONE.withGroups(grouped.groups()));
                }
                scorer.add(QueryRecord.of(request, askedMillis, answer, nowMillis));
                rows = rows.recycle();
            }
        }
    }
}
