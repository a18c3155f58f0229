package org.harbinger.cli;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.index.metadata.GenerationMark;
import org.harbinger.runtime.PrivateFiles;
import org.jspecify.annotations.Nullable;

/** A server's {@link GenerationMark}, beside its credentials. */
record GenerationMarkFile(Path credentials, String server) implements GenerationMark {
    @Override
    public @Nullable ClusterGeneration read() {
        try {
            return ClusterGeneration.parse(
                    Files.readString(file()).lines().findFirst().orElse(null));
        } catch (IOException missingOrUnreadable) {
            return null;
        }
    }

    @Override
    public void write(ClusterGeneration reached) throws IOException {
        String text = reached + "\nThe last generation that " + server
                + " was part of. Keep this when a data folder is put back.\n";
        if (!Files.exists(file())) {
            PrivateFiles.write(file(), text);
            return;
        }
        // A rescue may run as root, and the server must still be able to read it.
        WholeFile.replace(file(), out -> {
            try (out) {
                out.write(text.getBytes(StandardCharsets.UTF_8));
            }
            return 0;
        });
    }

    private Path file() {
        return credentials.resolve("generation-" + URLEncoder.encode(server, StandardCharsets.UTF_8));
    }
}
