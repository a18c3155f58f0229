package org.harbinger.cluster.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.Roster;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.Versions;
import org.harbinger.cluster.replica.Strangers;
import org.harbinger.cluster.store.ServerIdentity;
import org.harbinger.cluster.wire.Frame;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Endpoint;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Identity;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Network;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Receiver;
import org.harbinger.runtime.Role;
import org.harbinger.runtime.Uplink;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link Rpc} on a host's network. A reply goes back over the connection that its request came by. */
public final class NetworkRpc implements Rpc {
    private static final Logger LOG = LoggerFactory.getLogger(NetworkRpc.class);
    private static final int MAX_OPEN_CALLS = 100_000;
    private static final int MAX_PAYLOAD_BYTES = Network.MAX_FRAME_BYTES - 4096;

    private static final int ECHO_SERVICE = 0;
    private static final Duration ECHO_TIMEOUT = Duration.ofSeconds(5);
    /** Echoes go out no more often than this, so the frames in between need not be noted. */
    private static final long CALLER_GAP_NANOS = 10_000_000;

    /** A server, a connection that it used, and when. */
    private record Caller(String server, Peer peer, long heardNanos) {}

    private record Call(String server, CompletableFuture<ByteString> reply) {}

    private final Host host;
    private final List<Loop> allLoops;
    private final String self;
    private final ServerIdentity identity;
    private final Map<Integer, Handler> handlers = new ConcurrentHashMap<>();
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    private final AtomicLong lastCall;
    private final Endpoint endpoint;
    private final PeerAuthenticator door;
    private volatile Consumer<String> onUnreachable = _ -> {};
    private volatile boolean listening;
    private volatile boolean started;
    private final EchoWindow window;
    private volatile @Nullable Caller lastHeard;

    /** Starts listening, and turns every frame away until {@link #start}. */
    public NetworkRpc(
            Host host,
            ClusterConfig config,
            Collection<String> seeds,
            ServerIdentity identity,
            PeerAuthenticator.Folder folder,
            RandomGenerator random) {
        this.host = host;
        this.allLoops = Stream.concat(host.queryLoops().stream(), host.loops().stream())
                .distinct()
                .toList();
        this.self = config.server();
        this.identity = identity;
        // A random start keeps a reply to the previous process from matching a call of this one.
        this.lastCall = new AtomicLong(random.nextLong());
        this.window = new EchoWindow(host.clock(), this::echo);
        handlers.put(ECHO_SERVICE, (_, request) -> CompletableFuture.completedFuture(request));
        this.endpoint = host.network().listen(config.address(), new Inbound());
        this.door = new PeerAuthenticator(host, config, endpoint.address(), seeds, identity, folder, this::dial);
        listening = true;
    }

    /** Call it once the {@link #roster} has been told what the stored metadata says. */
    public void start() {
        started = true;
    }

    public Roster roster() {
        return door;
    }

    /** Sets who hears, on any loop, that the connection to a server broke. */
    public void onUnreachable(Consumer<String> listener) {
        onUnreachable = listener;
    }

    public void close() {
        listening = false;
        endpoint.close();
        identity.close();
        calls.values().forEach(call -> call.reply.completeExceptionally(unavailable("this server is stopping")));
    }

    @Override
    public String self() {
        return self;
    }

    @Override
    public Versions versions() {
        return door.versions();
    }

    @Override
    public void register(int service, Handler handler) {
        if (handlers.putIfAbsent(service, handler) != null) {
            throw new IllegalStateException("service " + service + " has a handler already");
        }
    }

    @Override
    public CompletableFuture<ByteString> call(String server, int service, ByteString request, Duration timeout) {
        CompletableFuture<ByteString> reply = new CompletableFuture<>();
        Holder target = identity.holderOf(server);
        if (!door.isOpen()) {
            reply.completeExceptionally(unavailable("server " + self + " is waiting to join its cluster"));
        } else if (server.equals(self)) {
            handle(self, service, request).whenComplete((result, failure) -> {
                if (failure == null) {
                    reply.complete(result);
                } else {
                    reply.completeExceptionally(ClusterException.of(failure));
                }
            });
        } else if (target == null || !listening) {
            reply.completeExceptionally(unavailable("the address of server " + server + " is not known"));
        } else if (request.size() > MAX_PAYLOAD_BYTES) {
            reply.completeExceptionally(tooLarge(request));
        } else if (calls.size() >= MAX_OPEN_CALLS) {
            reply.completeExceptionally(new ClusterException(Reason.BUSY, "too many calls await a reply"));
        } else {
            dial(server, target.address(), open(server, service, request, reply));
        }
        return limit(reply, server, timeout);
    }

