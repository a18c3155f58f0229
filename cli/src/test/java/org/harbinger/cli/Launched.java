package org.harbinger.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** The {@code harbinger} command in a process of its own, with all that it has printed. */
public final class Launched implements AutoCloseable {
    private final Process process;
    private final Iterator<String> lines;
    private final StringBuilder output = new StringBuilder();

    public Launched(Class<?> main, String... arguments) throws IOException {
        this(main, Map.of(), arguments);
    }

    Launched(Map<String, String> environment, String... arguments) throws IOException {
        this(Main.class, environment, arguments);
    }

    public Launched(Class<?> main, Map<String, String> environment, String... arguments) throws IOException {
        process =
                builder(main, environment, arguments).redirectErrorStream(true).start();
        lines = process.inputReader(StandardCharsets.UTF_8).lines().iterator();
    }

    static ProcessBuilder builder(Class<?> main, Map<String, String> environment, String... arguments) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(List.of(java, "-Xmx512m", "--sun-misc-unsafe-memory-access=allow"));
        command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-cp", System.getProperty("java.class.path")));
        command.add(main.getName());
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().putAll(environment);
        return builder;
    }

    public Process process() {
        return process;
    }

    /** Reads up to the first line with this start, and returns the rest of it. */
    public String awaitLine(String start) {
        while (lines.hasNext()) {
            String line = lines.next();
            output.append(line).append('\n');
            if (line.startsWith(start)) {
                return line.substring(start.length());
            }
        }
        throw new AssertionError("it ended without a line '" + start + "':\n" + output);
    }

    public int awaitExit() {
        lines.forEachRemaining(line -> output.append(line).append('\n'));
        return process.onExit().join().exitValue();
    }

    public String output() {
        return output.toString();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
