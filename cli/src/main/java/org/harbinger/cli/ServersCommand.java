package org.harbinger.cli;

import java.util.Map;
import org.harbinger.wire.Url;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "servers",
        description = "Drains and removes index servers, and goes on without lost ones. A server joins by starting.",
        footer = "  harbinger servers drain s3",
        subcommands = RecoverCommand.class)
final class ServersCommand {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Command(description = "Moves every replica off a server.", footer = "  harbinger servers drain s3")
    void drain(
            @Parameters(paramLabel = "NAME") String name,
            // Lets the server hold replicas again; there is no gain to measure. Off, since it is the opposite of the
            // command. Turn it on to keep a server after all. No journal entry covers it.
            @Option(names = "--cancel", description = "Call the drain off.") boolean cancel) {
        cluster.call("PATCH", pathOf(name), Map.of("draining", !cancel));
        System.out.println(name + (cancel ? " may hold replicas again." : " is draining; `status` shows how far."));
    }

    @Command(description = "Forgets a server that holds no replicas.", footer = "  harbinger servers remove s3")
    void remove(@Parameters(paramLabel = "NAME") String name) {
        cluster.remove(pathOf(name), "server " + name);
    }

    private static String pathOf(String name) {
        return "/v1/servers/" + Url.encode(name);
    }
}
