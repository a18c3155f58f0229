package org.harbinger.transfer;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.api.StationCounts;
import org.harbinger.client.Operator;
import org.jspecify.annotations.Nullable;

/**
 * Loads one file of sensors, once.
 *
 * <p>The file is read twice. The first pass writes nothing, so a damaged or ambiguous file changes nothing. It also
 * notes where the places crowd, and which ids' hashes occur twice. The second pass then finds shared ids exactly while
 * remembering only those rows. A dry run may need further passes: see {@link DeviceRows}.
 */
public final class SensorImport {
    /**
     * The operator's choices.
     *
     * @param kind for rows that have none, as is {@code gateway}
     * @param allowOrigin whether 0,0 is a real place
     * @param allowReplace whether the file may take over the ids of sensors that seem to be others
     * @param attributes the other columns to keep; null for all
     * @param allowedIds true ids that seem to be something else, such as NA or //a
     * @param positive NE, NW, SE or SW, for the hemispheres of positive coordinates; null to go by the file
     */
    public record Options(
            @Nullable String kind,
            @Nullable String gateway,
            boolean allowOrigin,
            boolean allowReplace,
            Swapped swapped,
            boolean dryRun,
            @Nullable List<String> attributes,
            List<String> allowedIds,
            @Nullable String positive) {
        public Options(
                @Nullable String kind,
                @Nullable String gateway,
                boolean allowOrigin,
                boolean allowReplace,
                Swapped swapped,
                boolean dryRun,
                @Nullable List<String> attributes) {
            this(kind, gateway, allowOrigin, allowReplace, swapped, dryRun, attributes, List.of(), null);
        }

        public Options(
                @Nullable String kind,
                @Nullable String gateway,
                boolean allowOrigin,
                boolean allowReplace,
                Swapped swapped,
                boolean dryRun) {
            this(kind, gateway, allowOrigin, allowReplace, swapped, dryRun, null, List.of(), null);
        }
    }

    /** What to do with a row that lies far from the others, but among them once lat and lon are exchanged. */
    public enum Swapped {
        REFUSE,
        EXCHANGE,
        KEEP
    }

    private static final int SWAPPED_SHOWN = 5;

    private record Placed(long line, SensorDraft draft) {}

    private final ClusterRegistry registry;
    private final Options options;
    private final ImportReport report;
    private final Progress progress;
    private final IntSet repeatedHashes = new IntOpenHashSet();
    private final Map<String, Placed> firstOfId = new HashMap<>();
    private final List<Placed> batch = new ArrayList<>();
    private final DoubleSummaryStatistics lats = new DoubleSummaryStatistics();
    private final DoubleSummaryStatistics lons = new DoubleSummaryStatistics();
    private final ExtraColumns extras;
    private final DeviceRows<Placed> devices;
    private final Arrivals arrivals = new Arrivals();
    private final Hemispheres sides;
    private final SwappedCoordinateCheck crowd = new SwappedCoordinateCheck();
    private final List<String> firstSwapped = new ArrayList<>();

    /** The rows that wait for another pass, by their position in the file. */
    private final BitSet putOff = new BitSet();

    private StationCounts counts = StationCounts.BIKES;
    private boolean hasGatewayColumn;
    private int position;
    private long swapped;
    private long rows;
    private long copies;

    public SensorImport(ClusterRegistry registry, Options options, ImportReport report, Progress progress) {
        this(registry, options, report, progress, Runtime.getRuntime().maxMemory() / 4);
    }

    /** A dry run holds rows up to about {@code heldBytes}, which must be positive. */
    SensorImport(ClusterRegistry registry, Options options, ImportReport report, Progress progress, long heldBytes) {
        this.registry = registry;
        this.options = options;
        this.report = report;
        this.progress = progress;
        this.sides = new Hemispheres(options.positive());
        this.devices = new DeviceRows<>(registry, heldBytes);
        this.extras = new ExtraColumns(options.attributes());
    }

