package org.harbinger.lab.cli;

import org.harbinger.api.Refusal;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.Durations;
import org.harbinger.field.world.World;
import org.harbinger.lab.plain.Sending;
import org.harbinger.lab.traffic.Traffic;
import org.harbinger.lab.trial.Trial;
import org.harbinger.wire.Format;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How queries are sent to real servers, shared by {@code trial} and {@code load}. */
final class LoadOptions {
    @Option(names = "--rate", paramLabel = "PER_S", description = "Overrides the scenario's queries a second.")
    @Nullable
    Double rate;

    @Option(names = "--warm-up", description = "How long queries flow before measuring starts; an hour at most.")
    String warmUp = "30s";

    @Option(
            names = "--sample",
            paramLabel = "PER_S",
            description = "Check and score whole clients, as many as send about this many queries a second.")
    double sampledPerSecond = 200;

    @Option(names = "--format", description = "The form of the answers: binary, packed or json.")
    Format format = Format.BINARY;

    @Option(
            names = "--client",
            description =
                    "java, or plain: HTTP/1.1 to a random server, with no routing or retries."
                            + " plain_routed goes to the servers that hold the place. With plain_unqueued, a request that finds every connection busy fails.")
    Sending.Client client = Sending.Client.JAVA;

    // Answers take a fifth of the bytes. Off, since writing 1,074 rows of JSON then takes 278 µs in place of 57. Turn
    // it on to measure apps on a slow network. See journal/query-path.md.
    @Option(names = "--gzip", description = "Ask for compressed answers.")
    boolean gzip;

    @Option(names = "--client-threads", paramLabel = "N", description = "Threads that send and decode.")
    int clientThreads = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

    @Option(names = "--fit", description = "How long to train each kind's model: quick or thorough.")
    Fitter.Effort effort = Fitter.Effort.THOROUGH;

    /** The world, at the chosen rate. */
    World applyTo(World world) {
        return rate == null
                ? world
                : new World(
                        Traffic.atRate(world.scenario(), rate),
                        world.traces(),
                        world.city(),
                        world.truth(),
                        world.radio());
    }

    Trial.Options options(boolean queriesWhileLoading, boolean risingRate) {
        long warmUpMillis = Durations.parseMillis(warmUp);
        Refusal.require(warmUpMillis <= 3_600_000, "--warm-up", "must be an hour at most");
        Refusal.require(sampledPerSecond > 0, "--sample", "must be above 0");
        Refusal.require(clientThreads >= 1, "--client-threads", "must be at least 1");
        Refusal.require(format != Format.GEOJSON, "--format", "must be binary, packed or json");
        return new Trial.Options(
                warmUpMillis,
                sampledPerSecond,
                new Sending(client, format, gzip, clientThreads),
                effort,
                queriesWhileLoading,
                risingRate);
    }
}
