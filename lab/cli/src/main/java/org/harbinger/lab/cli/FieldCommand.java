package org.harbinger.lab.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.harbinger.field.gateway.FieldProcess;
import org.harbinger.field.gateway.GatewaySlice;
import org.harbinger.field.world.World;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "field",
        description = "Runs gateways of a simulated city, whose sensors replay traces.",
        footer = "  harbinger field scenarios/every-fault.yaml --credentials secrets --dir run --gateways 0-1")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class FieldCommand implements Callable<Integer> {
    private static final int GATEWAYS_PER_THREAD = 100;

    @Spec
    CommandSpec spec;

    @Mixin
    WorldOptions worldOptions;

    @Option(names = "--credentials", required = true, paramLabel = "DIR", description = "The cluster's credentials.")
    Path credentials;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Contacts are logged in DIR/contacts.")
    Path folder;

    @Option(names = "--gateways", paramLabel = "FROM-TO", description = "Runs only these gateways, ends included.")
    @Nullable
    String gateways;

    @Option(names = "--host", description = "The address to listen on.")
    String host = "127.0.0.1";

    @Option(names = "--base-port", description = "Gateway n listens on this port plus n; 0 picks free ports.")
    int basePort = 9000;

    @Option(
            names = "--origin",
            paramLabel = "UNIX_MS",
            description = "When the scenario starts; give every process of a city the same."
                    + " Default: as last time in DIR, or now.")
    @Nullable
    Long originUnixMillis;

    // Lets a parent process steer the field and end it; there is no gain to measure. Off, since a field with no input
    // would stop at once. Turn it on when a program starts it. See journal/lab.md.
    @Option(names = "--control", description = "Takes commands from standard input, and stops when that closes.")
    boolean control;

    @Override
    public Integer call() throws IOException, InterruptedException {
        GatewaySlice slice =
                GatewaySlice.parse(gateways, worldOptions.scenario().city().gateways(), host, basePort);
        Credentials secrets = Credentials.load(credentials, Role.GATEWAY);
        World world = worldOptions.world();
        int threads = Math.min(
                Math.ceilDiv(slice.size(), GATEWAYS_PER_THREAD),
                Runtime.getRuntime().availableProcessors());
        OptionalLong origin = originUnixMillis == null ? OptionalLong.empty() : OptionalLong.of(originUnixMillis);
        try (RealHost real = RealHost.startWithoutDisk(threads, secrets);
                FieldProcess process = FieldProcess.start(world, slice, origin, folder, real)) {
            Runtime.getRuntime().addShutdownHook(new Thread(process::close));
            PrintWriter out = spec.commandLine().getOut();
            if (!world.traces().recorded()) {
                spec.commandLine().getErr().println("No --traces given: replaying generated traces.");
            }
            process.gateways().forEach((id, gateway) -> out.println("gateway " + id + " " + gateway.address()));
            out.println("ready");
            if (control) {
                new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                        .lines()
                        .forEach(line -> out.println(process.control().execute(line)));
            } else {
                new CountDownLatch(1).await();
            }
        }
        return 0;
    }
}
