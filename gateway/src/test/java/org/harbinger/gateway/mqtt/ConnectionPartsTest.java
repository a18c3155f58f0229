package org.harbinger.gateway.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.harbinger.gateway.SetClock;
import org.harbinger.gateway.TlsFiles;
import org.harbinger.gateway.mqtt.PacketDecoder.Packet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ConnectionPartsTest {
    @Test
    void onlyTheStartOfAPacketOf128MibIsKept() {
        EmbeddedChannel channel = new EmbeddedChannel(new PacketDecoder());
        for (int next : new int[] {0x32, 0x80, 0x80, 0x80, 0x40}) {
            channel.writeInbound(Unpooled.buffer().writeByte(next));
        }
        byte[] mebibyte = new byte[1 << 20];
        for (int i = 0; i < 128; i++) {
            channel.writeInbound(Unpooled.wrappedBuffer(mebibyte));
        }
        channel.writeInbound(Packets.bare(Packets.PINGRESP));

        Packet large = channel.readInbound();
        assertThat(large.cut()).isTrue();
        assertThat(large.body().capacity()).isEqualTo(512 << 10);
        assertThat(channel.<Packet>readInbound().header()).isEqualTo(0xd0);
    }

    @Test
    void aMessageWithNoTimeStaysAfterADatedOneUnlessThatIsFarAhead() {
        SetClock clock = new SetClock();
        long start = clock.wallMillis();
        Message message = new Message("any", new byte[0], false, start, null);
        ArrivalTimes times = new ArrivalTimes(clock);
        clock.advance(900);

        times.noteDated("exact", start + 600, message);
        times.noteDated("exact", start - 60_000, message);
        times.noteDated("whole", start, message);
        times.noteDated("wrong", start + 60_000, message);

        assertThat(times.dateMillis("exact", message)).isEqualTo(start + 601);
        assertThat(times.dateMillis("whole", message)).isEqualTo(start + 999);
        assertThat(times.dateMillis("wrong", message)).isEqualTo(start);
    }

    @Test
    void aMessageWithNoTimeIsDatedByTheLastPingThatWasAnsweredBeforeIt() {
        SetClock clock = new SetClock();
        Pings pings = new Pings(clock.wallMillis());
        for (int second = 0; second < 80; second++) {
            clock.advance(1000);
            pings.sent(clock.wallMillis(), 0);
        }
        pings.answered();
        Message message = new Message("a", new byte[0], false, pings.earliestMillis(), null);
        ArrivalTimes times = new ArrivalTimes(clock);

        assertThat(times.dateMillis("a", message)).isEqualTo(SetClock.START_MILLIS + 1000);
        assertThat(times.dateMillis("a", message)).isEqualTo(SetClock.START_MILLIS + 1001);
    }

    @Test
    void aPausedBrokerKeepsTheConnectionForAsLongAsWeDo() {
        Broker broker = new Broker(URI.create("mqtt://localhost"), "", "", TlsFiles.NONE, true);

        int keepAliveSeconds = Packets.connect(broker, "b", false).getUnsignedShort(10);

        assertThat(keepAliveSeconds).isBetween(Connection.SILENCE_SECONDS, 300);
    }

    @Test
    void aMessageThatStalledBetweenTwoPingsIsNotDatedLate() {
        Pings pings = new Pings(0);
        pings.sent(1_000, 0);
        pings.answered();
        long publishedMillis = 1_100;

        assertThat(pings.earliestMillis()).isLessThanOrEqualTo(publishedMillis);
    }

    @Test
    void aWebSocketOpensToAHostWithAnUnderscore() throws IOException {
        Broker broker = new Broker(URI.create("ws://mqtt_broker:9001/mqtt"), "", "", TlsFiles.NONE, true);
        EmbeddedChannel channel = new EmbeddedChannel();
        broker.transport().accept(channel);

        channel.pipeline().fireChannelActive();

        assertThat(channel.<ByteBuf>readOutbound().toString(StandardCharsets.US_ASCII))
                .containsIgnoringCase("host: mqtt_broker:9001\r\n");
    }
}
