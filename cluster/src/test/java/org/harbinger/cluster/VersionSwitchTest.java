package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.VersionRange;
import org.harbinger.cluster.node.Cluster;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Three servers that speak versions 7 and 8 hold one group, whose machines note the version of each command. */
@Tag("fast")
class VersionSwitchTest {
    private static final List<String> SERVERS = List.of("a", "b", "c");
    private static final long GROUP = 1;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Simulation simulation = new Simulation(1);
    private final Map<String, Machine> machines = new TreeMap<>();
    private final Map<String, Cluster> running = new TreeMap<>();
    private final Map<String, List<Integer>> applied = new TreeMap<>();

    private record Noter(Group group, List<Integer> versions) implements StateMachine {
        @Override
        public ByteString apply(long index, ByteString command) {
            versions.add(group.commandVersion());
            return command;
        }

        @Override
        public Snapshot snapshot() {
            return _ -> {};
        }

        @Override
        public void restore(InputStream in) {}
    }

    @Test
    void everyReplicaSwitchesAtOneIndexWheneverItAppliesTheLog() throws IOException {
        for (String server : SERVERS) {
            boot(server);
        }
        for (String server : SERVERS) {
            await(versions(server).use(7));
        }
        await(running.get("a").replicas().create(GROUP, ByteString.EMPTY, SERVERS, TIMEOUT));
        simulation.runFor(TIMEOUT);
        submit("a");
        simulation.network().isolate(machines.get("c"));
        submit("a");

        await(versions("a").use(8));
        submit("b");
        submit("a");
        assertThat(versions("c").inUse()).isEqualTo(7);
        simulation.network().heal();
        simulation.runFor(TIMEOUT);
        assertThat(applied.values()).allMatch(List.of(7, 7, 8, 8)::equals);

        machines.get("b").losePower();
        boot("b");
        simulation.runFor(TIMEOUT);
        assertThat(applied.get("b")).containsExactly(7, 7, 8, 8);
    }

    @Test
    void aServerTakesNothingOfAVersionThatItsFolderLacks() throws IOException {
        boot("a");
        boot("b");
        await(versions("a").use(7));
        await(versions("b").use(7));
        List<String> heard = new ArrayList<>();
        running.get("b").rpc().register(Rpc.FIRST_FREE_SERVICE, (from, request) -> {
            heard.add(from);
            return CompletableFuture.completedFuture(request);
        });
        Runnable call = () -> {
            running.get("a").rpc().send("b", Rpc.FIRST_FREE_SERVICE, ByteString.EMPTY);
            simulation.runFor(TIMEOUT);
        };
        machines.get("b").disk().setFull(true);
        await(versions("a").use(8));

        call.run();
        call.run();
        assertThat(heard).isEmpty();
        assertThat(versions("b").inUse()).isEqualTo(7);

        machines.get("b").disk().setFull(false);
        simulation.runFor(TIMEOUT);
        call.run();
        assertThat(heard).containsExactly("a");
    }

    private void boot(String server) throws IOException {
        Cluster cluster = Cluster.open(
                machines.computeIfAbsent(server, _ -> simulation.addMachine(server, Role.SERVER, 1))
                        .boot(),
                ClusterConfig.of("test", server, server + ":1").speaking(new VersionRange(7, 8)),
                SERVERS);
        SERVERS.forEach(other -> cluster.rpc().learnAddresses(Map.of(other, other + ":1")));
        List<Integer> versions = new ArrayList<>();
        applied.put(server, versions);
        running.put(server, cluster);
        await(cluster.start(group -> new Noter(group, versions), _ -> CompletableFuture.completedFuture(SERVERS)));
    }

    private Versions versions(String server) {
        return running.get(server).rpc().versions();
    }

    private void submit(String server) {
        simulation.runFor(Duration.ofMillis(500));
        await(running.get(server).replicas().submit(GROUP, SERVERS, ByteString.copyFromUtf8("x"), TIMEOUT));
    }

    private void await(CompletableFuture<?> step) {
        simulation.await(step, TIMEOUT);
    }
}
