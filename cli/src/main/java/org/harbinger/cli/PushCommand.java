package org.harbinger.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.harbinger.api.PushedReading;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Pusher;
import org.harbinger.gateway.push.BatchSize;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.PushLines;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "push",
        description = {
            "Sends readings that sensors took by themselves: one, or JSON Lines from a file or standard input as they come.",
            "It uses HARBINGER_TOKEN, or else a key in HARBINGER_API_KEY that was made with --push.",
            "It is safe to run again with the same times. It exits with 3 if some lines were refused."
        },
        footer = {"  harbinger push --id dock-7 --value 12", "  harbinger push readings.jsonl"})
final class PushCommand implements Callable<Integer> {
    private static final int SOME_REFUSED = 3;

    /** About 7,000 lines, and twice the longest that a server takes. */
    private static final int REQUEST_BYTES = 512 << 10;

    private static final int LEAST_REQUEST_BYTES = 8 << 10;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Parameters(
            paramLabel = "FILE",
            arity = "0..1",
            description = "Lines like {\"id\": \"dock-7\", \"value\": 12, \"taken_at\": \"2027-01-04T08:01:10Z\"}.")
    @Nullable
    Path file;

    @Option(names = "--id", paramLabel = "ID", description = "The sensor of a single reading.")
    @Nullable
    String id;

    @Option(names = "--value", paramLabel = "N")
    @Nullable
    Double value;

    @Option(names = "--out-of-service", description = "In place of --value.")
    boolean outOfService;

    @Option(names = "--taken-at", paramLabel = "TIME", description = "Such as 2027-01-04T08:01:10Z; otherwise now.")
    @Nullable
    Instant takenAt;

    private final BatchSize requestBytes = new BatchSize(LEAST_REQUEST_BYTES, REQUEST_BYTES);
    private long linesSent;
    private long newest;
    private long known;
    private long refused;

    @Override
    public Integer call() throws IOException {
        byte[] single =
                BadUsage.unlessUnderstood(() -> Optional.ofNullable(single())).orElse(null);
        try (HarbingerClient client = cluster.connect()) {
            Pusher pusher = ClusterOptions.pusher(client);
            if (single != null) {
                send(pusher, single);
            } else if (file == null || file.toString().equals("-")) {
                sendAll(pusher, System.in);
            } else {
                try (InputStream in = Files.newInputStream(file)) {
                    sendAll(pusher, in);
                }
            }
        }
        System.out.printf("%,d new, %,d repeated or late, %,d refused.%n", newest, known, refused);
        return refused > 0 ? SOME_REFUSED : 0;
    }

    /** Null if the readings are to come as lines. */
    private byte @Nullable [] single() {
        if (id == null && value == null && !outOfService && takenAt == null) {
            return null;
        }
        if (id == null || file != null || outOfService == (value != null)) {
            throw new IllegalArgumentException("give a file, or --id with either --value or --out-of-service");
        }
        long millis = takenAt == null ? System.currentTimeMillis() : takenAt.toEpochMilli();
        if (value != null && !Double.isFinite(value)) {
            return PushLines.writeFailed(id, value, millis);
        }
        return PushLines.write(
                List.of(value == null ? PushedReading.outOfService(id, millis) : PushedReading.of(id, value, millis)));
    }

    /** Sends the whole lines that have come so far, without waiting for more, so that it can follow a pipe. */
    private void sendAll(Pusher pusher, InputStream in) throws IOException {
        byte[] buffer = new byte[REQUEST_BYTES];
        int held = 0;
        int read;
        while ((read = in.read(buffer, held, Math.min(requestBytes.next(), buffer.length - held))) >= 0) {
            held += read;
            // In UTF-16, with or without its mark, one of the first four bytes of a line of JSON is 0.
            if (linesSent == 0 && IntStream.range(0, Math.min(held, 4)).anyMatch(i -> buffer[i] == 0)) {
                throw new IllegalArgumentException("the lines seem to be in UTF-16; convert them to UTF-8");
            }
            int whole = held;
            while (whole > 0 && buffer[whole - 1] != '\n') {
                whole--;
            }
            if (whole == 0 && held == buffer.length) {
                throw new IllegalArgumentException(
                        "line " + (linesSent + 1) + " is too long; put one JSON object on each line");
            }
            send(pusher, Arrays.copyOf(buffer, whole));
            held -= whole;
            System.arraycopy(buffer, whole, buffer, 0, held);
        }
        send(pusher, Arrays.copyOf(buffer, held));
    }

    private void send(Pusher pusher, byte[] lines) {
        if (lines.length == 0) {
            return;
        }
        long startNanos = System.nanoTime();
        BulkReport report = pusher.pushLines(lines).join();
        requestBytes.sent(lines.length, System.nanoTime() - startNanos);
        newest += report.created();
        known += report.unchanged();
        refused += report.refused().size();
        for (BulkReport.RefusedLine line : report.refused()) {
            String sensor = line.id() == null ? "" : " (" + line.id() + ")";
            System.err.println("line " + (linesSent + line.line()) + sensor + ": " + line.detail());
        }
        for (byte b : lines) {
            linesSent += b == '\n' ? 1 : 0;
        }
    }
}
