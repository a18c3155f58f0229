package org.harbinger.index.rescue;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Endpoint;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Identity;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Network;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Receiver;
import org.harbinger.runtime.Role;
import org.jspecify.annotations.Nullable;

/**
 * A network inside one process, on which servers reach only each other. It goes by their names and ignores addresses, which belong
 * to the real cluster and its gateways. Thread-safe.
 */
final class Enclosure {
    /** More than this is not kept waiting for one server, and is dropped as a network would drop it. */
    private static final long MOST_WAITING_BYTES = 2L * Network.MAX_FRAME_BYTES;

    /** So that a server which tries again at once does not spin. */
    private static final long REFUSAL_NANOS = 10_000_000;

    private final Map<String, Port> listeners = new ConcurrentHashMap<>();

    /** A host that is {@code host} in all but its network. */
    Host enclose(String server, Host host) {
        return new EnclosedHost(host, new Network() {
            @Override
            public Endpoint listen(String hostPort, Receiver receiver) {
                Port port = new Port(hostPort, host.networkLoop(), receiver);
                listeners.put(server, port);
                return port;
            }

            @Override
            public Endpoint dial(Receiver receiver) {
                return new Port("", host.networkLoop(), receiver);
            }
        });
    }

    private final class Port implements Endpoint {
        private final String address;
        private final Loop loop;
        private final Receiver receiver;
        private final AtomicLong waitingBytes = new AtomicLong();
        private volatile boolean closed;

        Port(String address, Loop loop, Receiver receiver) {
            this.address = address;
            this.loop = loop;
            this.receiver = receiver;
        }

        @Override
        public String address() {
            return address;
        }

        @Override
        public void send(String hostPort, @Nullable Identity to, byte[] frame) {
            Port listener =
                    to == null || to.role() != Role.SERVER || to.name() == null ? null : listeners.get(to.name());
            if (listener == null) {
                loop.schedule(REFUSAL_NANOS, () -> receiver.unreachable(hostPort));
            } else {
                listener.take(this, frame);
            }
        }

        private void take(Port sender, byte[] frame) {
            Network.checkSize(frame);
            if (waitingBytes.addAndGet(frame.length) > MOST_WAITING_BYTES) {
                waitingBytes.addAndGet(-frame.length);
                return;
            }
            loop.execute(() -> {
                waitingBytes.addAndGet(-frame.length);
                if (!closed) {
                    receiver.receive(new Link(this, sender), frame);
                }
            });
        }

        @Override
        public void close() {
            closed = true;
        }
    }

    private record Link(Port near, Port far) implements Peer {
        @Override
        public Role role() {
            return Role.SERVER;
        }

        @Override
        public void send(byte[] frame) {
            far.take(near, frame);
        }
    }

    /** It tells no uptime, since the copy of a folder was never stopped only briefly. */
    private record EnclosedHost(Host host, Network network) implements Host {
        @Override
        public Clock clock() {
            return host.clock();
        }

        @Override
        public List<Loop> loops() {
            return host.loops();
        }

        @Override
        public List<Loop> queryLoops() {
            return host.queryLoops();
        }

        @Override
        public Loop networkLoop() {
            return host.networkLoop();
        }

        @Override
        public Executor background() {
            return host.background();
        }

        @Override
        public Executor fileWork() {
            return host.fileWork();
        }

        @Override
        public Executor longQueries() {
            return host.longQueries();
        }

        @Override
        public Executor diskWriter() {
            return host.diskWriter();
        }

        @Override
        public long heapBytes() {
            return host.heapBytes();
        }

        @Override
        public RandomGenerator newRandom() {
            return host.newRandom();
        }

        @Override
        public Disk disk() {
            return host.disk();
        }

        @Override
        public void halt(String why, Throwable cause) {
            host.halt(why, cause);
        }
    }
}
