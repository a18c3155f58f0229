package org.harbinger.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "recover",
        description = "Goes on without servers that are lost for good, when groups cannot elect a leader without them."
                + " Stop them first. Writes that only they held are lost, and the affected budgets count as spent."
                + " No running server's data folder may have been put back from a copy."
                + " If too few servers are left, it changes nothing, and you need `rescue`."
                + " Without --lost, it also ends a wait after a power cut, when `status` says so; that loses nothing.",
        footer = "  harbinger servers recover --lost s3")
final class RecoverCommand implements Runnable {
    @ParentCommand
    @Nullable
    ServersCommand servers;

    @Option(
            names = "--lost",
            description = "The servers that will not return, if any.",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            paramLabel = "NAME")
    List<String> lost = new ArrayList<>();

    @Override
    public void run() {
        Objects.requireNonNull(servers)
                .cluster
                .asOperator(operator -> operator.call("POST", "/v1/recoveries", Map.of("lost_servers", lost))
                        .join())
                .path("done")
                .forEach(line -> System.out.println(line.asString()));
    }
}
