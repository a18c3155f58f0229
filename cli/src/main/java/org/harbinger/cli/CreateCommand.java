package org.harbinger.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "create",
        description = "Creates a cluster of one running server and its seeds. Run it once: never in a start script, and"
                + " not for a server that has lost its disk. HARBINGER_TOKEN must be that server's operator.token.",
        footer = "  harbinger create --url http://127.0.0.1:8080")
final class CreateCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        // A repeat at a second server could create a second cluster.
        BadUsage.unless(cluster.urls.size() == 1, "--url", "must name exactly one server");
        cluster.call("POST", "/v1/cluster", null);
        System.out.println("Created the cluster.");
    }
}
