package org.harbinger.sim;

import java.io.UncheckedIOException;
import java.net.BindException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.ToLongBiFunction;
import org.harbinger.runtime.Receiver;
import org.jspecify.annotations.Nullable;

/** The wires between machines, and their faults. Any text serves as an address. */
public final class SimNetwork {
    private static final long RETRANSMIT_NANOS = 250_000_000;
    private static final long THIN_QUEUE_NANOS = 10_000_000_000L;
    private static final String ANY_PORT = ":0";

    /** The faults that touch one machine's frames. */
    private static final class Uplink {
        final BitSet cutTo = new BitSet();
        boolean isolated;
        long busyUntilNanos;
        long thinBytesPerSecond;

        @Nullable
        NetworkConditions conditions;
    }

    private final Simulation simulation;
    private final SplittableRandom random;
    private final List<Uplink> uplinks = new ArrayList<>();

    /** The last endpoint at each address, kept after it closes to tell a refusal from silence. */
    private final Map<String, SimEndpoint> listeners = new HashMap<>();

    private NetworkConditions usualConditions = NetworkConditions.CALM;
    private BiConsumer<Machine, Machine> tap = (_, _) -> {};
    private ToLongBiFunction<Machine, Machine> distanceNanos = (_, _) -> 0;
    private int nextFreePort = 40_000;
    private long fingerprint;
    private double packetLoss;
    private long bytesSent;
    private long uplinkBytesPerSecond;

    SimNetwork(Simulation simulation, SplittableRandom random) {
        this.simulation = simulation;
        this.random = random;
    }

    /** Makes all the frames of each machine share a link of this rate; 0 for none. */
    public void limitUplinks(long bytesPerSecond) {
        uplinkBytesPerSecond = bytesPerSecond;
    }

    /** Gives one machine a link of this rate, which loses the frames that would queue for over ten seconds; 0 ends that. */
    public void thin(Machine machine, long bytesPerSecond) {
        uplink(machine).thinBytesPerSecond = bytesPerSecond;
    }

    /** Sets the conditions for every machine that has none of its own. */
    public void setConditions(NetworkConditions conditions) {
        usualConditions = conditions;
    }

    /** Sets the conditions for the frames that {@code from} sends; null returns it to the usual ones. */
    public void setConditions(Machine from, @Nullable NetworkConditions conditions) {
        uplink(from).conditions = conditions;
    }

    /** Adds to the delay of each frame, by its sender and its recipient. No fault or healing changes that. */
    public void setDistances(ToLongBiFunction<Machine, Machine> oneWayNanos) {
        distanceNanos = oneWayNanos;
    }

    /** Silently loses the frames in one direction. */
    public void cut(Machine from, Machine to) {
        uplink(from).cutTo.set(to.id());
    }

    /** Undoes {@link #cut}. */
    public void mend(Machine from, Machine to) {
        uplink(from).cutTo.clear(to.id());
    }

    /** Silently loses every frame to and from {@code machine}. */
    public void isolate(Machine machine) {
        uplink(machine).isolated = true;
    }

    /** Undoes {@link #isolate}. */
    public void rejoin(Machine machine) {
        uplink(machine).isolated = false;
    }

    /** Loses this share of packets under TCP, which sends a frame again after a timeout and holds up those behind it. */
    public void losePackets(double share) {
        packetLoss = share;
    }

    /** Ends every cut and isolation, and calms all conditions. */
    public void heal() {
        uplinks.clear();
        packetLoss = 0;
        usualConditions = NetworkConditions.CALM;
    }

    /** Tells {@code listener} the sender and the recipient of every frame from now on. */
    public void tap(BiConsumer<Machine, Machine> listener) {
        tap = listener;
    }

    public long bytesSent() {
        return bytesSent;
    }

    long fingerprint() {
        return fingerprint;
    }

    SimEndpoint bind(SimHost host, String hostPort, Receiver receiver) {
        String address =
                hostPort.endsWith(ANY_PORT) ? hostPort.substring(0, hostPort.length() - 1) + nextFreePort++ : hostPort;
        SimEndpoint earlier = listeners.get(address);
        if (earlier != null && earlier.isOpen()) {
            throw new UncheckedIOException(address + " is in use", new BindException());
        }
        SimEndpoint endpoint = new SimEndpoint(host, address, receiver);
        listeners.put(address, endpoint);
        return endpoint;
    }

    @Nullable
    SimEndpoint lastListenerAt(String address) {
        return listeners.get(address);
    }

    boolean carries(Machine from, Machine to) {
        Uplink out = uplink(from);
        return from == to
                || (from.credentials() == to.credentials()
                        && !out.isolated
                        && !uplink(to).isolated
                        && !out.cutTo.get(to.id()));
    }

    /** Puts a frame on the wire: decides whether, when and how often it arrives. */
    void carry(SimLink link, byte[] frame) {
        fingerprint = (fingerprint * 31 + simulation.nowNanos()) * 31 + Arrays.hashCode(frame);
        bytesSent += frame.length;
        tap.accept(link.sender(), link.recipient());
        NetworkConditions conditions = conditionsOf(link.sender());
        if (!carries(link.sender(), link.recipient()) || happens(conditions.loss()) || overflows(link)) {
            return;
        }
        long arrivalNanos = drawArrivalNanos(link.sender())
                + sendingNanos(link, frame.length)
                + distanceNanos.applyAsLong(link.sender(), link.recipient());
        while (happens(packetLoss)) {
            arrivalNanos += RETRANSMIT_NANOS;
        }
        if (happens(conditions.duplication())) {
            link.deliverAt(arrivalNanos + random.nextLong(conditions.holdBack().toNanos() + 1), frame);
        }
        if (happens(conditions.reordering())) {
            link.deliverAt(arrivalNanos + random.nextLong(conditions.holdBack().toNanos() + 1), frame);
        } else {
            link.deliverInOrder(arrivalNanos, frame);
        }
    }

    private boolean overflows(SimLink link) {
        Uplink out = uplink(link.sender());
        return out.thinBytesPerSecond > 0
                && link.sender() != link.recipient()
                && out.busyUntilNanos - simulation.nowNanos() > THIN_QUEUE_NANOS;
    }

    /** A byte takes a nanosecond, unless frames must queue for a slow link. */
    private long sendingNanos(SimLink link, int bytes) {
        Uplink out = uplink(link.sender());
        long bytesPerSecond = out.thinBytesPerSecond > 0 ? out.thinBytesPerSecond : uplinkBytesPerSecond;
        if (bytesPerSecond == 0 || link.sender() == link.recipient()) {
            return bytes;
        }
        out.busyUntilNanos =
                Math.max(out.busyUntilNanos, simulation.nowNanos()) + bytes * 1_000_000_000L / bytesPerSecond;
        return out.busyUntilNanos - simulation.nowNanos();
    }

    long drawArrivalNanos(Machine from) {
        NetworkConditions conditions = conditionsOf(from);
        return simulation.nowNanos()
                + conditions.delay().toNanos()
                + random.nextLong(conditions.jitter().toNanos() + 1);
    }

    private NetworkConditions conditionsOf(Machine machine) {
        NetworkConditions own = uplink(machine).conditions;
        return own == null ? usualConditions : own;
    }

    private boolean happens(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private Uplink uplink(Machine machine) {
        while (uplinks.size() <= machine.id()) {
            uplinks.add(new Uplink());
        }
        return uplinks.get(machine.id());
    }
}
