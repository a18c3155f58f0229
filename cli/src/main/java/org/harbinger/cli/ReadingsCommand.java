package org.harbinger.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.harbinger.api.FeedGap;
import org.harbinger.api.FeedPage;
import org.harbinger.api.Refusal;
import org.harbinger.client.FeedReader;
import org.harbinger.client.HarbingerClient;
import org.harbinger.wire.FeedLines;
import org.harbinger.wire.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "readings",
        description = "Prints every saved reading as JSON Lines, each sensor's in order. It causes no read."
                + " It needs HARBINGER_API_KEY with a key that was made with --feed, or HARBINGER_TOKEN."
                + " It exits with 3 at a gap.",
        footer = {
            "  harbinger readings --kind river-gauge > kept.jsonl",
            "  harbinger readings --follow --cursor-file feed.cursor >> readings.jsonl"
        })
final class ReadingsCommand implements Callable<Integer> {
    private static final int GAP_EXIT = 3;
    private static final Path OUTPUT = Path.of("/dev/stdout");
    private static final Duration WAIT = Duration.ofSeconds(30);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** Without {@code --follow}, it gives up after being refused for so long. */
    private static final long PATIENCE_NANOS = 30_000_000_000L;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--kind", paramLabel = "KIND", description = "Only this kind's readings.")
    @Nullable
    String kind;

    @Option(names = "--follow", description = "Go on with new readings, through any failure, until stopped.")
    boolean follows;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "Start from the place in this file, and save the place there after each page.")
    @Nullable
    Path cursorFile;

    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description =
                    "Where to start if no cursor file says: a cursor, or 'now'. Default: the oldest that is kept.")
    @Nullable
    String after;

    @Option(
            names = "--each-page",
            paramLabel = "COMMAND",
            description =
                    "Give each page to this shell command, on its standard input. The place is saved only if it succeeds.")
    @Nullable
    String eachPage;

    // Keeps a reader going; there is no gain to measure. Off, since a job that nobody watches would pass a gap
    // unnoticed. Turn it on where new readings matter more than old ones, as for an alert. See journal/feed.md.
    @Option(names = "--past-gaps", description = "At a gap, print a line {\"gap\": ...} and go on.")
    boolean passesGaps;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (CursorFile file = cursorFile == null ? null : new CursorFile(cursorFile);
                HarbingerClient client = cluster.connect()) {
            FeedReader feed = kind == null ? feedOf(client) : feedOf(client).ofKind(kind);
            String saved = file == null ? null : file.read();
            String cursor = saved == null ? after : saved;
            if (file != null && eachPage == null) {
                CutLine.dropFrom(OUTPUT, new FileOutputStream(FileDescriptor.out).getChannel());
            }
            // The first request does not wait, so a place from "now" is saved before any line is given.
            for (Duration wait = Duration.ZERO; ; wait = follows ? WAIT : Duration.ZERO) {
                FeedPage page = next(feed, cursor, wait);
                FeedGap gap = page.gap();
                if (gap != null && !explain(gap)) {
                    return GAP_EXIT;
                }
                byte[] lines = gap == null
                        ? FeedLines.write(page.readings())
                        : Json.lines(List.of(Map.of("gap", FeedLines.membersOf(gap))));
                if (lines.length > 0 && !deliver(lines)) {
                    return 0;
                }
                if (file != null && !page.cursor().equals(saved)) {
                    file.save(page.cursor());
                    saved = page.cursor();
                }
                cursor = page.cursor();
                if (!follows && !page.more()) {
                    return 0;
                }
            }
        }
    }

    private static FeedReader feedOf(HarbingerClient client) {
        if (!ClusterOptions.token().isEmpty()) {
            return client.feed(ClusterOptions.token());
        }
        if (System.getenv("HARBINGER_API_KEY") == null) {
            throw new IllegalArgumentException(
                    "set HARBINGER_API_KEY to a key that was made with --feed, or HARBINGER_TOKEN to the operator's token");
        }
        return client.feed();
    }

    private FeedPage next(FeedReader feed, @Nullable String cursor, Duration wait) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (boolean troubled = false; ; troubled = true) {
            try {
                FeedPage page = feed.next(cursor, wait).join();
                if (troubled) {
                    System.err.println("The feed goes on from where it was.");
                }
                return page;
            } catch (CompletionException failure) {
                if (!(failure.getCause() instanceof Refusal refusal && mayPass(refusal))
                        || (!follows && System.nanoTime() - startNanos > PATIENCE_NANOS)) {
                    throw failure;
                }
                if (!troubled) {
                    System.err.println("The feed is held up: " + refusal.getMessage() + ". Still trying.");
                }
                Thread.sleep(PAUSE);
            }
        }
    }

    private static boolean mayPass(Refusal refusal) {
        return refusal.code() == Refusal.Code.UNAVAILABLE || refusal.code() == Refusal.Code.OVER_QUOTA;
    }

    /** Says whether to go on. */
    private boolean explain(FeedGap gap) {
        System.err.println("There is a gap in the feed: " + gap.describe() + "."
                + (passesGaps ? "" : " To go on without them, run this again with --past-gaps."));
        return passesGaps;
    }

    /** False if the reader of the output has left. A file is synced, since the cursor must never be ahead of it. */
    private boolean deliver(byte[] lines) throws IOException, InterruptedException {
        if (eachPage != null) {
            run(eachPage, lines);
            return true;
        }
        Terminal.printUtf8(lines);
        if (Terminal.lostOutput()) {
            if (cursorFile == null && Terminal.outputIsPipe()) {
                return false;
            }
            throw new IOException("the output takes no more, so its last page will be given again");
        }
        if (cursorFile != null && Files.isRegularFile(OUTPUT)) {
            FileDescriptor.out.sync();
        }
        return true;
    }

    private static void run(String command, byte[] input) throws IOException, InterruptedException {
        Process process = new ProcessBuilder("sh", "-c", command)
                .inheritIO()
                .redirectInput(ProcessBuilder.Redirect.PIPE)
                .start();
        boolean tookAll = true;
        try (OutputStream in = process.getOutputStream()) {
            in.write(input);
        } catch (IOException _) {
            tookAll = false;
        }
        int status = process.waitFor();
        if (status != 0 || !tookAll) {
            throw new IOException("the command of --each-page "
                    + (status != 0 ? "exited with " + status : "did not read its whole page")
                    + ", so that page will be given again");
        }
    }
}
