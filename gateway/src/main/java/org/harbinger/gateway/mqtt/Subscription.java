package org.harbinger.gateway.mqtt;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.harbinger.api.Coverage;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection to a broker with its subscriptions, both of which it makes again for as long as it is open. It has a thread of its own. */
final class Subscription implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);
    private static final int LONGEST_RETRY_SECONDS = 5;
    private static final int LEAST_FAILURE_CODE = 0x80;

    /** What the broker does with messages while we cannot take them. */
    enum Delivery {
        /** It keeps each until it is acknowledged, through restarts of the bridge. */
        DURABLE,
        /** It drops them, so whatever it sends has just been published. */
        LIVE
    }

    /**
     * What a connection is for. Some brokers give all of a login's connections one client id. A live connection's clean start would then wipe
     * the durable session, so it first asks, without a clean start, whether its id has a session.
     */
    private enum Purpose {
        /** If it has none, {@link #SUBSCRIBE} follows. One that it has may be left from an earlier question, so {@link #ASK_WITH_NEW_ID} follows. */
        ASK_WITH_OWN_ID,
        /** An id that was never used has a session only if the broker has replaced it, and that ends the subscription for good. */
        ASK_WITH_NEW_ID,
        SUBSCRIBE
    }

    /** Takes the messages. It must not block. */
    interface Receiver {
        void take(Message message);

        /** Nothing more is read while this is false. */
        default boolean hasRoom() {
            return true;
        }

        /** The broker is about to send again each message that was not acknowledged. */
        default void expectRepeats() {}

        /** The broker has accepted a connection. None of its messages has an earlier {@link Message#earliestMillis} than this. */
        default void began(long millis) {}

        /** The broker has answered a ping that was sent at that time. It may have had nothing else left for this connection. */
        default void answered(long sentMillis, boolean hasNothingLeft) {}

        /** The broker has surely sent all that it had for this connection at that time, whatever its window. */
        default void drained(long millis) {}

        /** The broker has had every subscription all this time, and has sent all that it got in it. */
        default void heard(Coverage coverage) {}

        /** There is no connection. */
        default void ended() {}
    }

    private final Broker broker;
    private final String clientId;
    private final boolean durable;
    private final List<String> filters;
    private final Receiver receiver;
    private final Clock clock;
    private final Consumer<Channel> transport;
    private final EventLoopGroup loop;
    private final CompletableFuture<Void> subscribed = new CompletableFuture<>();
    private final BitSet granted = new BitSet();
    private Purpose purpose;
    private String lastProblem = "";
    private int retrySeconds;

    Subscription(
            Broker broker, String clientId, Delivery delivery, List<String> filters, Receiver receiver, Clock clock)
            throws IOException {
        this.broker = broker;
        this.clientId = clientId;
        this.durable = delivery == Delivery.DURABLE;
        this.purpose = durable ? Purpose.SUBSCRIBE : Purpose.ASK_WITH_OWN_ID;
        this.filters = filters;
        this.receiver = receiver;
        this.clock = clock;
        this.transport = broker.transport();
        this.loop =
                new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("mqtt", true), NioIoHandler.newFactory());
        loop.execute(this::connect);
    }

    /** Completes once the broker has granted every subscription. Fails with an {@link IOException} if it never will. */
    CompletableFuture<Void> subscribed() {
        return subscribed;
    }

    private void connect() {
        Connection connection = new Connection(this, broker, receiver, clock);
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        // First, so that each byte of a long packet is a sign of life.
                        channel.pipeline().addLast(new IdleStateHandler(Connection.SILENCE_SECONDS, 0, 0));
                        transport.accept(channel);
                        channel.pipeline()
                                .addLast(
                                        new FlushConsolidationHandler(
                                                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
                                        new PacketDecoder(),
                                        connection);
                    }
                })
                .connect(broker.address());
        connecting.addListener(attempt -> {
            if (!attempt.isSuccess()) {
                connection.fail(connecting.channel(), attempt.cause());
            }
        });
    }

    ByteBuf greeting() {
        return switch (purpose) {
            case ASK_WITH_OWN_ID -> Packets.connect(broker, clientId, true);
            // Every broker must take 23 letters and digits.
            case ASK_WITH_NEW_ID ->
                Packets.connect(
                        broker, "harbinger" + HexFormat.of().toHexDigits(new SecureRandom().nextLong(), 14), true);
            case SUBSCRIBE -> Packets.connect(broker, clientId, durable);
        };
    }

    /** Takes the broker's answer to a connection that only asked about its session. Such a connection must then end unread. */
    boolean wasOnlyAsking(boolean sessionPresent) {
        if (purpose == Purpose.SUBSCRIBE) {
            return false;
        }
        if (sessionPresent && purpose == Purpose.ASK_WITH_NEW_ID) {
            String why =
                    "it gives all of a login's connections one client id, and messages with no time need a second connection;"
                            + " if each message has a time, leave out --date-by-arrival, or else have the broker keep client ids";
            if (!fail(why)) {
                LOG.warn(
                        "Messages with no time give no readings until a restart, since {} has changed: {}",
                        broker,
                        why);
            }
        } else {
            connectTo(sessionPresent ? Purpose.ASK_WITH_NEW_ID : Purpose.SUBSCRIBE);
        }
        return true;
    }

    private void connectTo(Purpose next) {
        purpose = next;
        loop.execute(this::connect);
    }

    void connected(Channel channel, boolean sessionPresent) {
        lastProblem = "";
        retrySeconds = 0;
        LOG.info("Connected to {} as {}", broker, clientId);
        if (sessionPresent) {
            receiver.expectRepeats();
        } else if (durable && subscribed.isDone()) {
            LOG.warn("{} has not kept the session, so what was published since the last connection is lost", broker);
        }
        // After a crash, the broker's session may be an older one that lacks some of them.
        granted.clear();
        for (int i = 0; i < filters.size(); i++) {
            subscribe(channel, i);
        }
    }

    boolean isGranted() {
        return granted.cardinality() == filters.size();
    }

    private void subscribe(Channel channel, int index) {
        channel.writeAndFlush(Packets.subscribe(broker.version5(), index + 1, filters.get(index), durable ? 1 : 0));
    }

    void answered(Channel channel, int packetId, int code) {
        int index = packetId - 1;
        String filter = filters.get(index);
        if (code < LEAST_FAILURE_CODE) {
            if (durable && code == 0) {
                LOG.warn(
                        "{} grants only QoS 0 for {}, so it keeps no messages while the bridge is down",
                        broker,
                        filter);
            }
            granted.set(index);
            if (isGranted()) {
                subscribed.complete(null);
            }
            return;
        }
        String why = "it does not let this login subscribe to " + filter;
        if (subscribed.isDone()) {
            warn("No subscription at", why);
            loop.schedule(() -> subscribe(channel, index), LONGEST_RETRY_SECONDS, TimeUnit.SECONDS);
        } else {
            fail(why);
        }
    }

    /** A mistake in the options ends the start. Once they have worked, any trouble is taken to be the broker's, and to pass. */
    void disconnected(Disconnection why, boolean wasAccepted) {
        if (loop.isShuttingDown()) {
            return;
        }
        if (purpose == Purpose.ASK_WITH_NEW_ID && why.needsOperator()) {
            connectTo(Purpose.SUBSCRIBE); // It tells our ids apart, since it has just taken the other.
            return;
        }
        if (why.needsOperator() && fail(why.text())) {
            return;
        }
        purpose = durable ? Purpose.SUBSCRIBE : Purpose.ASK_WITH_OWN_ID;
        warn("No connection to", why.text());
        retrySeconds = Math.min(retrySeconds + 1, LONGEST_RETRY_SECONDS);
        loop.schedule(this::connect, retrySeconds, TimeUnit.SECONDS);
    }

    private void warn(String lack, String why) {
        if (!why.equals(lastProblem)) {
            LOG.warn("{} {}, and will keep trying: {}", lack, broker, why);
        }
        lastProblem = why;
    }

    /** False if the start is over. */
    private boolean fail(String why) {
        return subscribed.completeExceptionally(new IOException("cannot use " + broker + ": " + why));
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(LONGEST_RETRY_SECONDS, TimeUnit.SECONDS);
    }
}
