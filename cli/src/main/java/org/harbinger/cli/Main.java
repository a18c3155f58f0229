package org.harbinger.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.api.Release;
import org.harbinger.cli.warmup.PrepareCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IHelpSectionRenderer;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/**
 * The {@code harbinger} command. Each subcommand is a class of its own, with an example in its {@code footer}.
 *
 * <p>A subcommand reports what its user can put right by throwing {@link IllegalArgumentException}, an {@link
 * IOException} or a refusal; the user then sees one line. Any other exception is a bug, and keeps its stack trace.
 */
@Command(
        name = "harbinger",
        description = "Finds sensors whose current reading is in a range, without asking every sensor.",
        version = "Harbinger " + Release.VERSION,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT,
        footerHeading = "%nExample:%n",
        footer = "  harbinger demo")
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            InitCommand.class,
            CredentialsCommand.class,
            PrepareCommand.class,
            IndexCommand.class,
            CreateCommand.class,
            GatewayCommand.class,
            SearchCommand.class,
            WatchCommand.class,
            ReadingsCommand.class,
            StatusCommand.class,
            QualityCommand.class,
            UsageCommand.class,
            PushCommand.class,
            ImportCommand.class,
            ExportCommand.class,
            SensorsCommand.class,
            GatewaysCommand.class,
            KindsCommand.class,
            KeysCommand.class,
            ReplaceTokenCommand.class,
            SettingsCommand.class,
            ServersCommand.class,
            UpgradeCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            RescueCommand.class,
            CommandLine.HelpCommand.class);

    private Main() {}

    public static void main(String[] args) {
        run(List.of(), args);
    }

    /** Runs the command, with {@code added} subcommands before its own, and ends the process. */
    public static void run(List<Class<?>> added, String[] args) {
        System.setProperty("io.netty.leakDetection.level", "disabled"); // It takes stack traces all day.
        if (args.length > 0 && args[0].equals("index")) {
            // A restarted server may have a new address, and Java would go by the old one for 30 s.
            System.getProperties().putIfAbsent("sun.net.inetaddr.ttl", "5");
        }
        Terminal.guardStandardStreams();
        if (Stream.of(args).anyMatch(argument -> argument.contains("\uFFFD"))) {
            // Java has already lost the letters, so two ids could become one.
            System.err.println("harbinger: an argument is not text in this locale's encoding, "
                    + System.getProperty("native.encoding") + "; write it in UTF-8, and set LC_ALL=C.UTF-8");
            System.exit(CommandLine.ExitCode.USAGE);
        }
        // Building every subcommand would take longer than most of them run.
        List<Class<?>> named = withOwn(added).stream()
                .filter(type -> args.length > 0
                        && type != CommandLine.HelpCommand.class
                        && type.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        int exit = tree(named.isEmpty() ? withOwn(added) : named)
                .setOut(new PrintWriter(Terminal.RAW_OUT, true, Terminal.RAW_OUT.charset()))
                .execute(args);
        // A reader such as grep -q or head leaves once it has what it wants. But a key's secret is shown only once.
        if (Terminal.lostOutput() && (!Terminal.outputIsPipe() || named.contains(KeysCommand.class))) {
            System.err.println("harbinger: could not write to standard output; what the command changed stays changed");
            System.exit(CommandLine.ExitCode.SOFTWARE);
        }
        System.exit(exit);
    }

    /** The whole command tree, with its error handling. */
    public static CommandLine commandLine(List<Class<?>> added) {
        return tree(withOwn(added));
    }

    private static List<Class<?>> withOwn(List<Class<?>> added) {
        return Stream.concat(added.stream(), SUBCOMMANDS.stream()).toList();
    }

    private static CommandLine tree(List<Class<?>> subcommands) {
        CommandLine root = new CommandLine(new Main());
        subcommands.forEach(type -> root.addSubcommand(new CommandLine(type)));
        Map<String, IHelpSectionRenderer> sections = new HashMap<>(root.getHelpSectionMap());
        // An example that was wrapped to the terminal's width could not be pasted.
        sections.put(
                UsageMessageSpec.SECTION_KEY_FOOTER,
                help -> String.join("\n", help.commandSpec().usageMessage().footer()) + "\n");
        return root.setHelpSectionMap(sections)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((problem, args) -> reportUsage(problem))
                .setExecutionExceptionHandler((problem, command, parsed) -> reportFailure(problem, command));
    }

    private static int reportUsage(ParameterException problem) {
        CommandLine command = problem.getCommandLine();
        String name = command.getCommandSpec().qualifiedName();
        command.getErr().printf("%s: %s (see '%s --help')%n", name, problem.getMessage(), name);
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception problem, CommandLine command) throws Exception {
        if (problem instanceof BadUsage) {
            return reportUsage(new ParameterException(command, problem.getMessage()));
        }
        String message = switch (unwrap(problem)) {
            case NoSuchFileException missing -> "no such file or folder: " + missing.getFile();
            case AccessDeniedException denied -> "permission denied: " + denied.getFile();
            case IOException failure -> failure.getMessage();
            case IllegalArgumentException bad -> bad.getMessage();
            case Refusal refusal -> refusal.getMessage();
            default -> throw problem;
        };
        command.getErr().printf("%s: %s%n", command.getCommandSpec().qualifiedName(), message);
        return CommandLine.ExitCode.SOFTWARE;
    }

    private static Throwable unwrap(Throwable problem) {
        boolean wrapper = problem instanceof CompletionException
                || problem instanceof ExecutionException
                || problem instanceof UncheckedIOException;
        return wrapper && problem.getCause() != null ? unwrap(problem.getCause()) : problem;
    }
}
