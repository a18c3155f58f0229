package org.harbinger.index.rescue;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.store.FolderOwner;
import org.harbinger.index.metadata.GenerationMark;
import org.harbinger.index.metadata.RescueNote;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;

/**
 * The data folder of a server that does not run.
 *
 * @param title what the operator calls the folder
 * @param marks the server's marks that are at hand, which get the note too
 */
public record StoppedServer(String title, Disk folder, FolderOwner owner, List<GenerationMark> marks) {
    /** Refuses a folder that is no server's. */
    public static StoppedServer of(String title, Disk folder) throws IOException {
        FolderOwner owner = FolderOwner.of(folder)
                .orElseThrow(() -> new Refusal(
                        Refusal.Code.INVALID,
                        title + " is not a server's data folder: its file 'server' is missing or damaged"));
        return new StoppedServer(title, folder, owner, List.of());
    }

    public StoppedServer withMarks(List<GenerationMark> atHand) {
        return new StoppedServer(title, folder, owner, atHand);
    }

    public String name() {
        return owner.holder().server();
    }

    /** Notes the rescue, in the marks first, so that a folder with a note needs no mark at hand. It blocks, and is safe to repeat. */
    public CompletableFuture<Void> note() {
        try {
            for (GenerationMark mark : marks) {
                RescueNote.write(mark, owner.cluster());
            }
            return RescueNote.write(folder);
        } catch (IOException failure) {
            throw new UncheckedIOException(
                    new IOException("cannot note the rescue for " + title + ": " + failure.getMessage(), failure));
        }
    }

    /** Whether this is the folder that the cluster counts on, and not one that it has replaced or written off. */
    boolean isPresentFolder(Topology newest) {
        Server listed = newest.server(name());
        return listed != null
                && owner.epoch() >= newest.writtenOffAt(name())
                && (listed.folder() == 0
                        || listed.folder() == owner.holder().folder()
                        || owner.holder().outranks(listed.holder()));
    }

    /** Whether a copy needs the file. Those that a recovery set aside are of another history. */
    public static boolean isCopied(String file) {
        return !file.startsWith(RescueNote.FILE) && !file.startsWith("written-off-");
    }

    /** Syncs nothing, since no copy outlives its process. */
    void copyTo(Disk empty) throws IOException {
        for (String file : folder.list()) {
            if (isCopied(file)) {
                try (InputStream in = folder.read(file);
                        AppendFile out = empty.append(file)) {
                    in.transferTo(out);
                } catch (IOException failure) {
                    throw new IOException(
                            "cannot copy " + file + " from " + title + ": " + failure.getMessage(), failure);
                }
            }
        }
    }
}
