package org.harbinger.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.PrivateFiles;
import org.harbinger.server.access.Secrets;

/** The folder that {@code harbinger init} fills: a cluster's certificates, and the operator's first token. */
public final class ClusterFolder {
    private ClusterFolder() {}

    /** Replaces nothing: a folder that already holds credentials is refused. */
    public static void create(Path folder) throws IOException {
        Credentials.create(folder);
        PrivateFiles.write(tokenFile(folder), Secrets.newOperatorToken() + "\n");
    }

    public static Path tokenFile(Path folder) {
        return folder.resolve("operator.token");
    }

    public static String token(Path folder) throws IOException {
        Path file = tokenFile(folder);
        return Secrets.requireUsable(file.toString(), Files.readString(file).strip());
    }
}
