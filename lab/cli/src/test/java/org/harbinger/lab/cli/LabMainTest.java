package org.harbinger.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.cli.Main;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

@Tag("fast")
class LabMainTest {
    @Test
    void everyCommandHasADescriptionAndAnExampleOfItsOwn() {
        List<CommandLine> commands = withSubcommands(LabMain.commandLine()).toList();
        assertThat(commands).hasSizeGreaterThan(20).allSatisfy(command -> {
            CommandSpec spec = command.getCommandSpec();
            assertThat(spec.usageMessage().description()).isNotEmpty();
            assertThat(String.join(" ", spec.usageMessage().footer())).contains(spec.qualifiedName());
            assertThat(command.getUsageMessage())
                    .contains("--help", "Example:")
                    .contains(spec.usageMessage().footer());
        });
    }

    @Test
    void theLauncherSendsExactlyTheLabsCommandsToItsJar() throws IOException {
        String pattern = Files.readAllLines(Path.of("../../bin/harbinger")).stream()
                .filter(line -> line.contains("demo |"))
                .findFirst()
                .orElseThrow();
        var own = Main.commandLine(List.of()).getSubcommands().keySet();
        assertThat(LabMain.commandLine().getSubcommands().values().stream()
                        .filter(command ->
                                !command.getCommandSpec().usageMessage().hidden())
                        .map(CommandLine::getCommandName)
                        .filter(name -> !own.contains(name)))
                .containsExactlyInAnyOrder(
                        pattern.substring(0, pattern.indexOf(')')).strip().split(" \\| ", -1));
    }

    private static Stream<CommandLine> withSubcommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command),
                command.getSubcommands().values().stream()
                        .filter(sub -> !sub.getCommandSpec().helpCommand()
                                && !sub.getCommandSpec().usageMessage().hidden())
                        .flatMap(LabMainTest::withSubcommands));
    }
}
