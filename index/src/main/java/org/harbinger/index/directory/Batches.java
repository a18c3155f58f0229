package org.harbinger.index.directory;

import com.google.protobuf.MessageLite;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.index.calls.Futures;

/** Keeps each log entry small, since a group's heartbeats wait behind it on a slow link. */
final class Batches {
    private static final int MOST_BYTES = 256 << 10;

    private Batches() {}

    /** Sends {@code rows} as one command, or as several if that is too large, and gives a result for each row. */
    static <T, M extends MessageLite, R> CompletableFuture<List<R>> send(
            List<T> rows, Function<List<T>, M> commandOf, Function<M, CompletableFuture<List<R>>> submit) {
        M command = commandOf.apply(rows);
        if (rows.size() == 1 || command.getSerializedSize() <= MOST_BYTES) {
            return submit.apply(command);
        }
        int half = rows.size() / 2;
        return Futures.gather(
                List.of(rows.subList(0, half), rows.subList(half, rows.size())), part -> send(part, commandOf, submit));
    }
}
