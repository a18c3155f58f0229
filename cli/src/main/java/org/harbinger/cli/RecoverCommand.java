package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.harbinger.index.metadata.OperatorTokens.NEW_TOKEN;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.PrivateFiles;
import org.harbinger.server.Secrets;
import org.harbinger.server.StandInToken;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.JsonNode;

/** It makes a token only once a server has asked for one, so a run that forces no metadata needs no file. */
@Command(
        name = "recover",
        description = "Goes on without servers that are lost for good, when groups have no majority left."
                + " Stop them first. Writes that only they held are lost, and the affected budgets count as spent."
                + " If the metadata has no majority, the operator's token is replaced too."
                + " Without --lost, it also ends a wait after a power cut, when `status` says so; that loses nothing.",
        footer = "  harbinger servers recover --lost s2,s3")
final class RecoverCommand implements Callable<Integer> {
    private static final String LOST = "lost_servers";
    private static final String STOPPED = "old_cluster_stopped";
    private static final int MOST_TOKENS = 3;

    @ParentCommand
    @Nullable
    ServersCommand servers;

    @Option(
            names = "--lost",
            description = "The servers that will not return, if any.",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "NAME")
    List<String> lost = new ArrayList<>();

    @Option(
            names = "--old-cluster-stopped",
            description =
                    "Says that the lost servers are stopped, and cannot start on their data folders. Without it, a"
                            + " recovery from a minority of the servers pauses every gateway. It also resumes them later.")
    boolean oldClusterStopped;

    @Option(
            names = "--out",
            paramLabel = "FILE",
            description = "Where to save the new token, if there is one. If it exists, a number is added to the name.")
    Path out = Path.of("recovered.token");

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description =
                    "If the server at --url knows only a token that you have lost: its credentials, which stand in.")
    @Nullable
    Path credentials;

    @Override
    public Integer call() throws IOException {
        Optional<Path> own;
        try {
            own = recover();
        } catch (CompletionException failure) {
            if (ClusterOptions.isUnauthorized(failure) && !savedFiles().isEmpty()) {
                // The status takes the same tokens as a recovery, and needs no majority.
                System.err.println(savedTokenFor("/v1/status")
                        .map(file -> "An earlier run has replaced the token. Run this again after: " + export(file))
                        .orElse("No token that a run has saved as " + out + " is in force. If a run was cut short,"
                                + " run this again with the token from before it."));
            }
            throw failure;
        }
        // A server carries on a request whose command was killed, so an earlier run's token may have won.
        (own.isPresent() ? own : savedTokenFor("/v1/settings"))
                .ifPresent(file -> System.out.println(
                        "The new token is in force. Give it to everything that writes: " + export(file)));
        return 0;
    }

    /** Gives the file of the token that this run has put in force, if it has. */
    private Optional<Path> recover() throws IOException {
        // A survivor that restarts during a recovery is forced again, and so needs another token.
        for (int tokens = 0; ; tokens++) {
            try {
                if (tokens > 0) {
                    return runWithNewToken();
                }
                run(Map.of(LOST, lost, STOPPED, oldClusterStopped));
                return Optional.empty();
            } catch (CompletionException failure) {
                boolean needsToken =
                        failure.getCause() instanceof Refusal refusal && NEW_TOKEN.equals(refusal.parameter());
                if (!needsToken || tokens == MOST_TOKENS) {
                    throw failure;
                }
            }
        }
    }

    /** A token from an earlier run is never proposed again, since the servers that are lost now may know it. */
    private Optional<Path> runWithNewToken() throws IOException {
        String token = Secrets.newOperatorToken();
        Path file = fileNumber(savedFiles().size() + 1);
        PrivateFiles.write(file, token + "\n");
        System.out.println("The metadata must be forced, which replaces the operator's token. Wrote the new one to "
                + file + ". If this is cut short, keep both tokens, and run it again.");
        try {
            if (!run(Map.of(LOST, lost, STOPPED, oldClusterStopped, NEW_TOKEN, token))
                    .path("new_token_in_force")
                    .asBoolean()) {
                System.out.println("The token in " + file + " was not needed after all, and is not in force.");
                return Optional.empty();
            }
        } catch (CompletionException failure) {
            // If the reply was lost, the client's repeat bore a token that ended with the recovery.
            if (!ClusterOptions.isUnauthorized(failure) || !cluster().accepts(token, "GET", "/v1/settings", null)) {
                throw failure;
            }
            System.out.println("The recovery has finished, but its report was lost; see status.");
        }
        return Optional.of(file);
    }

    private JsonNode run(Map<String, Object> body) throws IOException {
        StandInToken standIn = credentials == null ? null : StandInToken.load(credentials);
        JsonNode reply = cluster()
                .asOperator(
                        standIn,
                        operator ->
                                operator.call("POST", "/v1/recoveries", body).join());
        reply.path("done").forEach(line -> System.out.println(line.asString()));
        return reply;
    }

    /** The newest saved file whose token the cluster takes for a GET of {@code path}. */
    private Optional<Path> savedTokenFor(String path) throws IOException {
        for (Path file : savedFiles().reversed()) {
            String token =
                    Files.isReadable(file) ? Files.readString(file, ISO_8859_1).strip() : "";
            if (token.matches("\\p{Graph}+") && cluster().accepts(token, "GET", path, null)) {
                return Optional.of(file);
            }
        }
        return Optional.empty();
    }

    /** Those of this and earlier runs, oldest first. None is ever overwritten, since any may hold the token in force. */
    private List<Path> savedFiles() {
        return IntStream.iterate(1, number -> number + 1)
                .mapToObj(this::fileNumber)
                .takeWhile(Files::exists)
                .toList();
    }

    private Path fileNumber(int number) {
        return number == 1 ? out : out.resolveSibling(out.getFileName() + "." + number);
    }

    private static String export(Path file) {
        return "export HARBINGER_TOKEN=$(cat " + file + ")";
    }

    private ClusterOptions cluster() {
        return Objects.requireNonNull(servers).cluster;
    }
}