    /** Takes each row for a bike-share station, which has a sensor for each of these counts. */
    public SensorImport counting(StationCounts chosen) {
        counts = chosen;
        return this;
    }

    public void run(Source source) throws IOException {
        MarkedIds marked = new MarkedIds(options.allowedIds(), source.idPrefix());
        Source.Contents contents = survey(source, marked);
        contents.describe(report);
        if (!options.dryRun()) {
            arrivals.announce(registry);
        }
        try (Pipeline pipeline = new Pipeline()) {
            source.read(
                    Drafts.REQUIRED, Drafts.OPTIONAL, row -> enqueue(take(row, source.idPrefix(), marked), pipeline));
            endPass(pipeline);
            while (!putOff.isEmpty()) {
                takePutOff(source, pipeline);
            }
            if (!batch.isEmpty()) {
                send(pipeline);
            }
            pipeline.finish();
        }
        report.note("%,d rows: %s", rows, report.totals());
        if (report.accepted() > 0) {
            contents.describeEnd(report);
        }
        extras.describe(report);
        if (copies > 0) {
            report.note("%,d rows repeat an earlier one and were skipped.", copies);
        }
        if (lats.getCount() > 0) {
            report.note(
                    "Places span lat %.4f to %.4f, lon %.4f to %.4f.",
                    lats.getMin(), lats.getMax(), lons.getMin(), lons.getMax());
        }
        if (swapped > 0) {
            report.note(
                    "%,d rows look swapped: far from the others, but among them with lat and lon exchanged.", swapped);
            firstSwapped.forEach(row -> report.note("    %s", row));
            report.note("    They were %s.", options.swapped() == Swapped.EXCHANGE ? "exchanged" : "taken as written");
        }
    }

    private Source.Contents survey(Source source, MarkedIds marked) throws IOException {
        IntSet hashes = new IntOpenHashSet();
        List<SensorDraft> sample = new ArrayList<>();
        Source.Contents contents = source.read(Drafts.REQUIRED, Drafts.OPTIONAL, row -> {
            progress.at("Checking", ++rows, 0);
            hasGatewayColumn |= row.cells().containsKey(Column.GATEWAY);
            try {
                SensorDraft draft = Drafts.of(row, sides, null, options);
                List<SensorDraft> sensors = counts.sensorsOf(draft);
                sensors.forEach(sensor -> arrivals.add(sensor.kind(), sensor.lat(), sensor.lon()));
                marked.note(row, draft);
                if (options.dryRun()) {
                    devices.note(draft);
                }
                crowd.add(draft.lat(), draft.lon());
                if (sample.size() + sensors.size() <= Operator.BATCH_ROWS) {
                    sample.addAll(sensors);
                }
                if (!hashes.add(draft.id().hashCode())) {
                    repeatedHashes.add(draft.id().hashCode());
                }
            } catch (Refusal _) {
                // The second pass reports it.
            }
        });
        sides.requireSettled(contents.prose());
        marked.settle(registry);
        devices.settle();
        if (!options.allowReplace()) {
            IdCollisionCheck.requireFew(
                    sample.stream().map(this::asItWillBeSent).toList(), registry);
        }
        extras.requireChosen(contents);
        return contents;
    }

    private SensorDraft asItWillBeSent(SensorDraft draft) {
        boolean exchanged = options.swapped() == Swapped.EXCHANGE && crowd.looksSwapped(draft.lat(), draft.lon());
        return exchanged ? Drafts.mirrored(draft) : draft;
    }

    /** Each pass takes at least one device. Its rows have been checked and counted already. */
    private void takePutOff(Source source, Pipeline pipeline) throws IOException {
        BitSet due = (BitSet) putOff.clone();
        putOff.clear();
        ExtraColumns uncounted = new ExtraColumns(options.attributes());
        source.read(Drafts.REQUIRED, Drafts.OPTIONAL, row -> {
            if (due.get(++position)) {
                SensorDraft draft = asItWillBeSent(Drafts.of(row, sides, uncounted.of(row), options));
                enqueue(gather(new Placed(row.line(), draft)), pipeline);
            }
        });
        endPass(pipeline);
    }

