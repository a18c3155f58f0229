package org.harbinger.lab.trial;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.net.URI;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.harbinger.lab.evidence.Outcome;

/**
 * Receives each JSON answer whole, and passes on only the summary that ends it. Parsing the rows of answers that nobody
 * judges would cost the load several times what answering costs the servers. Of its counts, only whether the
 * scope was large is kept.
 */
record Skimming(Transport real) implements Transport {
    private static final byte[] SUMMARY = "],\"counts\":{\"in_scope\":".getBytes(US_ASCII);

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

    static Line.Response skim(Line.Response whole) {
        byte[] body = whole.body();
        for (int at = whole.length() - SUMMARY.length; at >= 0; at--) {
            if (body[at] == ']' && Arrays.equals(body, at, at + SUMMARY.length, SUMMARY, 0, SUMMARY.length)) {
                String summary = new String(body, at + SUMMARY.length, whole.length() - at - SUMMARY.length, US_ASCII);
                int inScope = Integer.parseInt(summary, 0, summary.indexOf(','), 10);
                boolean isPage = summary.contains("\"page_rows\":");
                if (inScope > Outcome.LARGE_SCOPE && !isPage) {
                    return whole;
                }
                // A reader refuses an answer that counts rows which it lacks, unless they are on other pages.
                byte[] skimmed = ("{\"candidates\":[],\"counts\":{\"rejected\":" + (isPage ? inScope : 0) + "}"
                                + summary.substring(summary.indexOf(",\"complete\":")))
                        .getBytes(US_ASCII);
                return new Line.Response(whole.status(), whole.headers(), skimmed, skimmed.length, whole.sentBytes());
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
