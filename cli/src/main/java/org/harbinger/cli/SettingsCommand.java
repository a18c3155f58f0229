package org.harbinger.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "settings",
        description = "Shows the cluster's settings, after changing any that are given.",
        footer = "  harbinger settings anonymous_queries_per_s=0")
final class SettingsCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "NAME=VALUE", showDefaultValue = CommandLine.Help.Visibility.NEVER)
    Map<String, Double> changes = new LinkedHashMap<>();

    @Override
    public void run() {
        Table.ofFields(cluster.asOperator(operator -> changes.isEmpty()
                        ? operator.call("GET", "/v1/settings", null).join()
                        : operator.changeSettings(changes).join()))
                .print();
    }
}
