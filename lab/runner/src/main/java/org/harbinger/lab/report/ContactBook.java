package org.harbinger.lab.report;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.field.world.City;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.RecentContacts;

/** Counts the contacts made while a run was measured. Not thread-safe. */
public final class ContactBook {
    private static final long REREAD_MILLIS = 5000;
    private static final long MINUTE_MILLIS = 60_000;

    /**
     * The cost of a run.
     *
     * @param peakGatewayLoad the most that one gateway was offered in any five seconds, as a share of its capacity
     * @param rereadWithin5s probes that came within five seconds of an answered one with the same sensor
     */
    public record Totals(
            long total,
            double perSensorHour,
            int mostInAnyHour,
            int peakGatewayPerS,
            double peakGatewayLoad,
            long rereadWithin5s,
            Map<String, Double> perSensorHourByKind,
            List<Integer> byMinute) {}

    private final World world;
    private final Timeline timeline;
    private final long[] byKind;
    private final int[] byMinute;
    private final int[][] byGatewaySecond;
    private final long[] lastAnsweredMillis;
    private final GatewayLoad offered;
    /** What was sent was offered, even if the log of offers is missing. */
    private final GatewayLoad sent;

    private long rereads;

    public ContactBook(World world, Timeline timeline) {
        this.world = world;
        this.timeline = timeline;
        long durationMillis = world.scenario().durationMillis();
        byKind = new long[world.scenario().kinds().size()];
        byMinute = new int[(int) Math.ceilDiv(durationMillis, MINUTE_MILLIS)];
        byGatewaySecond = new int[world.city().gateways()][(int) Math.ceilDiv(durationMillis, 1000)];
        offered = new GatewayLoad(world.city().gateways());
        sent = new GatewayLoad(world.city().gateways());
        lastAnsweredMillis = new long[world.city().sensors()];
    }

    public void add(LoggedContact contact) {
        long millis = timeline.scenarioMillis(contact.timeMillis());
        if (millis >= 0 && millis < world.scenario().durationMillis()) {
            byKind[world.city().kind(contact.sensor())]++;
            byMinute[(int) (millis / MINUTE_MILLIS)]++;
            byGatewaySecond[contact.gateway()][(int) (millis / 1000)]++;
            sent.add(contact.gateway(), millis);
            rereads += contact.timeMillis() - lastAnsweredMillis[contact.sensor()] < REREAD_MILLIS ? 1 : 0;
        }
        if (contact.answered()) {
            lastAnsweredMillis[contact.sensor()] = contact.timeMillis();
        }
    }

    void addOffer(int gateway, long unixMillis) {
        long millis = timeline.scenarioMillis(unixMillis);
        if (millis >= 0 && millis < world.scenario().durationMillis()) {
            offered.add(gateway, millis);
        }
    }

    /** Rates are per sensor that was there from the start. */
    public Totals totals(int mostInAnyHour) {
        City city = world.city();
        double hours = (double) world.scenario().durationMillis() / RecentContacts.HOUR_MILLIS;
        int[] sensorsByKind = new int[byKind.length];
        for (int sensor = 0; sensor < city.initialSensors(); sensor++) {
            sensorsByKind[city.kind(sensor)]++;
        }
        Map<String, Double> rates = new TreeMap<>();
        for (int kind = 0; kind < byKind.length; kind++) {
            rates.put(world.scenario().kinds().get(kind), byKind[kind] / (Math.max(1, sensorsByKind[kind]) * hours));
        }
        long total = Arrays.stream(byKind).sum();

        return new Totals(
                total,
                total / (city.initialSensors() * hours),
                mostInAnyHour,
                Arrays.stream(byGatewaySecond)
                        .flatMapToInt(Arrays::stream)
                        .max()
                        .orElse(0),
                Math.max(offered.peakPerSecond(), sent.peakPerSecond())
                        / world.scenario().radio().gatewayReadsPerSecond(),
                rereads,
                rates,
                Arrays.stream(byMinute).boxed().toList());
    }
}
