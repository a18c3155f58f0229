package org.harbinger.gateway.gbfs;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.harbinger.api.Coverage;
import org.harbinger.api.Refusal;
import org.harbinger.api.StationCounts;
import org.harbinger.api.StationCounts.Count;
import org.harbinger.client.Pusher;
import org.harbinger.gateway.push.CoverageStatements;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows one feed. It fetches each of its files once for each {@code ttl}, and passes on what they say. For one thread. */
public final class FeedFollower {
    private static final Logger LOG = LoggerFactory.getLogger(FeedFollower.class);

    /** A failed fetch is repeated after the ttl, or after this if that is sooner. */
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(30);

    private static final Duration FIRST_RETRY_PAUSE = Duration.ofSeconds(2);

    /** So that a cluster with millions of other sensors does not hold up the counts. */
    private static final int MOST_PAGES_AT_ONCE = 10;

    private record Links(
            URI status, URI information, @Nullable URI types) {}

    private final FeedClient client;
    private final @Nullable StationRegistrar registrar;
    private final String idPrefix;
    private final @Nullable Duration chosenTtl;
    private final Pusher pusher;
    private final String gateway;
    private final Uploader uploader;
    private final CoverageStatements coverages;
    private final Clock clock;
    private final StationCounts counts;
    private final VehicleTypes types = new VehicleTypes(Duration.ofSeconds(3));
    private final List<StationReadings> readings;

    /** Null until {@code gbfs.json} has been read, and after any failure, since the publisher may have moved its files. */
    private @Nullable Links links;

    private Duration statusTtl = FIRST_RETRY_PAUSE;
    private Set<String> lastStations = Set.of();

    /** The sensors that may be pushed to, if there is a registrar. */
    private Set<String> registered = Set.of();

    private long informationDueNanos;

    /** Until then the publisher has asked not to be asked for {@code station_information}. */
    private long informationAllowedNanos;

    /** How soon that file is fetched again while it lacks a station. It doubles, since some feeds always do. */
    private Duration gapPause = RETRY_PAUSE;

    private long recheckDueNanos;
    private boolean hasWorked;
    private @Nullable String listingCursor;
    private final Set<String> listedGateways = new HashSet<>();

    /**
     * @param registrar null to register nothing
     * @param chosenTtl takes the place of the one in {@code station_status}, unless it is null
     * @param pusher the one that {@code uploader} saves through
     * @param gateway empty for the one that the key pushes for
     */
    public FeedFollower(
            FeedClient client,
            @Nullable StationRegistrar registrar,
            String idPrefix,
            StationCounts counts,
            @Nullable Duration chosenTtl,
            Pusher pusher,
            String gateway,
            Uploader uploader,
            Clock clock) {
        this.pusher = pusher;
        this.gateway = gateway;
        this.coverages = new CoverageStatements(coverage -> pusher.cover(gateway, coverage), clock);
        this.client = client;
        this.registrar = registrar;
        this.idPrefix = idPrefix;
        this.counts = counts;
        this.readings = counts.chosen().stream()
                .map(count -> new StationReadings(new Counter(count, types)))
                .toList();
        this.chosenTtl = chosenTtl;
        this.uploader = uploader;
        this.clock = clock;
        this.informationDueNanos = clock.monotonicNanos();
        this.informationAllowedNanos = informationDueNanos;
        this.recheckDueNanos = informationDueNanos;
    }

    /**
     * Runs until it is interrupted, and calls {@code onReady} once the first copy is saved.
     *
     * @throws IOException if the feed has a lasting flaw before that. Afterwards, any trouble is taken to pass.
     */
    public void run(Runnable onReady) throws IOException, InterruptedException {
        while (true) {
            Duration pause;
            try {
                boolean isFirst = !hasWorked;
                pause = round();
                if (isFirst) {
                    onReady.run();
                }
            } catch (FeedException failure) {
                if (!hasWorked && !failure.mayPass()) {
                    throw failure;
                }
                links = null;
                pause = Collections.max(
                        List.of(failure.retryAfter(), Collections.min(List.of(statusTtl, RETRY_PAUSE))));
                LOG.warn("{}. Trying again in {} s", failure.getMessage(), pause.toSeconds());
            }
            Thread.sleep(pause);
        }
    }

