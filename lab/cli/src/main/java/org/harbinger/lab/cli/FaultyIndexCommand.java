package org.harbinger.lab.cli;

import org.harbinger.cli.IndexCommand;
import org.harbinger.lab.trial.FaultyHost;
import org.harbinger.lab.trial.LocalCluster;
import org.harbinger.runtime.Host;
import picocli.CommandLine.Command;

@Command(
        name = LocalCluster.FAULTY_INDEX,
        hidden = true,
        description = "Runs an index server for a trial, which cuts it off or moves its clock through standard input.")
final class FaultyIndexCommand extends IndexCommand {
    @Override
    protected Host host(Host real) {
        return new FaultyHost(real, System.in);
    }
}
