package org.harbinger.lab.trial;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.City;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.load.CityLoader;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.runtime.PrivateFiles;
import org.harbinger.wire.Format;
import tools.jackson.core.JacksonException;

/** A cluster with a city in it and no load, to be tried by hand. On a folder that it has used before, it carries on. */
public final class Demo {
    private static final int VERSION = 1;
    /** A city up to this size is fitted quickly, so that the demo starts soon. */
    private static final int QUICK_SENSORS = 200_000;

    /** What a later start must agree with. The city's clock runs on from {@code originUnixMillis}. */
    record Saved(int version, String city, int servers, long originUnixMillis, boolean loaded) {}

    private final ClusterLayout layout;
    private final Scenario scenario;
    private final Path savedFile;
    private final Saved saved;

    /** Refuses a folder that holds another city, or another number of servers. */
    public Demo(ClusterLayout layout, Scenario scenario, boolean recorded) throws IOException {
        this.layout = layout;
        this.scenario = scenario;
        savedFile = layout.folder().resolve("demo.json");
        String city = scenario.name() + " (seed " + scenario.seed() + ", "
                + scenario.city().sensors() + " sensors, " + scenario.city().gateways() + " gateways, "
                + (recorded ? "recorded" : "generated") + " traces)";
        // History ends a warm-up before the origin, so with this origin it reaches up to now.
        long origin = System.currentTimeMillis() + Scenario.WARM_UP_MILLIS;
        saved = Files.exists(savedFile) ? readSaved() : new Saved(VERSION, city, layout.servers(), origin, false);
        if (saved.version() != VERSION || !saved.city().equals(city) || saved.servers() != layout.servers()) {
            throw new IOException(layout.folder() + " holds " + saved.city() + " on " + saved.servers()
                    + " servers; give the same options again, or another --dir");
        }
    }

    /** Writes the built-in scenario into {@code folder}, where the field can read it too. */
    public static Path builtInScenario(Path folder) throws IOException {
        try (InputStream yaml = Objects.requireNonNull(Demo.class.getResourceAsStream("demo.yaml"))) {
            return Files.write(folder.resolve("demo.yaml"), yaml.readAllBytes());
        }
    }

    /** Starts the processes, loads the city unless it is there, and says how to try it. */
    public LocalCluster start(World world, String token, Consumer<String> out) throws IOException {
        LocalCluster cluster = new LocalCluster(
                layout, scenario, token, saved.originUnixMillis(), false, death -> out.accept(death.getMessage()));
        save(saved.loaded());
        try (HttpCluster http = new HttpCluster(cluster.urls(), token, Format.BINARY, 1)) {
            CityLoader loader = new CityLoader(world, http);
            if (saved.loaded()) {
                out.accept("Carrying on with the sensors, models and ledgers in " + layout.folder());
                cluster.awaitReady();
                loader.putGateways(cluster::gatewayAddress);
            } else {
                out.accept("Loading " + saved.city() + " into " + layout.folder());
                boolean quick = scenario.city().sensors() <= QUICK_SENSORS;
                Fitter.Effort effort = quick ? Fitter.Effort.QUICK : Fitter.Effort.THOROUGH;
                ModelCache models = new ModelCache(world, new Timeline(saved.originUnixMillis()), effort, null);
                cluster.create();
                loader.loadAll(cluster::gatewayAddress, models);
                http.liftAnonymousQuota();
                save(true);
            }
            loader.awaitSettled(0, 60);
        }
        cluster.describe(world.city());
        String url = cluster.urls().getFirst();
        String stormUrl = StormButton.serve(cluster.field());
        out.accept("ready " + url);
        out.accept("  Try:    curl '" + url + exampleSearch(world.city()) + "'");
        out.accept("  Map:    " + url + "/#servers=" + String.join(",", cluster.urls()) + "&storm=" + stormUrl);
        out.accept("  Storm:  curl -X POST " + stormUrl);
        if (cluster.urls().size() >= 3) {
            long pid = cluster.servers().getLast().child().process().pid();
            out.accept("  Fault:  kill -9 " + pid + "    # the last server; then try again");
        }
        out.accept("  Token, servers and their process ids: " + layout.folder().resolve("cluster.json"));
        out.accept("  Ctrl-C stops everything.");
        return cluster;
    }

    private String exampleSearch(City city) {
        City.Spot centre = city.places().getFirst();
        boolean docks = scenario.kinds().contains("bike-dock");
        return "/v1/search?kind=" + (docks ? "bike-dock" : scenario.kinds().getFirst()) + "&lat=" + centre.lat()
                + "&lon=" + centre.lon() + "&radius=2km&gte=" + (docks ? 5 : 1);
    }

    private Saved readSaved() throws IOException {
        try {
            return ReportFiles.JSON.readValue(savedFile, Saved.class);
        } catch (JacksonException e) {
            throw new IOException(savedFile + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    private void save(boolean loaded) throws IOException {
        Saved now = new Saved(VERSION, saved.city(), saved.servers(), saved.originUnixMillis(), loaded);
        PrivateFiles.write(savedFile, ReportFiles.JSON.writeValueAsString(now));
    }
}
