package org.harbinger.lab.trial;

import java.net.URI;
import java.util.random.RandomGenerator;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.plain.AnswerSummary;

/**
 * Receives each JSON answer whole, and passes on to the Java client only its {@link AnswerSummary}. Of its counts, only
 * whether the scope was large is kept.
 */
record Skimming(Transport real) implements Transport {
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
        AnswerSummary summary = AnswerSummary.find(whole.body(), whole.length());
        if (summary == null || (summary.inScope() > Outcome.LARGE_SCOPE && !summary.isPage())) {
            return whole;
        }
        // The client refuses an answer that counts rows which it lacks, unless they are on other pages.
        byte[] skimmed = summary.withoutRows(summary.isPage() ? summary.inScope() : 0);
        return new Line.Response(whole.status(), whole.headers(), skimmed, skimmed.length, whole.sentBytes());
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
