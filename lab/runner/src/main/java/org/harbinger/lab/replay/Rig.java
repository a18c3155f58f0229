package org.harbinger.lab.replay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.VersionRange;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.field.gateway.SensorField;
import org.harbinger.field.gateway.Transmission;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.index.NodeConfig;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.report.Judge;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;

/**
 * The machines of one simulated run, wired together: index servers, the field's gateways, and the judge's ear on the
 * radio.
 */
public final class Rig {
    private static final int LOOPS = 2;
    private static final int SEEDS = 5;

    private final Simulation simulation;
    private final UnaryOperator<ClusterConfig> storage;
    private final SensorField field;
    private final List<SimServer> servers = new ArrayList<>();
    private final List<SimGateway> gateways = new ArrayList<>();
    private Function<SimServer, VersionRange> releases = _ -> ClusterVersion.SPOKEN;
    private int serversEver;
    private int credentials;

    /** Creates the machines, and starts none of them. */
    Rig(
            Simulation simulation,
            World world,
            Timeline timeline,
            Judge judge,
            UnaryOperator<ClusterConfig> storage,
            int serverCount) {
        this.simulation = simulation;
        this.storage = storage;
        this.field = new SensorField(world, timeline, simulation::nowMillis, this::transmit);
        field.onOffer(judge::offered);
        for (int number = 0; number < world.city().gateways(); number++) {
            var machine = simulation.addMachine(world.city().gatewayId(number), Role.GATEWAY, 1);
            gateways.add(
                    new SimGateway(simulation, machine, field, number, sent -> judge.contact(LoggedContact.of(sent))));
        }
        for (int number = 0; number < serverCount; number++) {
            addServer();
        }
    }

    public Simulation simulation() {
        return simulation;
    }

    /** The servers that have not been retired, up or down. */
    public List<SimServer> servers() {
        return Collections.unmodifiableList(servers);
    }

    public List<Station> gateways() {
        return Collections.unmodifiableList(gateways);
    }

    /** The servers, then the gateways. */
    public List<Station> stations() {
        List<Station> all = new ArrayList<>(servers);
        all.addAll(gateways);
        return all;
    }

    /** Sets what chooses the cluster versions that a server speaks, each time that one starts. */
    public void chooseReleasesBy(Function<SimServer, VersionRange> choice) {
        releases = choice;
    }

    /** Adds a machine with an empty disk, whose server joins the cluster once started. */
    public SimServer addServer() {
        String name = "index-" + serversEver++;
        SimServer server = unlistedServer(name);
        servers.add(server);
        return server;
    }

    /** A further machine with an empty disk, which is not among the {@link #servers} and which no app asks. */
    public SimServer unlistedServer(String name) {
        Machine machine = simulation.addMachine(name, Role.SERVER, LOOPS);
        machine.setCredentials(credentials);
        return new SimServer(simulation, machine, () -> configOf(name), storage, server -> releases.apply(server));
    }

    /** Does what a new {@code harbinger init} does. Servers that are added from now on reach none of the earlier ones. */
    public void renewCredentials() {
        credentials++;
    }

    /** Restarts each gateway that lacks the newest credentials. One that is down gets them for its next start. */
    public void moveGateways() {
        for (SimGateway gateway : gateways) {
            Machine machine = gateway.machine();
            if (machine.credentials() != credentials) {
                machine.setCredentials(credentials);
                if (machine.isUp()) {
                    gateway.crash();
                    gateway.start();
                }
            }
        }
    }

    /** The sizes and the release of a server that starts now. */
    public UnaryOperator<ClusterConfig> storageOf(SimServer server) {
        VersionRange speaks = releases.apply(server);
        return usual -> storage.apply(usual).speaking(speaks);
    }

    /** Takes a server's machine away, until it is {@link #bringBack brought back}. */
    public void retire(SimServer server) {
        servers.remove(server);
        server.retire();
    }

    /** Lets a retired server start again, on the disk that it had. */
    public void bringBack(SimServer server) {
        server.bringBack();
        servers.add(server);
    }

    SensorField field() {
        return field;
    }

    String gatewayAddress(int gateway) {
        return gateways.get(gateway).address();
    }

    private void transmit(Transmission transmission) {
        gateways.get(transmission.gateway()).transmit(transmission);
    }

    /** The seeds are servers that still exist, as an operator who replaces machines would keep them. */
    private NodeConfig configOf(String name) {
        Map<String, String> seeds = new TreeMap<>();
        servers.stream().limit(SEEDS).forEach(seed -> seeds.put(seed.name(), addressOf(seed.name())));
        return new NodeConfig(name, addressOf(name), "", "", seeds);
    }

    private static String addressOf(String server) {
        return server + ":7400";
    }
}
