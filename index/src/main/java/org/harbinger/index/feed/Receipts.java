package org.harbinger.index.feed;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.feed.wire.Position;
import org.harbinger.index.feed.wire.Receipt;
import org.harbinger.index.feed.wire.StoredReceipts;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a lone server tell that a cursor is from after the copy of the folder that it runs on. No other server could tell it. Thread-safe.
 *
 * <p>Each cursor that has moved gets a <em>receipt</em>: a random number for this run of the process, and a count. The folder has each
 * run's last receipt before that is given out. So a folder that knows a receipt has everything that its cursor had passed.
 */
final class Receipts {
    private static final Logger LOG = LoggerFactory.getLogger(Receipts.class);
    private static final String FILE = "feed.receipts";
    private static final String DRAFT = "feed.receipts.draft";

    /** Of the runs that gave a cursor. A cursor from an earlier one gets a gap. */
    private static final int MOST_RUNS = 1_000;

    private final Host host;
    private final List<Receipt> ofPastRuns;

    /** Drawn at the first receipt. */
    private volatile long run;

    private long count;
    private CompletableFuture<?> saving = Futures.done();
    private @Nullable CompletableFuture<Receipt> next;

    /** Reads the folder. */
    Receipts(Host host) {
        this.host = host;
        this.ofPastRuns = load();
    }

    private List<Receipt> load() {
        try (InputStream in = host.disk().read(FILE)) {
            List<Receipt> stored = StoredReceipts.parseFrom(in).getLastOfRunsList();
            return stored.subList(Math.max(0, stored.size() - MOST_RUNS), stored.size());
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException unreadable) {
            LOG.warn("{} cannot be read, so the feed's readers will be told of a gap: {}", FILE, unreadable.toString());
            return List.of();
        }
    }

    /** Whether the cursor has a receipt that this folder never gave. */
    boolean disowns(Position cursor) {
        Receipt receipt = cursor.getReceipt();
        return cursor.hasReceipt()
                && receipt.getRun() != run
                && ofPastRuns.stream()
                        .noneMatch(last -> last.getRun() == receipt.getRun() && last.getCount() >= receipt.getCount());
    }

    /** A receipt that is saved after this call. All who ask during one write share the next. */
    synchronized CompletableFuture<Receipt> issue() {
        if (next == null) {
            CompletableFuture<Receipt> coming =
                    saving.handle((_, _) -> null).thenComposeAsync(_ -> save(draw()), host.fileWork());
            saving = coming;
            next = coming;
        }
        return next.copy();
    }

    private synchronized Receipt draw() {
        next = null;
        if (run == 0) {
            run = host.newRandom().nextLong() | 1;
        }
        return Receipt.newBuilder().setRun(run).setCount(++count).build();
    }

    private CompletableFuture<Receipt> save(Receipt receipt) {
        ByteString bytes = StoredReceipts.newBuilder()
                .addAllLastOfRuns(ofPastRuns)
                .addLastOfRuns(receipt)
                .build()
                .toByteString();
        try {
            return ChunkFiles.writeWhole(host, DRAFT, FILE, bytes).thenApply(_ -> receipt);
        } catch (IOException full) {
            return CompletableFuture.failedFuture(full);
        }
    }
}
