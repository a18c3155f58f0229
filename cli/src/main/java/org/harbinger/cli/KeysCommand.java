package org.harbinger.cli;

import java.util.Map;
import org.harbinger.server.Secrets;
import org.harbinger.wire.Url;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "keys", description = "Lists, creates and revokes apps' keys.", footer = "  harbinger keys")
final class KeysCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        Table.of(cluster.call("GET", "/v1/keys", null).path("keys"), "name", "queries_per_s")
                .print();
    }

    @Command(
            description = "Creates a key and prints its secret, which is never shown again; or changes a key's quota.",
            footer = "  harbinger keys put cycle-app --queries-per-s 200")
    void put(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--queries-per-s", required = true, paramLabel = "N", description = "On each server.")
                    Double quota,
            // Ends a key's old secret; there is no gain to measure. Off, since a change of quota must not lock its app
            // out. Turn it on when the secret is lost or has leaked. See journal/bug-revoked-key-returns.md.
            @Option(names = "--new-secret", description = "Replace the secret of an existing key.") boolean newSecret) {
        JsonNode key = cluster.call(
                "PUT",
                pathOf(name),
                Map.of("queries_per_s", quota, "new_secret", newSecret, "proposed_secret", Secrets.newApiKey()));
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