    private void dial(String server, String address, Frame frame) {
        endpoint.send(address, new Identity(Role.SERVER, server), frame.toByteArray());
    }

    /** Notes a call that awaits {@code reply}, and gives the frame that makes it. */
    private Frame open(String server, int service, ByteString request, CompletableFuture<ByteString> reply) {
        long id = lastCall.incrementAndGet();
        calls.put(id, new Call(server, reply));
        reply.whenComplete((_, _) -> calls.remove(id));
        return frame(server, Frame.Kind.REQUEST, request)
                .setService(service)
                .setCall(id)
                .build();
    }

    private CompletableFuture<ByteString> limit(CompletableFuture<ByteString> reply, String server, Duration timeout) {
        if (!reply.isDone()) {
            Cancellable timer = nearestLoop()
                    .schedule(
                            timeout.toNanos(),
                            () -> reply.completeExceptionally(new ClusterException(
                                    Reason.TIMEOUT, "server " + server + " did not answer in time")));
            reply.whenComplete((_, _) -> timer.cancel());
        }
        return reply;
    }

    @Override
    public void send(String server, int service, ByteString message) {
        Holder target = identity.holderOf(server);
        if (server.equals(self)) {
            handle(self, service, message);
        } else if (target != null && listening && door.isOpen()) {
            Frame.Builder frame = frame(server, Frame.Kind.MESSAGE, message);
            dial(server, target.address(), frame.setService(service).build());
        }
    }

    @Override
    public Uplink uplink() {
        return window;
    }

    /** Asks a server that was among the last heard, so is alive and connected already. */
    private CompletableFuture<Boolean> echo() {
        Caller caller = lastHeard;
        if (caller == null) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<ByteString> reply = new CompletableFuture<>();
        caller.peer.send(
                open(caller.server, ECHO_SERVICE, ByteString.EMPTY, reply).toByteArray());
        return limit(reply, caller.server, ECHO_TIMEOUT).handle((_, failure) -> failure == null);
    }

    @Override
    public SortedMap<String, String> addresses() {
        return identity.addresses();
    }

    @Override
    public void learnAddresses(Map<String, String> hostPortByServer) {
        hostPortByServer.forEach(door::hearOf);
    }

    @Override
    public void forgetAddress(String server) {
        identity.forget(server);
    }

    /** The caller's own loop if it is on one, since a timer there wakes no other thread. */
    private Loop nearestLoop() {
        for (Loop loop : allLoops) {
            if (loop.inLoop()) {
                return loop;
            }
        }
        return host.loops().getFirst();
    }

    private Frame.Builder frame(String to, Frame.Kind kind, ByteString payload) {
        return door.sign(to).setKind(kind).setPayload(payload);
    }

    private CompletableFuture<ByteString> handle(String from, int service, ByteString request) {
        Handler handler = handlers.get(service);
        if (handler == null) {
            return CompletableFuture.failedFuture(unavailable("server " + self + " is starting"));
        }
        try {
            return handler.handle(from, request);
        } catch (ClusterException refusal) {
            return CompletableFuture.failedFuture(refusal);
        } catch (RuntimeException failure) {
            LOG.warn("Service {} failed on a request from {}", service, from, failure);
            return CompletableFuture.failedFuture(failure);
        }
    }

    private void reply(Peer peer, Frame request, @Nullable ByteString result, @Nullable Throwable failure) {
        Frame.Builder frame;
        if (failure != null) {
            ClusterException cause = ClusterException.of(failure);
            ByteString message = ByteString.copyFromUtf8(String.valueOf(cause.getMessage()));
            frame = frame(request.getFrom(), Frame.Kind.FAILURE, message)
                    .setReason(cause.reason().ordinal());
        } else if (result != null && result.size() > MAX_PAYLOAD_BYTES) {
            reply(peer, request, null, tooLarge(result));
            return;
        } else {
            frame = frame(request.getFrom(), Frame.Kind.REPLY, result == null ? ByteString.EMPTY : result);
        }
        peer.send(frame.setCall(request.getCall()).build().toByteArray());
    }

