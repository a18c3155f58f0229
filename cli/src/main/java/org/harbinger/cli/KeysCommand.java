package org.harbinger.cli;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.harbinger.server.Secrets;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
        name = "keys",
        description = "Lists, creates and revokes the keys of apps, and of sources that push readings.",
        footer = "  harbinger keys")
final class KeysCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        Table.of(cluster.call("GET", "/v1/keys", null).path("keys"), "name", "queries_per_s", "push")
                .print();
    }

    @Command(
            description = "Creates a key and prints its secret, which is never shown again; or changes a key's quota.",
            footer = {
                "  harbinger keys put cycle-app --queries-per-s 200",
                "  harbinger keys put lora-bridge --push north"
            })
    void put(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--queries-per-s",
                            paramLabel = "N",
                            description = "On each server. A key that pushes needs none.")
                    @Nullable
                    Double quota,
            @Option(
                            names = "--push",
                            paramLabel = "GATEWAY",
                            description = "Let it push readings of this gateway's sensors.")
                    @Nullable
                    String push,
            // Ends a key's old secret; there is no gain to measure. Off, since a change of quota must not lock its app
            // out. Turn it on when the secret is lost or has leaked. See journal/bugs/revoked-key-returns.md.
            @Option(names = "--new-secret", description = "Replace the secret of an existing key.") boolean newSecret) {
        if (quota == null && push == null) {
            throw new BadUsage("give --queries-per-s or --push");
        }
        Map<String, Object> body =
                new HashMap<>(Map.of("new_secret", newSecret, "proposed_secret", Secrets.newApiKey()));
        Optional.ofNullable(quota).ifPresent(given -> body.put("queries_per_s", given));
        Optional.ofNullable(push).ifPresent(given -> body.put("push", given));
        JsonNode key = cluster.call("PUT", pathOf(name), body);
        if (key.has("secret")) {
            System.out.println(key.path("secret").asString());
        } else {
            System.err.println("Changed the quota of " + name + ". Its secret is the same; --new-secret replaces it.");
        }
    }

    @Command(
            description = "Revokes a key, on every server within a second.",
            footer = "  harbinger keys revoke cycle-app")
    void revoke(@Parameters(paramLabel = "NAME") String name) {
        cluster.remove(pathOf(name), "key " + name);
    }

    private static String pathOf(String name) {
        return "/v1/keys/" + Url.encode(name);
    }
}
