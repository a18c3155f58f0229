package org.harbinger.field.world;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.harbinger.field.scenario.DeviceSpec;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Density.Point;

/**
 * Where the sensors, gateways and places of a scenario are. Sensors are numbered: the first {@link #initialSensors()}
 * exist from the start, grouped by gateway, and the rest arrive with {@code register} events. Nine bytes a sensor.
 */
public final class City {
    public static final int UNKNOWN = -1;

    private static final double MIDDLE_LAT = 51.5;
    private static final double MIDDLE_LON = -0.12;
    private static final double METERS_PER_DEGREE_NORTH = Math.toRadians(6_371_008.8);
    private static final double METERS_PER_DEGREE_EAST =
            METERS_PER_DEGREE_NORTH * StrictMath.cos(Math.toRadians(MIDDLE_LAT));

    private final Scenario scenario;
    private final List<String> kindNames;
    private final Luck luck;
    private final Luck devices;
    private final Density density;
    private final GatewayAreas districts;
    private final float[] east;
    private final float[] north;
    private final byte[] kinds;
    private final List<Spot> places;

    /** A position, and the gateway that serves it. */
    public record Spot(double lat, double lon, int gateway) {}

    public City(Scenario scenario) {
        this.scenario = scenario;
        this.kindNames = scenario.kinds();
        this.luck = new Luck(scenario.seed()).about("city");
        this.devices = luck.about("devices");
        SplittableRandom random = luck.stream(0, 0);
        this.density = new Density(scenario.city(), random);
        int sensors = firstRegisteredBy(scenario.events(Event.Register.class).size());
        this.east = new float[sensors];
        this.north = new float[sensors];
        this.kinds = new byte[sensors];
        for (int sensor = 0; sensor < sensors; sensor++) {
            Point point = density.draw(random);
            east[sensor] = point.east();
            north[sensor] = point.north();
            kinds[sensor] = drawKind(random.nextDouble());
        }
        this.districts = new GatewayAreas(east, north, initialSensors(), gateways());
        SplittableRandom placing = luck.about("places").stream(0, 0);
        this.places = Stream.generate(() -> spot(density.draw(placing)))
                .limit(scenario.city().places())
                .toList();
    }

    /** All sensors, those yet to be registered included. */
    public int sensors() {
        return kinds.length;
    }

    public int initialSensors() {
        return scenario.city().sensors();
    }

    /** The first of the consecutive sensors that the scenario's n-th {@code register} event adds, counting from 0. */
    public int firstRegisteredBy(int registerEvent) {
        return scenario.events(Event.Register.class).stream()
                .limit(registerEvent)
                .mapToInt(Event.Register::sensors)
                .reduce(initialSensors(), Math::addExact);
    }

    public String id(int sensor) {
        return "s" + sensor;
    }

    /** The sensor with this id, or {@link #UNKNOWN}. */
    public int sensorOf(CharSequence id) {
        return numberOf(id, 's', sensors());
    }

    /** The sensor's kind, as a position in {@link Scenario#kinds()}. */
    public int kind(int sensor) {
        return kinds[sensor];
    }

    public String kindName(int sensor) {
        return kindNames.get(kinds[sensor]);
    }

    /** The most contacts that the sensor allows in any hour. */
    public int readsPerHour(int sensor) {
        return hasWeakBattery(sensor) ? scenario.city().weakBatteries().readsPerHour() : Scenario.FULL_READS_PER_HOUR;
    }

    /** The most contacts that the sensor allows in any 24 hours, or 0 if it has no such limit. */
    public int readsPerDay(int sensor) {
        DeviceSpec.DailyLimits limits = scenario.city().devices().dailyLimits();
        return devices.unit(sensor, 1) < limits.share() ? limits.readsPerDay() : 0;
    }

    /** 0 unless the sensor sends every change. */
    public int heartbeatSeconds(int sensor) {
        DeviceSpec.Changes changes = scenario.city().devices().changes();
        boolean sends = sensor < initialSensors()
                && devices.unit(sensor, 2) < changes.shares().getOrDefault(kindName(sensor), 0.0);
        return sends ? (int) (changes.heartbeatMillis() / 1000) : 0;
    }

    public boolean sleeps(int sensor) {
        return devices.unit(sensor, 3) < scenario.city().devices().sleepers().share();
    }

    public double lat(int sensor) {
        return degrees(MIDDLE_LAT, north[sensor] / METERS_PER_DEGREE_NORTH);
    }

    public double lon(int sensor) {
        return degrees(MIDDLE_LON, east[sensor] / METERS_PER_DEGREE_EAST);
    }

    /** The gateway that serves the sensor until it moves. */
    public int gateway(int sensor) {
        return sensor < initialSensors()
                ? districts.gatewayOfPoint(sensor)
                : districts.gatewayAt(east[sensor], north[sensor]);
    }

    public int gateways() {
        return scenario.city().gateways();
    }

    public String gatewayId(int gateway) {
        return "g" + gateway;
    }

    /** The gateway with this id, or {@link #UNKNOWN}. */
    public int gatewayOf(CharSequence id) {
        return numberOf(id, 'g', gateways());
    }

    /** Where queries are centred, the most popular first. */
    public List<Spot> places() {
        return places;
    }

    /** Where a sensor goes on its n-th move, from 0: always to another gateway than the last, if there is one. */
    public Spot destination(int sensor, int move) {
        int leaving =
                move == 0 ? gateway(sensor) : destination(sensor, move - 1).gateway();
        SplittableRandom random = luck.about("moves").stream(sensor, move);
        Spot spot;
        do {
            spot = spot(density.draw(random));
        } while (spot.gateway() == leaving && gateways() > 1);
        return spot;
    }

    boolean hasWeakBattery(int sensor) {
        return devices.unit(sensor, 0) < scenario.city().weakBatteries().share();
    }

    boolean isWithin(int sensor, Spot spot, double meters) {
        double eastward = (spot.lon() - MIDDLE_LON) * METERS_PER_DEGREE_EAST - east[sensor];
        double northward = (spot.lat() - MIDDLE_LAT) * METERS_PER_DEGREE_NORTH - north[sensor];
        return eastward * eastward + northward * northward <= meters * meters;
    }

    float eastMeters(int sensor) {
        return east[sensor];
    }

    float northMeters(int sensor) {
        return north[sensor];
    }

    private Spot spot(Point point) {
        return new Spot(
                degrees(MIDDLE_LAT, point.north() / METERS_PER_DEGREE_NORTH),
                degrees(MIDDLE_LON, point.east() / METERS_PER_DEGREE_EAST),
                districts.gatewayAt(point.east(), point.north()));
    }

    private byte drawKind(double unit) {
        List<Scenario.KindShare> mix = scenario.city().mix();
        int kind = 0;
        for (double below = mix.getFirst().share(); unit >= below && kind + 1 < mix.size(); ) {
            below += mix.get(++kind).share();
        }
        return (byte) kind;
    }

    /** Six decimals, about 10 cm, survive every format unchanged. */
    private static double degrees(double middle, double offset) {
        return Math.rint((middle + offset) * 1e6) / 1e6;
    }

    private static int numberOf(CharSequence id, char prefix, int count) {
        int length = id.length();
        if (length < 2 || length > 11 || id.charAt(0) != prefix || (length > 2 && id.charAt(1) == '0')) {
            return UNKNOWN;
        }
        long number = 0;
        for (int i = 1; i < length; i++) {
            int digit = id.charAt(i) - '0';
            if (digit < 0 || digit > 9) {
                return UNKNOWN;
            }
            number = number * 10 + digit;
        }
        return number < count ? (int) number : UNKNOWN;
    }
}
