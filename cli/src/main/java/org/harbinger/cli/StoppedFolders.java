package org.harbinger.cli;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.index.metadata.GenerationMark;
import org.harbinger.index.metadata.RescueNote;
import org.harbinger.index.rescue.Rescue;
import org.harbinger.index.rescue.StoppedServer;
import org.harbinger.runtime.FileDisk;
import org.jspecify.annotations.Nullable;

/** Data folders of one cluster, on which no server can start until this is closed. */
final class StoppedFolders implements Closeable {
    private final List<FileDisk> disks = new ArrayList<>();
    private final List<StoppedServer> servers = new ArrayList<>();
    private @Nullable String credentialsId;
    private long bytesToCopy;

    /** Changes nothing in them. Refuses a folder that is in use, is no server's, or is of another cluster than the rest. */
    StoppedFolders(List<Path> folders) throws IOException {
        try {
            for (Path folder : folders) {
                add(folder);
            }
            Rescue.requireOneCluster(servers);
        } catch (IOException | RuntimeException refused) {
            close();
            throw refused;
        }
    }

    private void add(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new IOException("there is no folder " + folder);
        }
        for (StoppedServer earlier : servers) {
            if (Files.isSameFile(folder, Path.of(earlier.title()))) {
                throw new IOException(folder + " is given twice");
            }
        }
        FileDisk disk = FileDisk.openStopped(folder);
        disks.add(disk);
        servers.add(StoppedServer.of(folder.toString(), disk));
        String owner = disk.credentialsId().orElse(credentialsId);
        if (credentialsId != null && !credentialsId.equals(owner)) {
            throw new IOException(servers.getFirst().title() + " and " + folder + " are of two different clusters");
        }
        credentialsId = owner;
        for (String file : disk.list()) {
            bytesToCopy += StoppedServer.isCopied(file) ? Files.size(folder.resolve(file)) : 0;
        }
    }

    List<StoppedServer> servers() {
        return List.copyOf(servers);
    }

    /**
     * The servers, with the marks that they have in any of these folders of credentials.
     *
     * @param required whether to refuse a server that has none there, unless its rescue has been noted already
     */
    List<StoppedServer> withMarks(List<Path> credentials, boolean required) throws IOException {
        List<StoppedServer> marked = new ArrayList<>();
        for (StoppedServer server : servers) {
            List<GenerationMark> marks = new ArrayList<>();
            for (Path folder : credentials) {
                GenerationMark mark = new GenerationMarkFile(folder, server.name());
                ClusterGeneration last = mark.read();
                if (last != null && last.cluster() == server.owner().cluster()) {
                    marks.add(mark);
                }
            }
            // The only server of a cluster has no mark, and no other server that one could mislead.
            boolean hasPeers = server.owner().addresses().size() != 1;
            if (required && hasPeers && marks.isEmpty() && !RescueNote.isIn(server.folder())) {
                throw new IOException(
                        "cannot read this cluster's file generation-" + server.name() + " in " + credentials
                                + ", which must get the note too. Name the folder that has it with --credentials. If it is on"
                                + " another machine, run `harbinger rescue --note-only` there, and copy the data folder again."
                                + " If the server has no such file, as under Helm or before 0.4.0, add --no-generation-files");
            }
            marked.add(server.withMarks(marks));
        }
        return marked;
    }

    /** The id of the credentials that they were used with; null if no folder says. */
    @Nullable
    String credentialsId() {
        return credentialsId;
    }

    long bytesToCopy() {
        return bytesToCopy;
    }

    @Override
    public void close() throws IOException {
        for (FileDisk disk : disks) {
            disk.close();
        }
    }
}