    /** Fetches and saves one copy of {@code station_status}, and gives the time left until the next is due. */
    public Duration round() throws FeedException, InterruptedException {
        try {
            return saveCopy();
        } catch (FeedException failure) {
            // A publisher that cannot be reached has said nothing, and its counts grow old.
            if (!failure.mayPass()) {
                uploader.save(readings.stream()
                        .flatMap(ofCount -> ofCount.doubtAll().stream())
                        .toList());
            }
            throw failure;
        }
    }

    private Duration saveCopy() throws FeedException, InterruptedException {
        FeedFile status = null;
        if (links == null) {
            FeedFile first = client.fetch(client.start(), counts);
            links = linksOf(first);
            status = links.status.equals(client.start()) ? first : null;
        }
        status = status == null ? client.fetch(links.status, counts) : status;
        long fetchedNanos = clock.monotonicNanos();
        long fetchedMillis = clock.wallMillis();
        statusTtl = Objects.requireNonNullElse(chosenTtl, status.ttl());
        Map<String, Station> stations = status.stations(uploader::refuse);
        if (registrar != null) {
            register(registrar, links.information, stations.keySet());
        }
        lastStations = Set.copyOf(stations.keySet());
        if (countsVehicles()) {
            URI url = links.types;
            types.refresh(stations.values(), () -> fetchTypes(url), fetchedNanos);
        }
        List<Uploader.Entry> entries = new ArrayList<>();
        for (StationReadings ofCount : readings) {
            entries.addAll(ofCount.read(
                    status, stations, id -> sensorOf(ofCount.count(), id), fetchedMillis, uploader::refuse));
        }
        uploader.save(entries);
        hasWorked = true;
        long absenceMillis = readings.getFirst().absenceMillis();
        if (absenceMillis > 0) {
            doubtStationsThatLeftBeforeTheStart(absenceMillis);
        }
        stateCoverage();
        return statusTtl.minusNanos(clock.monotonicNanos() - fetchedNanos);
    }

    private boolean countsVehicles() {
        return counts.chosen().contains(Count.BIKES) || counts.chosen().contains(Count.EBIKES);
    }

    private FeedFile fetchTypes(@Nullable URI url) throws FeedException, InterruptedException {
        if (url == null) {
            throw new FeedException(client.start(), "lists no " + VehicleTypes.FILE);
        }
        return client.fetch(url, counts);
    }

    /** Null if the station's count must not be pushed. */
    private @Nullable String sensorOf(Count count, String station) {
        String sensor = count.sensorOf(idPrefix + station);
        return isApart(station) && (registrar == null || registered.contains(sensor)) ? sensor : null;
    }

    private boolean isApart(String station) {
        try {
            counts.requireApart(idPrefix + station);
            return true;
        } catch (Refusal why) {
            uploader.refuse("Station " + station, "names no sensor: its " + why.getMessage());
            return false;
        }
    }

    /** Each copy states every station, so one that was not fetched leaves no break. A copy may be a ttl old when it is fetched. */
    private void stateCoverage() {
        long throughMillis = readings.getFirst().statedThroughMillis();
        if (throughMillis > 0) {
            coverages.accept(new Coverage(
                    1, throughMillis, 0, Math.min(2 * statusTtl.toMillis(), Coverage.LONGEST_STATED_LAG_MILLIS)));
        }
    }

    /** Goes through the sensors of this gateway, and of each other that has some of the stations, once in a process's life. */
    private void doubtStationsThatLeftBeforeTheStart(long absenceMillis) throws InterruptedException {
        try {
            for (int pages = 0; pages < MOST_PAGES_AT_ONCE; pages++) {
                String listed = Stream.concat(
                                Stream.of(gateway),
                                registrar == null ? Stream.empty() : registrar.otherGateways().stream())
                        .filter(any -> !listedGateways.contains(any))
                        .findFirst()
                        .orElse(null);
                if (listed == null) {
                    return;
                }
                Pusher.SensorIds page = pusher.sensorIds(listed, listingCursor).join();
                Set<String> absent = new TreeSet<>(page.ids());
                absent.removeIf(
                        id -> counts.chosen().stream().noneMatch(count -> id.startsWith(count.sensorOf(idPrefix))));
                if (!absent.isEmpty()) {
                    lastStations.forEach(id -> counts.chosen().stream()
                            .map(count -> sensorOf(count, id))
                            .filter(Objects::nonNull)
                            .forEach(absent::remove));
                }
                if (registrar != null && !listed.equals(gateway)) {
                    absent.retainAll(registrar.likeStations(absent, idPrefix));
                }
                uploader.save(absent.stream()
                        .map(sensor -> StationReadings.doubt(sensor, sensor, absenceMillis))
                        .toList());
                listingCursor = page.nextCursor();
                if (listingCursor == null) {
                    listedGateways.add(listed);
                }
            }
        } catch (CompletionException failure) {
            carryOnAfter(failure);
        }
    }

