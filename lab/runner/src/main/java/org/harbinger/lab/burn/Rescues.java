package org.harbinger.lab.burn;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.store.FolderOwner;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.rescue.Rescue;
import org.harbinger.index.rescue.StoppedServer;
import org.harbinger.lab.replay.Rig;
import org.harbinger.lab.replay.SimServer;
import org.harbinger.runtime.Disk;
import org.harbinger.sim.Machine;

/** Takes the steps of the {@code rescue} command. The burn's servers have no marks, as under Helm. */
record Rescues(Rig rig, Consumer<String> log) {
    /** @param stopsOldCluster false for a plain backup */
    record Outcome(Backups.Backup file, boolean stopsOldCluster) {}

    /** Rescues retired servers, or makes a plain backup of them if they are too few. It completes on the observer's loop. */
    CompletableFuture<Outcome> of(List<SimServer> survivors) {
        return run(survivors, Rescue.Aim.REPLACE_CLUSTER).exceptionallyCompose(failure -> {
            if (Futures.cause(failure) instanceof Refusal refusal && Rescue.TOO_FEW.equals(refusal.parameter())) {
                log.accept("the rescue is refused, so the operator takes a plain backup: " + refusal.getMessage());
                return run(survivors, Rescue.Aim.PLAIN_BACKUP);
            }
            return CompletableFuture.failedFuture(failure);
        });
    }

    private CompletableFuture<Outcome> run(List<SimServer> survivors, Rescue.Aim aim) {
        List<Machine> booted = new ArrayList<>();
        return Futures.attempt(() -> {
                    try {
                        return Rescue.run(
                                foldersOf(survivors, booted),
                                aim,
                                name -> {
                                    booted.add(rig.unlistedServer("copy of " + name)
                                            .machine());
                                    return booted.getLast().boot();
                                },
                                rig.storageOf(survivors.getFirst()));
                    } catch (IOException failure) {
                        throw new UncheckedIOException(failure);
                    }
                })
                .thenCompose(Backups::of)
                .whenCompleteAsync(
                        (_, _) -> booted.forEach(Machine::crash),
                        rig.simulation().observer().loops().getFirst())
                .thenApply(file -> new Outcome(file, aim == Rescue.Aim.REPLACE_CLUSTER));
    }

    /** The operator leaves out what the command says is no server's folder. */
    private static List<StoppedServer> foldersOf(List<SimServer> survivors, List<Machine> booted) throws IOException {
        List<StoppedServer> folders = new ArrayList<>();
        for (SimServer server : survivors) {
            booted.add(server.machine());
            Disk disk = server.machine().boot().disk();
            if (FolderOwner.of(disk).isPresent()) {
                folders.add(StoppedServer.of(server.name(), disk));
            }
        }
        return folders;
    }
}
