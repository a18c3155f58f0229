package org.harbinger.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Fields;

/**
 * Sends a batch of JSON Lines, and sends it in halves if it is refused as too large, as by a proxy.
 *
 * <p>All lines of one id stay in one half, so the halves can share a ticket. Each half has blank lines in place of the other's, so
 * its report numbers the lines as the whole would.
 */
final class SplitBatches {
    private SplitBatches() {}

    static CompletableFuture<BulkReport> send(byte[] batch, Function<byte[], CompletableFuture<BulkReport>> sender) {
        return send(batch, SplitBatches::idOf, sender);
    }

    /** Readings have no ticket, so those of one sensor may be parted. */
    static CompletableFuture<BulkReport> sendReadings(
            byte[] batch, Function<byte[], CompletableFuture<BulkReport>> sender) {
        return send(batch, String::strip, sender);
    }

    private static CompletableFuture<BulkReport> send(
            byte[] batch, UnaryOperator<String> keyOf, Function<byte[], CompletableFuture<BulkReport>> sender) {
        return sender.apply(batch).exceptionallyCompose(failure -> {
            List<byte[]> halves = isTooLarge(failure) ? halves(batch, keyOf) : List.of();
            return halves.isEmpty()
                    ? CompletableFuture.failedFuture(failure)
                    : send(halves.get(0), keyOf, sender)
                            .thenCompose(first -> send(halves.get(1), keyOf, sender)
                                    .handle((second, late) -> {
                                        if (late != null) {
                                            throw new CompletionException(
                                                    cause(late) instanceof Refusal refusal
                                                            ? refusal.inDoubt()
                                                            : cause(late));
                                        }
                                        return sum(first, second);
                                    }));
        });
    }

    private static boolean isTooLarge(Throwable failure) {
        return cause(failure) instanceof Refusal refusal && refusal.code() == Refusal.Code.TOO_LARGE;
    }

    private static Throwable cause(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }

    /** Lines with one key stay together, so it is empty if all have the same. Latin-1 hands every byte on as it came. */
    private static List<byte[]> halves(byte[] batch, UnaryOperator<String> keyOf) {
        List<String> lines = List.of(new String(batch, ISO_8859_1).split("\n", -1));
        List<String> ids = lines.stream().map(keyOf).toList();
        List<String> distinct =
                ids.stream().filter(id -> !id.isEmpty()).distinct().toList();
        if (distinct.size() < 2) {
            return List.of();
        }
        Predicate<String> early = Set.copyOf(distinct.subList(0, distinct.size() / 2))::contains;
        return List.of(only(lines, ids, early), only(lines, ids, early.negate()));
    }

    /** Empty for a line that cannot be read, which the server will report. */
    private static String idOf(String line) {
        try {
            return line.isBlank()
                    ? ""
                    : Fields.parse(line.getBytes(ISO_8859_1), 0, line.length()).id("id");
        } catch (Refusal unreadable) {
            return "";
        }
    }

    private static byte[] only(List<String> lines, List<String> ids, Predicate<String> wanted) {
        StringBuilder half = new StringBuilder();
        for (int i = 0; i < lines.size(); i++) {
            half.append(wanted.test(ids.get(i)) ? lines.get(i) : "").append('\n');
        }
        return half.toString().getBytes(ISO_8859_1);
    }

    private static BulkReport sum(BulkReport first, BulkReport second) {
        return new BulkReport(
                first.created() + second.created(),
                first.updated() + second.updated(),
                first.unchanged() + second.unchanged(),
                Stream.concat(first.refused().stream(), second.refused().stream())
                        .sorted(Comparator.comparingInt(BulkReport.RefusedLine::line))
                        .toList());
    }
}
