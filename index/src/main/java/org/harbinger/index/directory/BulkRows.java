package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.harbinger.api.Refusal;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.index.directory.Registry.Change;
import org.harbinger.index.directory.Registry.RefusedRow;
import org.harbinger.index.directory.Registry.Saved;
import org.jspecify.annotations.Nullable;

/** The rows of one bulk call: sorts out those that are invalid or repeated, and tallies what becomes of the rest. */
final class BulkRows<T> {
    private final List<T> accepted = new ArrayList<>();
    private final List<Integer> positions = new ArrayList<>();
    private final List<RefusedRow> refused = new ArrayList<>();
    private final List<Repeat> repeats = new ArrayList<>();

    /** The row at a position equals an accepted one. */
    private record Repeat(int position, int ofAccepted) {}

    /** What became of an accepted row: exactly one of the two. */
    record Outcome(@Nullable Saved saved, @Nullable Refusal refusal) {
        static Outcome of(Saved saved) {
            return new Outcome(saved, null);
        }

        static Outcome of(Refusal refusal) {
            return new Outcome(null, refusal);
        }

        Saved savedOrThrow() {
            if (saved == null) {
                throw Objects.requireNonNull(refusal);
            }
            return saved;
        }
    }

    /** {@code check} throws a {@link Refusal} for an invalid row. */
    BulkRows(List<? extends T> rows, Function<T, String> idOf, Consumer<T> check) {
        requireBatch(rows.size());
        Map<String, Integer> firstById = HashMap.newHashMap(rows.size());
        for (int position = 0; position < rows.size(); position++) {
            T row = rows.get(position);
            try {
                check.accept(row);
                Integer first = firstById.putIfAbsent(idOf.apply(row), accepted.size());
                if (first == null) {
                    accepted.add(row);
                    positions.add(position);
                } else if (accepted.get(first).equals(row)) {
                    repeats.add(new Repeat(position, first));
                } else {
                    throw new Refusal(
                            Refusal.Code.CONFLICT,
                            "id",
                            "an earlier row has the id " + idOf.apply(row) + " and differs");
                }
            } catch (Refusal refusal) {
                refused.add(new RefusedRow(position, refusal));
            }
        }
    }

    static void requireBatch(int rows) {
        if (rows > Registry.MAX_BATCH) {
            throw new Refusal(Refusal.Code.TOO_LARGE, "one call takes at most " + Registry.MAX_BATCH + " rows");
        }
    }

    /** The rows to carry out; no two have the same id. */
    List<T> accepted() {
        return accepted;
    }

    /** Tallies the outcome of each accepted row. */
    BulkResult result(List<Outcome> outcomes) {
        int[] counts = new int[Change.values().length];
        List<RefusedRow> allRefused = new ArrayList<>(refused);
        for (int i = 0; i < outcomes.size(); i++) {
            Outcome outcome = outcomes.get(i);
            if (outcome.refusal() != null) {
                allRefused.add(new RefusedRow(positions.get(i), outcome.refusal()));
            } else if (outcome.saved() != null) {
                counts[outcome.saved().change().ordinal()]++;
            }
        }
        for (Repeat repeat : repeats) {
            Refusal refusal = outcomes.get(repeat.ofAccepted).refusal();
            if (refusal != null) {
                allRefused.add(new RefusedRow(repeat.position, refusal));
            } else {
                counts[Change.UNCHANGED.ordinal()]++;
            }
        }
        allRefused.sort(Comparator.comparingInt(RefusedRow::index));
        return new BulkResult(
                counts[Change.CREATED.ordinal()],
                counts[Change.UPDATED.ordinal()],
                counts[Change.UNCHANGED.ordinal()],
                allRefused);
    }

    /** The result of a call with one row; throws its refusal. */
    Saved only(List<Outcome> outcomes) {
        Saved saved = outcomes.isEmpty() ? null : outcomes.getFirst().saved();
        if (saved == null) {
            throw result(outcomes).refused().getFirst().refusal();
        }
        return saved;
    }
}
