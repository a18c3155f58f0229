package org.harbinger.lab.trial;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster is laid out on this machine.
 *
 * @param mainClass the {@code harbinger} command, on this process's class path
 * @param worldArguments what makes the {@code field} command build the same city
 * @param firstHttpPort 0 to pick free ones
 * @param pins for each server, the cores that it may use, as {@code taskset} lists them; or empty
 * @param serverJvmOptions come last, so they can override the heap
 * @param indexOptions further options for every {@code index} command
 * @param serverBuild another checkout or unpacked release, whose {@code bin/harbinger} runs the servers; null for this one
 */
public record ClusterLayout(
        Path folder,
        String mainClass,
        List<String> worldArguments,
        int servers,
        int firstHttpPort,
        List<String> pins,
        List<String> serverJvmOptions,
        List<String> indexOptions,
        @Nullable Path serverBuild) {
    /** JVM flags that halve the CPU time of a start, and give up peak speed for it. */
    public static final List<String> QUICK_START = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");

    private static final String LAUNCHER = "bin/harbinger";
    private static final Path JAVA_HOME = Path.of(System.getProperty("java.home"));

    public ClusterLayout {
        Refusal.require(servers >= 1 && servers <= 1000, "--servers", "must be from 1 to 1000");
        Refusal.require(pins.isEmpty() || pins.size() == servers, "--pin", "needs one range of cores for each server");
        Refusal.require(
                serverBuild == null || Files.isExecutable(serverBuild.resolve(LAUNCHER)),
                "--build",
                "must be a folder that holds " + LAUNCHER);
        folder = folder.toAbsolutePath();
    }

    public Path credentials() {
        return folder.resolve("credentials");
    }

    Path log(String name) {
        return folder.resolve("logs").resolve(name + ".log");
    }

    /** The start of a command line that runs {@code harbinger} on this JDK, with the flags for {@code subcommand}. */
    List<String> harbinger(String subcommand, long heapMegabytes, List<String> jvmOptions) {
        List<String> options = new ArrayList<>(List.of("-Xmx" + heapMegabytes + "m"));
        options.addAll(jvmOptions);
        if (serverBuild != null && subcommand.equals("index")) {
            String launcher = serverBuild.resolve(LAUNCHER).toAbsolutePath().toString();
            return new ArrayList<>(List.of("env", "JAVA_OPTS=" + String.join(" ", options), launcher));
        }
        List<String> command = new ArrayList<>(List.of(jdkTool("java"), "--enable-native-access=ALL-UNNAMED"));
        command.addAll(JvmFlags.of(subcommand, JAVA_HOME, options));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
        return command;
    }

    static String jdkTool(String name) {
        return JAVA_HOME.resolve("bin").resolve(name).toString();
    }
}
