package org.harbinger.ports;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds ports on the loopback address. */
public final class Ports {
    public static final String HOST = "127.0.0.1";

    // Below the range that systems hand to outgoing connections, one of which could take a killed server's port.
    private static final int FIRST = 10_000;
    private static final int END = 32_000;
    private static final int TRIES = 100;

    private Ports() {}

    /** A host and port that nothing listens on, and that no outgoing connection will take. */
    public static String freeAddress() throws IOException {
        return HOST + ":" + freeRun(1);
    }

    /** The first of {@code count} free ports in a row. */
    public static int freeRun(int count) throws IOException {
        for (int tries = 0; tries < TRIES && count < END - FIRST; tries++) {
            int first = ThreadLocalRandom.current().nextInt(FIRST, END - count);
            if (IntStream.range(first, first + count).allMatch(Ports::isFree)) {
                return first;
            }
        }
        throw new IOException("found no " + count + " free ports in a row from " + FIRST + " to " + END);
    }

    public static void requireFree(int first, int count) throws IOException {
        if (first < 1 || first + count > 65_536) {
            throw new IllegalArgumentException("--port must leave room for " + count + " ports from 1 to 65535");
        }
        for (int port = first; port < first + count; port++) {
            if (!isFree(port)) {
                throw new IOException("port " + port + " is in use; stop what uses it, or choose another with --port");
            }
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }
}
