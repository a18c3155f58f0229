package org.harbinger.lab.cli;

import java.util.List;
import org.harbinger.cli.Main;
import picocli.CommandLine;

/** The {@code harbinger} command with the lab's subcommands added. {@code bin/harbinger} lists their names too. */
public final class LabMain {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            SavingsCommand.class,
            FieldCommand.class,
            LoadCommand.class,
            CheckCommand.class,
            TrialCommand.class,
            ReplayCommand.class,
            CompareCommand.class,
            StressCommand.class,
            JudgeCommand.class,
            BurnCommand.class,
            FaultyIndexCommand.class);

    private LabMain() {}

    public static void main(String[] args) {
        Main.run(SUBCOMMANDS, args);
    }

    static CommandLine commandLine() {
        return Main.commandLine(SUBCOMMANDS);
    }
}
