package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.wire.DirectoryCommand.Step;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.map.ShardRange;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.SensorDetail;
import org.harbinger.runtime.Host;

/**
 * Restores "one owner for each sensor" after a forced recovery, by comparing every shard with the directory. The higher
 * version wins: a directory that lost rows learns them from the shards, and a shard that lost a departure repeats it.
 * Learning a row can expose a stale copy in a shard already passed, so passes go on until one changes nothing.
 */
final class Reconciler {
    private final Host host;
    private final DirectoryCalls directory;
    private final ShardCalls shards;
    private final Handover handover;
    private final MapCache map;

    Reconciler(Host host, DirectoryCalls directory, ShardCalls shards, Handover handover, MapCache map) {
        this.host = host;
        this.directory = directory;
        this.shards = shards;
        this.handover = handover;
        this.map = map;
    }

    /** Gives the number of rows that the directory learnt again. */
    CompletableFuture<Integer> run() {
        List<ShardRange> ranges = map.topology().kinds().stream()
                .flatMap(kind -> map.topology().shardsOf(kind.name()).stream())
                .toList();
        AtomicInteger relearnt = new AtomicInteger();
        return Futures.inTurn(ranges, range -> compare(range).thenAccept(relearnt::addAndGet))
                .thenCompose(_ -> relearnt.get() == 0
                        ? CompletableFuture.completedFuture(0)
                        : run().thenApply(more -> more + relearnt.get()));
    }

    private CompletableFuture<Integer> compare(ShardRange range) {
        Patience patience = new Patience(host, Registry.PATIENCE_NANOS);
        return patience.retry(
                        () -> shards.read(range.group(), ShardRead.newBuilder().setAllSensors(true)))
                .thenCompose(reply -> {
                    List<Registration> held = reply.getSensorsList().stream()
                            .map(SensorDetail::getRegistration)
                            .toList();
                    return directory
                            .rows(held.stream().map(Registration::getId).toList(), patience)
                            .thenCompose(rows -> repair(range.kind(), held, rows, patience));
                });
    }

    private CompletableFuture<Integer> repair(String kind, List<Registration> held, List<Row> rows, Patience patience) {
        List<Row> forgotten = new ArrayList<>();
        List<Row> stale = new ArrayList<>();
        for (int i = 0; i < rows.size(); i++) {
            Registration copy = held.get(i);
            Row row = rows.get(i);
            Home home = Registrations.home(kind, copy.getLat(), copy.getLon());
            Row.Builder here = Row.newBuilder().setId(row.getId()).setHome(home);
            if (copy.getVersion() > row.getEpoch() + (row.hasIntent() ? 1L : 0L)) {
                forgotten.add(here.setEpoch(Math.toIntExact(copy.getVersion())).build());
            } else if (copy.getVersion() < row.getEpoch() && !home.equals(row.getHome())) {
                stale.add(here.setEpoch(row.getEpoch() - 1).build());
            }
        }
        return handover.depart(stale, patience)
                .thenCompose(_ -> directory.commit(Step.STEP_RELEARN, forgotten, patience))
                .thenApply(_ -> forgotten.size());
    }
}
