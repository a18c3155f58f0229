package org.harbinger.cli;

import static org.harbinger.cli.ClusterOptions.isUnauthorized;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.harbinger.runtime.PrivateFiles;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "replace-token",
        description = "Replaces the operator's token. The old one stops working on every server within a second.",
        footer = {
            "  harbinger replace-token --out new.token && export HARBINGER_TOKEN=$(cat new.token)",
            "  harbinger replace-token --out new.token --credentials credentials"
        })
final class ReplaceTokenCommand implements Callable<Integer> {
    private static final String PATH = "/v1/operator-token";

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--out", paramLabel = "FILE", description = "A new file for the token, readable by its owner only.")
    Path file = Path.of("operator.token");

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "If the token is lost: the credentials of the server at --url, which stand in for it.")
    @Nullable
    Path credentials;

    @Override
    public Integer call() throws IOException {
        if (Files.exists(file)) {
            throw new IOException(file + " exists, and may hold a token that is in use; name a new file with --out");
        }
        StandInToken standIn = credentials == null ? null : StandInToken.load(credentials);
        // Saved first: if the reply is lost, the token that may now be in force is not.
        String token = Secrets.newOperatorToken();
        PrivateFiles.write(file, token + "\n");
        System.out.println("Wrote the new token to " + file + ". If the next step is cut short, keep both tokens.");
        Map<String, String> body = Map.of("token", token);
        try {
            cluster.asOperator(
                    standIn, operator -> operator.call("PUT", PATH, body).join());
        } catch (CompletionException failure) {
            // If the first reply was lost, the client's repeat bore the token that it had just replaced.
            if (!isUnauthorized(failure) || !cluster.accepts(token, "PUT", PATH, body)) {
                throw failure;
            }
        }
        System.out.println("The new token is in force.");
        return 0;
    }
}
