package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.runtime.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file beside a server's credentials, which says that a cluster with them has had a gateway that may read sensors. A gateway
 * would pass from that cluster to a second one at its next restart, and each would spend a sensor's whole budget. So these
 * credentials create no second cluster.
 */
record CreationNote(Path credentials) {
    private static final Logger LOG = LoggerFactory.getLogger(CreationNote.class);
    private static final String PREFIX = "created-";
    private static final Duration LOOK_PERIOD = Duration.ofSeconds(1);

    /** Why no cluster may be created with these credentials, if none may. */
    Optional<Refusal> refusal() {
        try (DirectoryStream<Path> notes = Files.newDirectoryStream(credentials, PREFIX + "*")) {
            Iterator<Path> found = notes.iterator();
            return found.hasNext() ? Optional.of(refusalFor(found.next())) : Optional.empty();
        } catch (IOException unlisted) {
            return Optional.empty();
        }
    }

    private static Refusal refusalFor(Path note) {
        return new Refusal(
                Refusal.Code.CONFLICT,
                "these credentials are those of a cluster that has gateways, and a second cluster would spend their sensors'"
                        + " budgets again. Make new ones with `harbinger init`. If that cluster was only a trial, delete "
                        + note.getFileName() + " beside them");
    }

    /** Writes the note as soon as it is due. A folder that is read-only goes without. */
    void keepFor(IndexNode node) {
        Thread.ofVirtual().name("creation-note").start(() -> {
            try {
                while (node.topology().gateways().stream()
                        .noneMatch(gateway -> gateway.relays() && !gateway.paused())) {
                    Thread.sleep(LOOK_PERIOD);
                }
                write(node.topology().clusterId());
            } catch (IOException | InterruptedException unwritten) {
                LOG.debug("Left no note of the cluster beside the credentials", unwritten);
            }
        });
    }

    private void write(long clusterId) throws IOException {
        Path file = credentials.resolve(PREFIX + Long.toHexString(clusterId));
        if (!Files.exists(file)) {
            PrivateFiles.write(file, "These credentials have a cluster that reads sensors, so they create no other.\n");
        }
    }
}
