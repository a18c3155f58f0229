package org.harbinger.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.harbinger.api.Refusal;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Operator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/**
 * How a command reaches a running cluster. Secrets come from the environment, since any user of a machine can read its
 * process list.
 */
final class ClusterOptions {
    @Option(
            names = "--url",
            split = ",",
            scope = CommandLine.ScopeType.INHERIT,
            paramLabel = "URL",
            defaultValue = "${env:HARBINGER_URL:-http://127.0.0.1:8080}",
            description = "One or more servers; HARBINGER_URL sets the default.")
    List<String> urls = new ArrayList<>();

    @Option(
            names = "--trust",
            scope = CommandLine.ScopeType.INHERIT,
            paramLabel = "PEM",
            description = "The certificates to trust for HTTPS.")
    @Nullable
    Path trusted;

    /** A client that sends {@code HARBINGER_API_KEY}, if that is set. */
    HarbingerClient connect() {
        return HarbingerClient.to(urls)
                .trust(trusted)
                .apiKey(System.getenv("HARBINGER_API_KEY"))
                .build();
    }

    /** Runs {@code work} with the token in {@code HARBINGER_TOKEN}. */
    <T> T asOperator(Function<Operator, T> work) {
        String token =
                Objects.requireNonNullElse(System.getenv("HARBINGER_TOKEN"), "").strip();
        try (HarbingerClient client = connect()) {
            return work.apply(client.operator(token));
        } catch (CompletionException e) {
            if (token.isEmpty()
                    && e.getCause() instanceof Refusal refusal
                    && refusal.code() == Refusal.Code.UNAUTHORIZED) {
                throw new IllegalArgumentException("set HARBINGER_TOKEN to the operator's token", e);
            }
            throw e;
        }
    }

    /** Makes one call of the API as the operator. */
    JsonNode call(String method, String target, @Nullable Object body) {
        return asOperator(operator -> operator.call(method, target, body).join());
    }

    /** Deletes what is at {@code target}, and says whether there was such a {@code thing}. */
    void remove(String target, String thing) {
        boolean existed = call("DELETE", target, null).path("existed").asBoolean();
        System.out.println((existed ? "Removed the " : "There is no ") + thing + ".");
    }
}
