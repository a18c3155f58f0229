package org.harbinger.lab.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.harbinger.field.world.World;
import org.harbinger.lab.trial.ClusterLayout;
import org.harbinger.lab.trial.Demo;
import org.harbinger.lab.trial.Folders;
import org.harbinger.lab.trial.LocalCluster;
import org.harbinger.server.ClusterFolder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Starts index servers and a simulated city on this machine, to try by hand.",
        footer = "  harbinger demo --dir demo-data")
final class DemoCommand implements Callable<Integer> {
    @Option(names = "--scenario", paramLabel = "FILE", description = "The city. Without it, one of 10,000 sensors.")
    @Nullable
    Path scenario;

    @Option(names = "--traces", paramLabel = "DIR", description = "Recorded traces. Without them, some are generated.")
    @Nullable
    Path traces;

    @Option(names = "--servers", paramLabel = "N", description = "How many index servers.")
    int servers = 3;

    @Option(names = "--port", description = "The first server's HTTP port; the others count up. 0 picks free ones.")
    int port = 8080;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Keeps the data here, and carries on from it next time. Without it, nothing is kept.")
    @Nullable
    Path kept;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path folder = kept == null ? Files.createTempDirectory("harbinger-demo-") : kept;
        try (var _ = Folders.lock(folder)) {
            LocalCluster cluster = start(folder);
            if (kept == null) {
                Runtime.getRuntime().addShutdownHook(new Thread(() -> discard(cluster, folder)));
            }
            Thread.currentThread().join();
        }
        return 0;
    }

    private LocalCluster start(Path folder) throws IOException {
        WorldOptions worldOptions = new WorldOptions();
        worldOptions.file = scenario == null ? Demo.builtInScenario(folder) : scenario;
        worldOptions.tracesFolder = traces;
        boolean fewCores = Runtime.getRuntime().availableProcessors() <= servers + 1;
        List<String> jvmOptions = fewCores ? ClusterLayout.QUICK_START : List.of();
        ClusterLayout layout = new ClusterLayout(
                folder,
                LabMain.class.getName(),
                worldOptions.arguments(),
                servers,
                port,
                List.of(),
                jvmOptions,
                List.of(),
                null);
        Demo demo = new Demo(layout, worldOptions.scenario(), traces != null);
        if (traces == null) {
            System.out.println("No --traces given: the sensors replay generated traces.");
        }
        World world = worldOptions.world();
        if (!Files.exists(ClusterFolder.tokenFile(layout.credentials()))) {
            ClusterFolder.create(layout.credentials());
        }
        return demo.start(world, ClusterFolder.token(layout.credentials()), System.out::println);
    }

    private static void discard(LocalCluster cluster, Path folder) {
        cluster.close();
        try {
            Folders.delete(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
