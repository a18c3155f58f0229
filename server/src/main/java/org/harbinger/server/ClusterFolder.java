package org.harbinger.server;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.PrivateFiles;

/** The folder that {@code harbinger init} fills: a cluster's certificates, and the operator's first token. */
public final class ClusterFolder {
    private static final Pattern MARKED_CLUSTER = Pattern.compile("Cluster: ([0-9a-f]{1,16})\n");

    private ClusterFolder() {}

    /** Replaces nothing: a folder that already holds credentials is refused. */
    public static void create(Path folder) throws IOException {
        Credentials.create(folder);
        PrivateFiles.write(tokenFile(folder), Secrets.newOperatorToken() + "\n");
    }

    /** The file that says that a server has been in a cluster, and so outlasts the loss of its data folder. */
    public static Path creationMark(Path folder, String server) {
        return folder.resolve("created-" + URLEncoder.encode(server, StandardCharsets.UTF_8));
    }

    public static void markCreation(Path folder, String server, long clusterId) throws IOException {
        PrivateFiles.write(
                creationMark(folder, server),
                "While this file is here, " + server + " creates no cluster by itself.\nCluster: "
                        + Long.toHexString(clusterId) + "\n");
    }

    /** The id of the cluster in a server's mark; 0 if it has no mark that can be read, or one without an id. */
    public static long markedCluster(Path folder, String server) {
        try {
            Matcher id = MARKED_CLUSTER.matcher(Files.readString(creationMark(folder, server)));
            return id.find() ? Long.parseUnsignedLong(id.group(1), 16) : 0;
        } catch (IOException missingOrUnreadable) {
            return 0;
        }
    }

    public static Path tokenFile(Path folder) {
        return folder.resolve("operator.token");
    }

    public static String token(Path folder) throws IOException {
        Path file = tokenFile(folder);
        return Secrets.requireUsable(file.toString(), Files.readString(file).strip());
    }
}
