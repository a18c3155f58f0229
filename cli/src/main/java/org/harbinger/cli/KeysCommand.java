package org.harbinger.cli;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.harbinger.server.access.Secrets;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
        name = "keys",
        description =
                "Lists, creates and revokes the keys of apps, of sources that push readings, and of readers of the feed.",
        footer = "  harbinger keys")
final class KeysCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        Table.of(cluster.call("GET", "/v1/keys", null).path("keys"), "name", "queries_per_s", "push", "feed", "off")
                .print();
    }

    @Command(
            description = "Creates a key and prints its secret, which is never shown again; or changes a key's quota.",
            footer = {
                "  harbinger keys put cycle-app --queries-per-s 200",
                "  harbinger keys put lora-bridge --push north",
                "  harbinger keys put archive --feed"
            })
    void put(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--queries-per-s",
                            paramLabel = "N",
                            description = "On each server. A key that pushes or reads the feed needs none.")
                    @Nullable
                    Double quota,
            @Option(
                            names = "--push",
                            paramLabel = "GATEWAY",
                            description = "Let it push readings of this gateway's sensors.")
                    @Nullable
                    String push,
            @Option(names = "--feed", negatable = true, description = "Let it read the feed of all readings.") @Nullable
                    Boolean feed,
            // Ends a key's old secret; there is no gain to measure. Off, since a change of quota must not lock its app
            // out. Turn it on when the secret is lost or has leaked. See journal/bugs/revoked-key-returns.md.
            @Option(names = "--new-secret", description = "Replace the secret of an existing key.") boolean newSecret) {
        if (quota == null && push == null && feed == null) {
            throw new BadUsage("give --queries-per-s, --push or --feed");
        }
        String proposed = Secrets.newApiKey();
        Map<String, Object> body = new HashMap<>(Map.of("new_secret", newSecret, "proposed_secret", proposed));
        Optional.ofNullable(quota).ifPresent(given -> body.put("queries_per_s", given));
        Optional.ofNullable(push).ifPresent(given -> body.put("push", given));
        Optional.ofNullable(feed).ifPresent(given -> body.put("feed", given));
        JsonNode key;
        try {
            key = cluster.call("PUT", pathOf(name), body);
        } catch (CompletionException failure) {
            if (ClusterOptions.isInDoubt(failure)) {
                System.err.println(
                        "The key may have been saved. The secret printed here is its own only if the key is new, or you gave --new-secret.");
                System.out.println(proposed);
            }
            throw failure;
        }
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

    @Command(
            description =
                    "Brings back apps' keys from another cluster's backup, with their old secrets. Name none that was revoked or replaced after the backup.",
            footer = "  harbinger keys restore monday.jsonl.gz cycle-app lora-bridge")
    void restore(
            @Parameters(index = "0", paramLabel = "FILE", description = "A file that `backup` wrote.") Path file,
            @Parameters(index = "1..*", arity = "0..*", paramLabel = "NAME") @Nullable List<String> names,
            // Saves naming each key; there is no gain to measure. Off, since it revives any that was revoked after
            // the backup. Turn it on if none was. See journal/bugs/new-cluster-revives-key.md.
            @Option(names = "--all", description = "Every key of the backup is still good.") boolean all) {
        BadUsage.unless(all == (names == null), "NAME", "or --all is needed, and not both");
        KeyRestore.Result result = cluster.asOperator(operator -> {
            KeyRestore keys = KeyRestore.of(operator, file);
            return names == null ? keys.takeAll() : keys.take(names);
        });
        System.out.println(
                result.restored().isEmpty()
                        ? "Restored no key."
                        : "Restored the keys: " + String.join(", ", result.restored()) + ".");
        if (!result.leftOut().isEmpty()) {
            System.out.println(
                    "Left out the keys that were revoked or replaced: " + String.join(", ", result.leftOut()) + ".");
        }
        KeyRestore.wayToNew(result.pushers()).forEach(System.out::println);
        if (!all && !(result.leftOut().isEmpty() && result.pushers().isEmpty())) {
            throw new IllegalArgumentException("not every key that you named was restored");
        }
    }

    @Command(
            description =
                    "Turns keys on again after a forced recovery of the metadata, which may have lost a revocation."
                            + " First revoke or renew again any that you had ended.",
            footer = {"  harbinger keys confirm cycle-app lora-bridge", "  harbinger keys confirm --all"})
    void confirm(
            @Parameters(arity = "0..*", paramLabel = "NAME") @Nullable List<String> names,
            // Saves naming each key; there is no gain to measure. Off, since it turns on any whose revocation was
            // lost. Turn it on once those are revoked again. See journal/ended-secrets.md.
            @Option(names = "--all", description = "Every key that is off is still good.") boolean all) {
        BadUsage.unless(all == (names == null), "NAME", "or --all is needed, and not both");
        List<String> confirmed = cluster.call(
                        "POST", "/v1/key-confirmations", names == null ? Map.of("all", true) : Map.of("names", names))
                .path("confirmed")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        System.out.println(
                confirmed.isEmpty()
                        ? "Those keys are on already."
                        : "Turned on the keys: " + String.join(", ", confirmed) + ".");
    }

    private static String pathOf(String name) {
        return "/v1/keys/" + Url.encode(name);
    }
}
