package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.harbinger.server.ClusterFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = "Creates a new cluster's certificates and its operator's token.",
        footer = "  harbinger init --dir credentials")
final class InitCommand implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "DIR", description = "Where to put them. Nothing is ever replaced.")
    Path folder = Path.of("credentials");

    @Override
    public Integer call() throws IOException {
        ClusterFolder.create(folder);
        System.out.printf("""
                Created the cluster's credentials in %s.
                  On this machine, servers and gateways can use the folder as it is.
                  Give any other its own with `harbinger credentials issue`, and keep authority.pem to yourself.
                  Start the servers, and run `harbinger create` once, at one that has operator.token.
                  For the operator's commands: export HARBINGER_TOKEN=$(cat %s)
                """, folder, ClusterFolder.tokenFile(folder));
        return 0;
    }
}
