package org.harbinger.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.harbinger.api.Refusal;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Operator;
import org.harbinger.client.Pusher;
import org.harbinger.server.access.StandInToken;
import org.harbinger.transfer.Pages;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/**
 * How a command reaches a running cluster. Secrets come from the environment, since any user of a machine can read its
 * process list.
 */
final class ClusterOptions {
    private static final int CONNECT_MILLIS = 1000;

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
            defaultValue = "${env:HARBINGER_TRUST}",
            description = "The certificates to trust for HTTPS; HARBINGER_TRUST sets the default.")
    @Nullable
    Path trusted;

    /** A client that sends {@code HARBINGER_API_KEY}, if that is set. */
    HarbingerClient connect() {
        return BadUsage.unlessUnderstood(() -> HarbingerClient.to(urls))
                .threads(Pages.PARTS)
                .trust(trusted)
                .apiKey(System.getenv("HARBINGER_API_KEY"))
                .build();
    }

    /** Empty if {@code HARBINGER_TOKEN} is not set. */
    static String token() {
        return Objects.requireNonNullElse(System.getenv("HARBINGER_TOKEN"), "").strip();
    }

    /** Whether there is a secret for {@link #pusher}. */
    static boolean canPush() {
        return !token().isEmpty() || System.getenv("HARBINGER_API_KEY") != null;
    }

    /** Pushes with the operator's token, or else with the client's key. */
    static Pusher pusher(HarbingerClient client) {
        if (!canPush()) {
            throw new IllegalArgumentException(
                    "set HARBINGER_API_KEY to a key that was made with --push, or HARBINGER_TOKEN to the operator's token");
        }
        return token().isEmpty() ? client.pusher() : client.pusher(token());
    }

    /** Runs {@code work} with the token in {@code HARBINGER_TOKEN}. */
    <T> T asOperator(Function<Operator, T> work) {
        String token = token();
        try (HarbingerClient client = connect()) {
            Thread.ofPlatform().daemon().start(this::warnIfUnreachable);
            return work.apply(client.operator(token));
        } catch (CompletionException e) {
            if (token.isEmpty() && isUnauthorized(e)) {
                throw new IllegalArgumentException("set HARBINGER_TOKEN to the operator's token", e);
            }
            throw e;
        }
    }

    /** The same, or with a server's credentials standing in for the token if {@code standIn} is not null. */
    <T> T asOperator(@Nullable StandInToken standIn, Function<Operator, T> work) {
        if (standIn == null) {
            return asOperator(work);
        }
        try (HarbingerClient client = connect()) {
            String challenge = client.operator("")
                    .call("GET", "/v1/operator-token/challenge", null)
                    .join()
                    .path("challenge")
                    .asString();
            return work.apply(client.operator(standIn.answer(challenge)));
        }
    }

    /** Whether the cluster takes {@code token} for this call. */
    boolean accepts(String token, String method, String target, @Nullable Object body) {
        try (HarbingerClient client = connect()) {
            client.operator(token).call(method, target, body).join();
            return true;
        } catch (CompletionException failure) {
            if (isUnauthorized(failure)) {
                return false;
            }
            throw failure;
        }
    }

    /** Also where the refusal has another code, since an earlier try of the write may have been saved. */
    static boolean isUnauthorized(CompletionException failure) {
        return failure.getCause() instanceof Refusal refusal
                && (refusal.code() == Refusal.Code.UNAUTHORIZED || "Authorization".equals(refusal.parameter()));
    }

    /** Whether a write may have been saved though it failed, as when its reply never came. */
    static boolean isInDoubt(CompletionException failure) {
        return failure.getCause() instanceof Refusal refusal && refusal.code() == Refusal.Code.UNAVAILABLE;
    }

    /** The client keeps trying, so that a command outlasts a restart. The user should not have to guess at that. */
    private void warnIfUnreachable() {
        List<String> problems = new ArrayList<>();
        for (String url : urls) {
            URI server = URI.create(url);
            int port = server.getPort() >= 0
                    ? server.getPort()
                    : server.getScheme().equals("https") ? 443 : 80;
            try (Socket socket = new Socket()) {
                socket.connect(new InetSocketAddress(server.getHost(), port), CONNECT_MILLIS);
                return;
            } catch (IOException | IllegalArgumentException e) {
                problems.add(url + " (" + (e instanceof UnknownHostException ? "unknown host" : e.getMessage()) + ")");
            }
        }
        System.err.printf(
                "Cannot reach %s. Trying for 35 s; --url or HARBINGER_URL names the servers.%n",
                String.join(" or ", problems));
    }

    /** Makes one call of the API as the operator. */
    JsonNode call(String method, String target, @Nullable Object body) {
        return asOperator(operator -> operator.call(method, target, body).join());
    }

    /** Deletes what is at {@code target}, and says whether there was such a {@code thing}. */
    void remove(String target, String thing) {
        Operator.Removal removal =
                asOperator(operator -> operator.remove(target).join());
        System.out.println(
                switch (removal) {
                    case REMOVED -> "Removed the " + thing + ".";
                    case THERE_WAS_NONE -> "There is no " + thing + ".";
                    case UNKNOWN ->
                        "The " + thing + " is gone. Either a try that failed to answer removed it, or there was none.";
                });
    }
}
