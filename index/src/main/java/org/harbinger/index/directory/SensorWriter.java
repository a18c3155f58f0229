package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorWrite;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.Registry.Change;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.Registry.Saved;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.DirectoryCommand.Step;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.directory.wire.Row;

/**
 * Registers, changes and removes sensors: reads each row, records an intent on the condition that the row has not
 * changed since, and carries it out. A writer that loses that race reads again. Because of the condition, a copy of a
 * write that the network delivers late cannot undo a later one.
 */
final class SensorWriter {
    private static final String CONTENDED = "others keep changing the same sensor";

    private final DirectoryCalls directory;
    private final Resolver resolver;
    private final Handover handover;

    SensorWriter(DirectoryCalls directory, Resolver resolver, Handover handover) {
        this.directory = directory;
        this.resolver = resolver;
        this.handover = handover;
    }

    /** Saves valid sensors with distinct ids. */
    CompletableFuture<List<Saved>> put(List<SensorWrite> sensors, Patience patience) {
        return patience.untilAll(
                sensors,
                CONTENDED,
                open -> resolve(open, patience).thenCompose(found -> tryPut(over(open, found), found, patience)));
    }

    CompletableFuture<Saved> change(String id, UnaryOperator<Sensor> change, Patience patience) {
        return patience.retry(() -> resolver.resolve(List.of(id), false, patience)
                .thenCompose(found -> {
                    Registered old = found.getFirst().sensor();
                    if (old == null) {
                        throw Resolver.noSuchSensor(id);
                    }
                    return tryPut(List.of(change.apply(old.sensor())), found, patience)
                            .thenApply(saved -> saved.getFirst().orElseThrow(() -> Patience.notYet(CONTENDED)));
                }));
    }

    /** Saves those of a backup's sensors that are not registered. */
    CompletableFuture<List<Saved>> restore(List<BackedUp> sensors, long seqFloor, Patience patience) {
        return patience.untilAll(
                sensors,
                CONTENDED,
                open -> resolve(open.stream().<SensorWrite>map(BackedUp::sensor).toList(), patience)
                        .thenCompose(found -> tryAll(
                                found,
                                i -> found.get(i).sensor() == null ? Change.CREATED : Change.UNCHANGED,
                                i -> open.get(i).intent(found.get(i).row().getTombstone(), seqFloor),
                                patience)));
    }

    /** What {@link #put} would do. */
    CompletableFuture<List<Saved>> check(List<SensorWrite> sensors, Patience patience) {
        return resolve(sensors, patience)
                .thenApply(found -> IntStream.range(0, sensors.size())
                        .mapToObj(i ->
                                outcomeOf(changeOf(over(sensors.get(i), found.get(i)), found.get(i)), found.get(i)))
                        .toList());
    }

    /** Removes a sensor, and says whether it was registered at some time during the call. */
    CompletableFuture<Boolean> remove(String id, Patience patience) {
        AtomicBoolean existed = new AtomicBoolean();
        return patience.retry(() -> resolver.resolve(List.of(id), false, patience)
                .thenCompose(all -> {
                    Found found = all.getFirst();
                    existed.compareAndSet(false, found.sensor() != null);
                    List<Row> intents =
                            found.row().hasHome() ? List.of(withIntent(found, Intent.getDefaultInstance())) : List.of();
                    return carryOut(intents, patience).thenApply(overtaken -> {
                        if (!overtaken.isEmpty()) {
                            throw Patience.notYet(CONTENDED);
                        }
                        return existed.get();
                    });
                }));
    }

    /** Saves each sensor over what was found for it; gives no result where that has changed since. */
    private CompletableFuture<List<Optional<Saved>>> tryPut(
            List<Sensor> sensors, List<Found> found, Patience patience) {
        return tryAll(
                found,
                i -> changeOf(sensors.get(i), found.get(i)),
                i -> Registrations.intentFor(sensors.get(i)),
                patience);
    }

    private CompletableFuture<List<Optional<Saved>>> tryAll(
            List<Found> found, IntFunction<Change> changeAt, IntFunction<Intent> intentAt, Patience patience) {
        List<Row> intents = new ArrayList<>();
        List<Saved> outcomes = new ArrayList<>();
        for (int i = 0; i < found.size(); i++) {
            outcomes.add(outcomeOf(changeAt.apply(i), found.get(i)));
            if (outcomes.getLast().change() != Change.UNCHANGED) {
                intents.add(withIntent(found.get(i), intentAt.apply(i)));
            }
        }
        return carryOut(intents, patience)
                .thenApply(overtaken -> IntStream.range(0, found.size())
                        .mapToObj(i -> Optional.of(outcomes.get(i))
                                .filter(_ ->
                                        !overtaken.contains(found.get(i).row().getId())))
                        .toList());
    }

    /** Records and finishes each row's intent, and gives the ids of those rows that had changed first. */
    private CompletableFuture<Set<String>> carryOut(List<Row> rows, Patience patience) {
        patience.requireStillWanted();
        return directory.commit(Step.STEP_INTEND, rows, patience).thenCompose(applied -> {
            List<Row> recorded = new ArrayList<>();
            Set<String> overtaken = new HashSet<>();
            for (int i = 0; i < rows.size(); i++) {
                if (applied.get(i)) {
                    recorded.add(rows.get(i));
                } else {
                    overtaken.add(rows.get(i).getId());
                }
            }
            return handover.finish(recorded, patience).thenApply(_ -> overtaken);
        });
    }

    private CompletableFuture<List<Found>> resolve(List<SensorWrite> sensors, Patience patience) {
        return resolver.resolve(sensors.stream().map(SensorWrite::id).toList(), false, patience);
    }

    private static List<Sensor> over(List<SensorWrite> writes, List<Found> found) {
        return IntStream.range(0, writes.size())
                .mapToObj(i -> over(writes.get(i), found.get(i)))
                .toList();
    }

    private static Sensor over(SensorWrite write, Found found) {
        return write.over(found.sensor() == null ? null : found.sensor().sensor());
    }

    private static Row withIntent(Found found, Intent intent) {
        return found.row().toBuilder().setIntent(intent).build();
    }

    private static Saved outcomeOf(Change change, Found found) {
        return new Saved(change, found.row().getEpoch() + (change == Change.UNCHANGED ? 0L : 1L));
    }

    private static Change changeOf(Sensor sensor, Found found) {
        if (found.sensor() == null) {
            return Change.CREATED;
        }
        boolean same = found.sensor().sensor().equals(sensor)
                && found.sensor().version() == found.row().getEpoch();
        return same ? Change.UNCHANGED : Change.UPDATED;
    }
}
