package org.harbinger.lab.trial;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.harbinger.ports.Ports;

/** The field's process, with all of a city's gateways, and the commands that steer it. Thread-safe. */
final class FieldChild {
    private static final long BASE_MEGABYTES = 512;
    private static final long BYTES_PER_SENSOR = 150;
    private static final int SMALL_CITY_SENSORS = 50_000;

    private final Child child;
    private final Iterator<String> replies;
    private final int basePort;

    FieldChild(ClusterLayout layout, int sensors, int basePort, long originUnixMillis) throws IOException {
        this.basePort = basePort;
        List<String> jvmOptions = sensors <= SMALL_CITY_SENSORS ? ClusterLayout.QUICK_START : List.of();
        List<String> command =
                layout.harbinger("field", BASE_MEGABYTES + sensors * BYTES_PER_SENSOR / 1_000_000, jvmOptions);
        command.add("field");
        command.addAll(layout.worldArguments());
        command.addAll(List.of(
                "--credentials=" + layout.credentials(),
                "--dir=" + layout.folder(),
                "--base-port=" + basePort,
                "--origin=" + originUnixMillis,
                "--control"));
        child = new Child("the field", command, layout.log("field"));
        replies = child.lines().iterator();
    }

    Child child() {
        return child;
    }

    String address(int gateway) {
        return Ports.HOST + ":" + (basePort + gateway);
    }

    synchronized void awaitReady() throws IOException {
        String line;
        do {
            line = nextLine();
        } while (!line.equals("ready"));
    }

    /** Carries out a command, such as {@code pause g7}. */
    synchronized void command(String command) throws IOException {
        child.tell(command);
        String reply = nextLine();
        if (!reply.startsWith("ok")) {
            throw new IOException("the field answered '" + command + "' with " + reply);
        }
    }

    private String nextLine() throws IOException {
        if (!replies.hasNext()) {
            throw child.failure("has stopped");
        }
        return replies.next();
    }
}
