package org.harbinger.index.rescue;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
    private static final int BUFFER_BYTES = 1 << 16;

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

    /** Whether a copy needs the file. Those that a recovery set aside are of another history, and no backup has the audit. */
    public static boolean isCopied(String file) {
        return !file.startsWith(RescueNote.FILE)
                && !file.startsWith("written-off-")
                && !file.startsWith("audit-")
                && !file.startsWith("feed");
    }

    /** Syncs nothing, since no copy outlives its process. Gives a line about each file that could not be read to its end. */
    List<String> copyTo(Disk empty) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String file : folder.list()) {
            if (isCopied(file)) {
                try (AppendFile out = empty.append(file)) {
                    copy(file, out).ifPresent(lines::add);
                } catch (IOException failure) {
                    throw new IOException("cannot copy " + file + " from " + title + ": " + failure, failure);
                }
            }
        }
        return lines;
    }

    /** A file that a failing disk cuts short is damaged, and the copy finds that out as its server would. */
    private Optional<String> copy(String file, AppendFile out) throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        boolean writing = false;
        try (InputStream in = folder.read(file)) {
            for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
                writing = true;
                out.write(buffer, 0, length);
                writing = false;
            }
            return Optional.empty();
        } catch (IOException failure) {
            if (writing || failure instanceof AccessDeniedException) {
                throw failure;
            }
            return Optional.of(
                    file + " in " + title + " cannot be read (" + failure.getMessage() + "), and counts as damaged.");
        }
    }
}
