package org.harbinger.gateway.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.harbinger.api.Coverage;
import org.harbinger.gateway.mqtt.PacketDecoder.Packet;
import org.harbinger.runtime.Clock;

/**
 * The subscriber's side of one MQTT connection. It judges nothing in a message, since a broker resends for ever a message on which its
 * client hangs up. journal/mqtt-subscriber.md says why this is no library's.
 */
final class Connection extends SimpleChannelInboundHandler<Packet> {
    static final int SILENCE_SECONDS = 10;

    private final Subscription subscription;
    private final Broker broker;
    private final Subscription.Receiver receiver;
    private final Clock clock;
    private final Pings pings;
    private final BrokerQueue queue = new BrokerQueue();
    private boolean accepted;
    private boolean ended;
    /** 0 until the broker has granted every subscription. */
    private long subscribedMillis;
    /** The broker may have dropped messages until then. */
    private long overflowMillis;

    Connection(Subscription subscription, Broker broker, Subscription.Receiver receiver, Clock clock) {
        this.subscription = subscription;
        this.broker = broker;
        this.receiver = receiver;
        this.clock = clock;
        this.pings = new Pings(clock.wallMillis());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.writeAndFlush(subscription.greeting());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Packet packet) throws IOException {
        if (ended) {
            return;
        }
        Channel channel = context.channel();
        ByteBuf body = packet.body();
        switch (packet.header() >> 4) {
            case Packets.CONNACK -> greeted(channel, (body.readByte() & 1) != 0, body.readUnsignedByte());
            case Packets.SUBACK -> {
                subscription.answered(channel, body.readUnsignedShort(), body.getUnsignedByte(body.writerIndex() - 1));
                subscribedMillis = subscription.isGranted() ? pings.earliestMillis() : 0;
            }
            case Packets.PUBLISH -> {
                receiver.take(messageIn(packet, channel));
                channel.config().setAutoRead(receiver.hasRoom());
            }
            case Packets.PUBREL ->
                channel.writeAndFlush(Packets.acknowledgement(Packets.PUBCOMP, body.readUnsignedShort()));
            case Packets.PINGRESP -> pingAnswered();
            case Packets.DISCONNECT ->
                throw new IOException("reason code " + (body.isReadable() ? body.readUnsignedByte() : 0));
            default -> throw new IOException("it does not speak MQTT");
        }
    }

    private void pingAnswered() {
        pings.answered();
        BrokerQueue.State state = queue.answered(pings.acknowledged());
        if (state == BrokerQueue.State.EMPTY_AFTER_OVERFLOW) {
            overflowMillis = clock.wallMillis();
        }
        if (subscribedMillis > 0) {
            receiver.answered(pings.earliestMillis(), state != BrokerQueue.State.MAY_HOLD_MORE);
            if (queue.hasNoneOpen(pings.acknowledged())) {
                receiver.drained(pings.earliestMillis());
            }
        }
        long sinceMillis = Math.max(subscribedMillis, overflowMillis);
        if (state == BrokerQueue.State.EMPTY && 0 < subscribedMillis && sinceMillis <= pings.earliestMillis()) {
            receiver.heard(new Coverage(sinceMillis, pings.earliestMillis()));
        }
    }

    private void greeted(Channel channel, boolean sessionPresent, int code) {
        if (code != 0) {
            end(channel, Disconnection.refused(code));
            return;
        }
        if (subscription.wasOnlyAsking(sessionPresent)) {
            ended = true;
            channel.writeAndFlush(Packets.bare(Packets.DISCONNECT)).addListener(ChannelFutureListener.CLOSE);
            return;
        }
        accepted = true;
        receiver.began(pings.earliestMillis());
        Future<?> ticks = channel.eventLoop()
                .scheduleWithFixedDelay(() -> tick(channel), 0, Pings.PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> ticks.cancel(false));
        subscription.connected(channel, sessionPresent);
    }

    private void tick(Channel channel) {
        pings.sent(clock.wallMillis(), queue.acknowledged());
        channel.writeAndFlush(Packets.bare(Packets.PINGREQ));
        channel.config().setAutoRead(receiver.hasRoom());
    }

    private Message messageIn(Packet packet, Channel channel) {
        ByteBuf body = packet.body();
        String topic = body.readCharSequence(body.readUnsignedShort(), UTF_8).toString();
        int qos = (packet.header() >> 1) & 3;
        int packetId = qos == 0 ? 0 : body.readUnsignedShort();
        if (broker.version5() && !packet.cut()) {
            body.skipBytes(PacketDecoder.readLength(body));
        }
        queue.received(qos > 0);
        return new Message(
                topic,
                packet.cut() ? null : ByteBufUtil.getBytes(body),
                (packet.header() & 1) != 0,
                pings.earliestMillis(),
                qos == 0
                        ? null
                        : () -> {
                            if (channel.isActive()) {
                                channel.writeAndFlush(Packets.acknowledgement(
                                                qos == 1 ? Packets.PUBACK : Packets.PUBREC, packetId))
                                        .addListener(_ -> queue.noteAcknowledged());
                            }
                        });
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && context.channel().config().isAutoRead()) {
            fail(context.channel(), new IOException("nothing came for " + SILENCE_SECONDS + " s"));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(context.channel(), new IOException("the broker closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(context.channel(), cause);
    }

    void fail(Channel channel, Throwable cause) {
        end(channel, Disconnection.of(cause, accepted, broker));
    }

    private void end(Channel channel, Disconnection why) {
        if (!ended) {
            ended = true;
            receiver.ended();
            subscription.disconnected(why, accepted);
            channel.close();
        }
    }
}
