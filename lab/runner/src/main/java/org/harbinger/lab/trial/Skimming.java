package org.harbinger.lab.trial;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;

/**
 * Receives each JSON answer whole, and passes on only the summary that ends it. Parsing the rows of answers that nobody
 * judges would cost the load several times what answering costs the servers.
 */
record Skimming(Transport real) implements Transport {
    private static final byte[] SUMMARY = "],\"counts\":{".getBytes(StandardCharsets.US_ASCII);

    @Override
    public Line lineTo(URI server, Runnable onHeard) {
        Line line = real.lineTo(server, onHeard);
        return (message, listener) -> line.send(message, new Line.Listener() {
            @Override
            public void replied(Line.Response response) {
                listener.replied(skim(response));
            }

            @Override
            public void failed(Throwable cause) {
                listener.failed(cause);
            }
        });
    }

    private static Line.Response skim(Line.Response whole) {
        byte[] body = whole.body();
        for (int at = whole.length() - SUMMARY.length; at >= 0; at--) {
            if (body[at] == ']' && Arrays.equals(body, at, at + SUMMARY.length, SUMMARY, 0, SUMMARY.length)) {
                int length = whole.length() - at - 1;
                System.arraycopy(body, at + 1, body, 0, length);
                body[0] = '{';
                return new Line.Response(whole.status(), whole.holders(), body, length, whole.sentBytes());
            }
        }
        return whole;
    }

    @Override
    public long monotonicNanos() {
        return real.monotonicNanos();
    }

    @Override
    public long wallMillis() {
        return real.wallMillis();
    }

    @Override
    public RandomGenerator random() {
        return real.random();
    }

    @Override
    public void execute(Runnable task) {
        real.execute(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        real.schedule(delayNanos, task);
    }

    @Override
    public void close() {
        real.close();
    }
}
