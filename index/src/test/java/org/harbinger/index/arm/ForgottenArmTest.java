package org.harbinger.index.arm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.Founding;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.api.Test;

/** A dock is given {@code reports} and armed, and the cluster then goes back to a state from before that. */
class ForgottenArmTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final ArmedDocks radio = new ArmedDocks(cluster.sim);
    private final Sensor sensor = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
    private final ArmedDocks.Dock dock = radio.dock(sensor.id());

    @Test
    void shouldKeepTheBudgetAfterARestoreIntoANewCluster() {
        register();
        Registered backup = cluster.await(cluster.registry().get("d"));
        arm();

        for (String server : List.of("s0", "s1", "s2")) {
            cluster.machine(server).crash();
            cluster.machine(server).disk().wipe();
        }
        List.of("s0", "s1", "s2").forEach(cluster::start);
        cluster.restartGateway("north");
        cluster.await(cluster.node("s0").createCluster(Founding.withDefaults("hash")));
        cluster.settle();
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("north", "north:1", 1_000, false))));
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin()
                .restoreSensors(List.of(new BackedUp(backup.sensor(), null, 0, false, ByteString.EMPTY))));
        cluster.await(cluster.admin().markRestore(false));

        assertThat(contactsInABusyHour()).isLessThanOrEqualTo(30);
    }

    @Test
    void shouldKeepTheBudgetAfterAForcedRecovery() {
        register();
        cluster.machine("s2").crash();
        cluster.runSeconds(15);
        arm();

        cluster.machine("s0").crash();
        cluster.machine("s1").crash();
        cluster.start("s2");
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecovery(List.of("s0", "s1")));

        assertThat(contactsInABusyHour()).isLessThanOrEqualTo(30);
    }

    private void register() {
        cluster.radios = _ -> radio;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.registry().put(sensor));
        cluster.settle();
    }

    private void arm() {
        cluster.await(cluster.registry().put(sensor.withReports(true)));
        for (int second = 0; second < 60; second += 5) {
            cluster.search(cluster.running().getLast(), TestCluster.nearby());
            cluster.runSeconds(5);
        }
        cluster.demand(sensor);
        assertThat(dock.arm.getEdgesList()).containsExactly(4.5);
    }

    /** The dock keeps crossing its edge, within the terms of its arm, and an app keeps asking for it verified. */
    private long contactsInABusyHour() {
        long startMillis = cluster.sim.nowNanos() / 1_000_000;
        for (int step = 0; step < 360; step++) {
            dock.set(step / 3 % 2 * 7);
            cluster.demand(sensor);
            cluster.runSeconds(10);
        }
        return dock.contactMillis.stream()
                .filter(millis -> millis >= startMillis && millis < startMillis + 3_600_000)
                .count();
    }
}
