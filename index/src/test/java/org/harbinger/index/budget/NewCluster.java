package org.harbinger.index.budget;

import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.Founding;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;

/** Replaces a cluster of one server by a new one, which reads through the gateway north. */
final class NewCluster {
    private NewCluster() {}

    static void create(TestCluster cluster) {
        cluster.machine("s0").crash();
        cluster.machine("s0").disk().wipe();
        cluster.start("s0");
        TestCluster.GATEWAYS.forEach(cluster::restartGateway);
        cluster.await(cluster.node("s0").createCluster(Founding.withDefaults("hash")));
        cluster.settle();
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("north", "north:1", 1_000, false))));
    }

    static void restore(TestCluster cluster, List<BackedUp> backup, Sensor... registeredFirst) {
        create(cluster);
        List.of(registeredFirst)
                .forEach(sensor -> cluster.await(cluster.registry().put(sensor)));
        restoreInto(cluster, backup, false);
    }

    /** Makes the same calls as the command does for the cluster's {@code own} backup, or for another's. */
    static void restoreInto(TestCluster cluster, List<BackedUp> backup, boolean own) {
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0, own ? 0 : 1, false));
        cluster.await(cluster.admin().restoreSensors(backup, own));
        cluster.await(cluster.admin().markRestore(false));
    }
}
