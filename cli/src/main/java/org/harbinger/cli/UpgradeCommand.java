package org.harbinger.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@Command(
        name = "upgrade",
        description = "Ends an upgrade that was made one server at a time.",
        footer = "  harbinger upgrade finalize")
final class UpgradeCommand {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Command(
            name = "finalize",
            description =
                    "Turns on what the new release brings, once every server runs it. After this, no server can go back"
                            + " to the old release. It is safe to repeat.",
            footer = "  harbinger upgrade finalize")
    void finalizeUpgrade() {
        JsonNode done = cluster.call("POST", "/v1/upgrades", null);
        int version = done.path("version").asInt();
        System.out.println(
                done.path("previous_version").asInt() == version
                        ? "The cluster already uses version " + version + ", the newest that its servers speak."
                        : "The cluster now uses version " + version + ".");
        for (JsonNode server : done.path("down")) {
            System.out.println(
                    server.asString() + " is down. It can return only with a release that speaks that version.");
        }
    }
}
