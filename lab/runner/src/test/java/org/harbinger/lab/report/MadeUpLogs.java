package org.harbinger.lab.report;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.field.gateway.ContactLog;
import org.harbinger.field.gateway.Transmission;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.City;
import org.harbinger.field.world.ContactOutcome;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.CitySensors;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.Recorder;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;

/** The logs of a run that never happened, in a folder for each machine. Every sensor is read each ten minutes. */
final class MadeUpLogs {
    private static final long PERIOD_MILLIS = 600_000;
    private static final long WARM_UP_MILLIS = 30_000;
    private static final long FIRST_SEQ = 1L << 40;

    private final World world;
    private final Timeline timeline;
    private final Roster roster;

    MadeUpLogs(World world) {
        this.world = world;
        timeline = Timeline.virtual(world.scenario());
        roster = new Roster(new CitySensors(world.city()));
    }

    void writeField(Path folder, int gateway) throws IOException {
        City city = world.city();
        List<Transmission> rows = new ArrayList<>();
        for (int sensor = 0; sensor < city.initialSensors(); sensor++) {
            for (long millis = readAt(sensor, -WARM_UP_MILLIS);
                    city.gateway(sensor) == gateway && millis < world.scenario().durationMillis();
                    millis += PERIOD_MILLIS) {
                rows.add(new Transmission(
                        timeline.unixMillis(millis),
                        gateway,
                        sensor,
                        ContactOutcome.Outcome.READING,
                        FIRST_SEQ + millis,
                        valueAt(sensor, millis)));
            }
        }
        rows.sort(Comparator.comparingLong(Transmission::unixMillis));
        try (ContactLog log = new ContactLog(folder.resolve("contacts/g" + gateway + ".csv"), city)) {
            rows.forEach(log);
        }
    }

    /** {@code spoil} may change the rows of each judged answer. */
    void writeLoad(Path folder, Slot slot, double sampleShare, Consumer<Rows> spoil) throws IOException {
        Scenario scenario = world.scenario();
        try (Recorder recorder = new Recorder(folder, "load-" + slot.index(), scenario, timeline)) {
            new Traffic(scenario, world.city(), -WARM_UP_MILLIS, scenario.durationMillis(), sampleShare, slot)
                    .forEachRemaining(request -> {
                        long millis = Math.floorDiv(request.atNanos(), 1_000_000);
                        long unixMillis = timeline.unixMillis(millis);
                        recorder.outcome(new Outcome(
                                unixMillis, unixMillis, request.query().waitMillis(), 1000, false, false, true));
                        if (request.isJudged()) {
                            Rows rows = rows(request.query(), millis);
                            spoil.accept(rows);
                            Rows listed = request.query().mode() == Mode.COUNT ? new Rows(0) : rows;
                            recorder.exchange(QueryRecord.of(
                                    request,
                                    unixMillis,
                                    new Answer(
                                            rows.counts(),
                                            rows.counts().predictedMatch(),
                                            listed,
                                            true,
                                            List.of(),
                                            null,
                                            0),
                                    unixMillis));
                        }
                    });
        }
    }

    private Rows rows(Query query, long millis) {
        Rows rows = new Rows(0);
        var scope = roster.scope(query.kind(), query.area(), 0, 0).certainByDistance();
        while (scope.hasNext() && (query.mode() != Mode.TOP || rows.size() < query.limit())) {
            int sensor = scope.nextInt();
            long readMillis = readAt(sensor, millis);
            double value = valueAt(sensor, readMillis);
            byte[] id = world.city().id(sensor).getBytes(StandardCharsets.UTF_8);
            if (query.range().contains(value)) {
                int row =
                        rows.add(id, millis - readMillis < 4000 ? Label.VERIFIED_MATCH : Label.PREDICTED_MATCH, 0.95f);
                rows.setReading(row, value, FIRST_SEQ + readMillis, 0);
                rows.setAgeSeconds(row, (int) ((millis - readMillis) / 1000));
            } else if (query.mode() != Mode.TOP) {
                rows.add(id, Label.REJECTED, 0.05f);
            }
        }
        return rows;
    }

    private static long readAt(int sensor, long millis) {
        return millis - Math.floorMod(millis - 7919L * sensor, PERIOD_MILLIS);
    }

    private double valueAt(int sensor, long millis) {
        double value = world.truth().value(sensor, millis);
        return Double.isNaN(value) ? 0 : value;
    }
}