    private void endPass(Pipeline pipeline) {
        devices.endPass().forEach(together -> enqueue(together, pipeline));
        position = 0;
    }

    private List<Placed> gather(Placed placed) {
        if (devices.putsOff(placed.draft)) {
            putOff.set(position);
            return List.of();
        }
        return devices.add(placed.draft, placed);
    }

    /** Gives the rows that are now to be sent. */
    private List<Placed> take(Row row, String idPrefix, MarkedIds marked) {
        position++;
        Placed placed;
        try {
            placed = new Placed(row.line(), oriented(row, Drafts.of(row, sides, extras.of(row), options)));
            Drafts.requireId(row, idPrefix, options.allowedIds());
            marked.requireTrueId(placed.draft);
            var _ = counts.sensorsOf(placed.draft);
            if (row.open() && !options.allowReplace()) {
                registry.find(List.of(placed.draft.id())).values().forEach(sensor -> Drafts.requireUncut(row, sensor));
            }
        } catch (Refusal why) {
            report.refuse(row, why);
            return List.of();
        }
        String id = placed.draft.id();
        Placed first = repeatedHashes.contains(id.hashCode()) ? firstOfId.putIfAbsent(id, placed) : null;
        if (first == null) {
            lats.accept(placed.draft.lat());
            lons.accept(placed.draft.lon());
            return options.dryRun() ? gather(placed) : List.of(placed);
        } else if (first.draft.equals(placed.draft)) {
            copies++;
        } else {
            report.refuse(
                    row.line(),
                    id,
                    "id is shared with an earlier row that differs",
                    "conflicts with line " + first.line);
        }
        return List.of();
    }

    private void enqueue(List<Placed> together, Pipeline pipeline) {
        if (batch.size() + together.size() * counts.chosen().size() > Operator.BATCH_ROWS) {
            send(pipeline);
        }
        for (Placed row : together) {
            counts.sensorsOf(row.draft).forEach(sensor -> batch.add(new Placed(row.line, sensor)));
        }
    }

    /** An export holds places that a cluster had accepted, so it needs no option to import back. */
    private SensorDraft oriented(Row row, SensorDraft draft) {
        if (!crowd.looksSwapped(draft.lat(), draft.lon())) {
            return draft;
        }
        Refusal.require(
                options.swapped() != Swapped.REFUSE
                        || Column.isExported(row.cells().keySet()),
                "row",
                "is far from the others, but among them with lat and lon exchanged; give --fix-swapped, or --allow-swapped if it is right");
        if (swapped++ < SWAPPED_SHOWN) {
            firstSwapped.add(
                    "line " + row.line() + ", id " + draft.id() + ": lat " + draft.lat() + ", lon " + draft.lon());
        }
        return asItWillBeSent(draft);
    }

    /** A file that does not speak of gateways takes none away, since the source that pushes for a sensor needs it. */
    private List<SensorDraft> withGateways(List<SensorDraft> drafts) {
        if (hasGatewayColumn || options.gateway() != null) {
            return drafts;
        }
        Map<String, Sensor> known =
                registry.find(drafts.stream().map(SensorDraft::id).toList());
        return drafts.stream()
                .map(draft -> {
                    Sensor old = known.get(draft.id());
                    return old == null ? draft : draft.withGateway(old.gateway());
                })
                .toList();
    }

    private void send(Pipeline pipeline) {
        List<SensorDraft> drafts = batch.stream().map(Placed::draft).toList();
        long[] lines = batch.stream().mapToLong(Placed::line).toArray();
        batch.clear();
        pipeline.submit(() -> registry.putSensors(withGateways(drafts), options.dryRun()), verdict -> {
            report.add(IdCollisionCheck.advised(verdict), lines);
            progress.at(
                    "Loading",
                    report.accepted() + report.refused() + copies,
                    rows * counts.chosen().size());
        });
    }
}
