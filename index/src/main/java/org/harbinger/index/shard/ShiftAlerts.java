package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.core.forecast.neighbours.Alerts;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.ShiftAlert;
import org.harbinger.runtime.Clock;

/** Carries {@link Alerts} from a shard's leader to the shards around it, of any kind. Each is sent once, and may be lost. */
final class ShiftAlerts {
    private final Clock clock;
    private final Rpc rpc;
    private final Replicas replicas;
    private final Supplier<Topology> topology;
    private final Function<Group, Executor> writerOf;

    ShiftAlerts(
            Clock clock, Rpc rpc, Replicas replicas, Supplier<Topology> topology, Function<Group, Executor> writerOf) {
        this.clock = clock;
        this.rpc = rpc;
        this.replicas = replicas;
        this.topology = topology;
        this.writerOf = writerOf;
        rpc.register(Service.SHIFT_ALERT.number(), (_, message) -> {
            hear(Futures.parse(ShiftAlert.parser(), message));
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    }

    /** Call it about once a second on every replica, so that a new leader has no old news to tell. */
    void tell(Group from, Alerts alerts) {
        List<Area.Circle> places = alerts.takeUntold();
        if (places.isEmpty() || !from.isLeading()) {
            return;
        }
        groupsByServer(from, places).forEach((server, alert) -> {
            places.forEach(place -> alert.addPlacesBuilder()
                    .setLat(place.lat())
                    .setLon(place.lon())
                    .setRadiusM(place.radiusMeters()));
            if (server.equals(rpc.self())) {
                hear(alert.build());
            } else {
                rpc.send(server, Service.SHIFT_ALERT.number(), alert.build().toByteString());
            }
        });
    }

    /** The metadata does not say who leads a group, so all of its members hear. */
    private Map<String, ShiftAlert.Builder> groupsByServer(Group from, List<Area.Circle> places) {
        Topology metadata = topology.get();
        List<Cells.Footprint> footprints =
                places.stream().map(Cells.Footprint::new).toList();
        Map<String, ShiftAlert.Builder> alerts = new TreeMap<>();
        for (Kind kind : metadata.kinds()) {
            for (ShardRange shard : metadata.shardsOf(kind.name())) {
                if (shard.group() != from.id()
                        && footprints.stream().anyMatch(place -> place.touches(shard.fromCell(), shard.toCell()))) {
                    shard.members()
                            .forEach(server -> alerts.computeIfAbsent(server, _ -> ShiftAlert.newBuilder())
                                    .addGroups(shard.group()));
                }
            }
        }
        return alerts;
    }

    private void hear(ShiftAlert alert) {
        List<Area.Circle> places = alert.getPlacesList().stream()
                .limit(Alerts.MOST_UNTOLD)
                .map(place -> new Area.Circle(place.getLat(), place.getLon(), place.getRadiusM()))
                .toList();
        for (long id : alert.getGroupsList()) {
            Group group = replicas.local(id);
            if (group != null && group.machine() instanceof ShardMachine machine) {
                writerOf.apply(group).execute(() -> {
                    Contents contents = machine.contents();
                    if (contents != null) {
                        places.forEach(place -> contents.forecaster().alerts().hear(place, clock.wallMillis()));
                    }
                });
            }
        }
    }
}
