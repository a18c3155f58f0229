package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.harbinger.index.rescue.Rescue;
import org.harbinger.index.rescue.Rescued;
import org.harbinger.index.rescue.StoppedServer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rescue",
        description = "Turns stopped servers' data folders into a backup, when too few servers are left to recover."
                + " It works on copies and calls no other machine. It notes the rescue in each folder, which keeps the old"
                + " cluster from starting again. Restore the file into a new cluster.",
        footer = "  harbinger rescue data/s1 data/s2 --out rescued.jsonl.gz")
final class RescueCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", arity = "1..*", description = "The data folder of each server that is left.")
    List<Path> folders = new ArrayList<>();

    @Option(names = "--out", paramLabel = "FILE", description = "A new file. The copies are made beside it.")
    @Nullable
    Path out;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "A folder with these servers' generation-NAME files, which get the note too. Repeat it.")
    List<Path> credentials = new ArrayList<>(List.of(Path.of("credentials")));

    // Lets servers with read-only credentials be rescued; there is no gain to measure. Off, since a generation file
    // without the note vouches for the old cluster once its server's folder is emptied. See journal/rescue.md.
    @Option(
            names = "--no-generation-files",
            description = "The servers have no such files, as under Helm, or those were destroyed with their machines.")
    boolean noGenerationFiles;

    @Option(
            names = "--note-only",
            description =
                    "Only note the rescue. Run this on a server's own machine before you copy its folder elsewhere.")
    boolean noteOnly;

    // Saves the data of a single folder; there is no gain to measure. Off, since the old cluster can then start again
    // beside its successor. Turn it on if no second folder is left. See journal/rescue.md.
    @Option(
            names = "--as-plain-backup",
            description = "Take any folders and leave no note. As after any backup, the old cluster can start again.")
    boolean asPlainBackup;

    @Override
    public Integer call() throws IOException {
        BadUsage.unless(noteOnly == (out == null), "--out", "or --note-only is needed, and not both");
        BadUsage.unless(!(noteOnly && asPlainBackup), "--as-plain-backup", "leaves no note, so it needs --out");
        if (out != null && Files.exists(out, LinkOption.NOFOLLOW_LINKS)) {
            throw new IOException(out + " exists, and a backup never replaces a file");
        }
        try (StoppedFolders stopped = new StoppedFolders(folders)) {
            List<StoppedServer> servers =
                    asPlainBackup ? stopped.servers() : stopped.withMarks(credentials, !noGenerationFiles);
            if (out != null) {
                rescue(stopped, servers, out);
                return 0;
            }
            for (StoppedServer server : servers) {
                server.note().join();
                System.out.println("Noted the rescue for " + server.name() + ", in " + server.title() + ".");
            }
            return 0;
        }
    }

    private void rescue(StoppedFolders stopped, List<StoppedServer> servers, Path file) throws IOException {
        try (RescueCopies copies = new RescueCopies(file, servers.size(), stopped.bytesToCopy())) {
            System.out.println("Running copies of "
                    + String.join(
                            ", ", servers.stream().map(StoppedServer::name).toList())
                    + ". This takes about a minute, and more for a large cluster.");
            Rescue.Aim aim = asPlainBackup ? Rescue.Aim.PLAIN_BACKUP : Rescue.Aim.REPLACE_CLUSTER;
            Rescued rescued = Rescue.run(servers, aim, copies::start).join();
            rescued.report().forEach(System.out::println);
            BackupFile.Rescue note = new BackupFile.Rescue(rescued.lacksSensors(), rescued.seqFloor());
            BackupFile.Moment moment = new BackupFile.Moment(
                    rescued.found().epoch(), rescued.found().tickets().getTo());
            long sensors = copies.asOperator(
                    rescued,
                    operator -> BackupCommand.save(
                            operator, file, origin -> origin.ofRescue(stopped.credentialsId(), note, moment)));
            System.out.println("Saved " + sensors + " sensors in " + file + ".");
            System.out.println(
                    asPlainBackup
                            ? "This is a plain backup: nothing keeps the old cluster from starting again. Before a new cluster"
                                    + " takes its place, make sure that none of its servers can ever start on its data folder."
                            : "The old cluster now waits if it starts again, but nothing has stopped a server that still runs."
                                    + " Restore the file into a new cluster, with credentials from a new `harbinger init`.");
            if (rescued.lacksSensors()) {
                System.out.println("Sensors are missing from the file. " + RestoreCommand.WAY_TO_COMPLETE_RESCUE);
            }
        }
    }
}