    /** {@code station_information} often has a ttl of a day, and a station should not wait that long. */
    private boolean hasNewStation(Set<String> stations) {
        return stations.stream()
                .anyMatch(id -> !lastStations.contains(id)
                        && counts.chosen().stream().anyMatch(count -> sensorOf(count, id) == null));
    }

    /** The cluster changes while the feed does not: a refusal may pass, and a restore may lose a station. */
    private void register(StationRegistrar registrar, URI information, Set<String> withStatus)
            throws FeedException, InterruptedException {
        boolean hasNew = hasNewStation(withStatus);
        if (hasNew) {
            gapPause = RETRY_PAUSE;
            informationDueNanos = informationAllowedNanos;
        }
        if (clock.monotonicNanos() - informationDueNanos >= 0) {
            Duration pause = describe(registrar, information, withStatus);
            informationDueNanos = clock.monotonicNanos() + pause.toNanos();
        } else if (!hasNew && clock.monotonicNanos() - recheckDueNanos < 0) {
            return;
        } else {
            recheckDueNanos = clock.monotonicNanos() + RETRY_PAUSE.toNanos();
        }
        try {
            if (!hasWorked) {
                registrar.prepare();
            }
            registered = registrar.register(withStatus, idPrefix, uploader::refuse);
        } catch (CompletionException failure) {
            carryOnAfter(failure);
        }
    }

    /** Fetches {@code station_information}, and gives the time until that is due again. */
    private Duration describe(StationRegistrar registrar, URI url, Set<String> withStatus)
            throws FeedException, InterruptedException {
        try {
            FeedFile information = client.fetch(url, counts);
            Map<String, Station> stations = information.stations(uploader::refuse);
            registrar.describe(stations, withStatus, idPrefix, uploader::refuse);
            Set<String> unlisted = new TreeSet<>(withStatus);
            information.entries().forEach(entry -> unlisted.remove(entry.id()));
            unlisted.forEach(id -> uploader.refuse("Station " + id, "is not in " + FeedFile.INFORMATION));
            if (registrar.describesAll(withStatus)) {
                return information.ttl();
            }
            Duration pause = Collections.min(List.of(gapPause, information.ttl()));
            gapPause = pause.multipliedBy(2);
            return pause;
        } catch (FeedException failure) {
            carryOnAfter(failure);
            informationAllowedNanos =
                    clock.monotonicNanos() + failure.retryAfter().toNanos();
            return Collections.max(List.of(RETRY_PAUSE, failure.retryAfter()));
        }
    }

    /** Once the feed has worked, such a failure must not hold up the readings of the stations that are registered. */
    private <E extends Exception> void carryOnAfter(E failure) throws E {
        if (!hasWorked) {
            throw failure;
        }
        LOG.warn("Cannot bring the stations up to date: {}", failure.getMessage());
    }

    /** The operator may have named {@code gbfs.json}, or either of the two files, which then lie side by side. */
    private Links linksOf(FeedFile first) throws FeedException {
        if (first.hasStations()) {
            String url = client.start().toString();
            return new Links(
                    URI.create(url.replace(FeedFile.INFORMATION, FeedFile.STATUS)),
                    URI.create(url.replace(FeedFile.STATUS, FeedFile.INFORMATION)),
                    URI.create(url.replace(FeedFile.STATUS, VehicleTypes.FILE)
                            .replace(FeedFile.INFORMATION, VehicleTypes.FILE)));
        }
        if (countsVehicles() && first.link(VehicleTypes.FILE).isPresent()) {
            types.expect();
        }
        return new Links(
                link(first, FeedFile.STATUS),
                link(first, FeedFile.INFORMATION),
                countsVehicles() ? first.link(VehicleTypes.FILE).orElse(null) : null);
    }

    private static URI link(FeedFile discovery, String name) throws FeedException {
        return discovery
                .link(name)
                .orElseThrow(() -> new FeedException(
                        discovery.url(), "lists no " + name + "; give the gbfs.json of a system that has stations"));
    }
}