    private void complete(Frame frame) {
        Call call = calls.get(frame.getCall());
        if (call == null) {
            return;
        }
        if (frame.getKind() == Frame.Kind.REPLY) {
            call.reply.complete(frame.getPayload());
        } else {
            Reason reason = Reason.values()[Math.clamp(frame.getReason(), 0, Reason.values().length - 1)];
            call.reply.completeExceptionally(
                    new ClusterException(reason, frame.getPayload().toStringUtf8()));
        }
    }

    private static ClusterException unavailable(String why) {
        return new ClusterException(Reason.UNAVAILABLE, why);
    }

    private static ClusterException tooLarge(ByteString payload) {
        return new ClusterException(Reason.FAILED, "a message of " + payload.size() + " bytes is too large to send");
    }

    private final class Inbound implements Receiver {
        @Override
        public void receive(Peer peer, byte[] bytes) {
            Frame frame = listening && peer.role() == Role.SERVER ? parse(bytes) : null;
            if (frame == null || !door.understands(frame) || !peer.mayBe(frame.getFrom())) {
                return;
            }
            if (!started) {
                turnAway(peer, frame);
            } else if (frame.getKind() == Frame.Kind.DISOWNED) {
                handle(frame.getFrom(), frame.getService(), frame.getPayload());
            } else if (door.isForeign(frame)) {
                disown(peer, frame);
                turnAway(peer, frame);
            } else if (door.admits(peer, frame)) {
                take(peer, frame);
            } else {
                turnAway(peer, frame);
            }
        }

        /** Spares a caller its timeout. */
        private void turnAway(Peer peer, Frame frame) {
            Call call = calls.get(frame.getCall());
            if (frame.getKind() == Frame.Kind.REQUEST) {
                reply(
                        peer,
                        frame,
                        null,
                        unavailable("server " + self + " is starting, or does not know this one as a member"));
            } else if (call != null) {
                call.reply.completeExceptionally(unavailable("server " + call.server + " is not a member now"));
            }
        }

        private void disown(Peer peer, Frame frame) {
            if (frame.getKind() == Frame.Kind.MESSAGE && door.clusterId() != 0) {
                ByteString answer = Strangers.answer(frame.getService(), frame.getPayload());
                if (!answer.isEmpty()) {
                    peer.send(frame(frame.getFrom(), Frame.Kind.DISOWNED, answer)
                            .setService(frame.getService())
                            .build()
                            .toByteArray());
                }
            }
        }

        private void take(Peer peer, Frame frame) {
            noteCaller(frame.getFrom(), peer);
            switch (frame.getKind()) {
                case MESSAGE -> handle(frame.getFrom(), frame.getService(), frame.getPayload());
                case REQUEST ->
                    handle(frame.getFrom(), frame.getService(), frame.getPayload())
                            .whenComplete((result, failure) -> reply(peer, frame, result, failure));
                case REPLY, FAILURE -> complete(frame);
                default -> LOG.warn("Server {} sent a frame of an unknown kind", frame.getFrom());
            }
        }

        private void noteCaller(String server, Peer peer) {
            Caller last = lastHeard;
            long nowNanos = host.clock().monotonicNanos();
            if (last == null || nowNanos - last.heardNanos >= CALLER_GAP_NANOS) {
                lastHeard = new Caller(server, peer, nowNanos);
                window.heard();
            }
        }

        private static @Nullable Frame parse(byte[] bytes) {
            // The payload stays a view of the frame, which never changes.
            CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
            in.enableAliasing(true);
            try {
                return Frame.parseFrom(in);
            } catch (IOException malformed) {
                LOG.warn("Dropped a malformed frame: {}", malformed.toString());
                return null;
            }
        }

        @Override
        public void unreachable(String hostPort) {
            identity.addresses().forEach((server, serverAddress) -> {
                if (serverAddress.equals(hostPort)) {
                    onUnreachable.accept(server);
                    calls.values().stream()
                            .filter(call -> call.server.equals(server))
                            .toList()
                            .forEach(call -> call.reply.completeExceptionally(
                                    unavailable("server " + server + " cannot be reached")));
                }
            });
        }
    }
}
