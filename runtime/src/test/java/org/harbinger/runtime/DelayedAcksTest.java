package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DelayedAcksTest {
    private final List<String> events = new ArrayList<>();
    private final ChannelConfig socket = new DefaultChannelConfig(new EmbeddedChannel()) {
        @Override
        public <T> boolean setOption(ChannelOption<T> option, T value) {
            assertThat(option).isSameAs(EpollChannelOption.TCP_QUICKACK);
            return events.add(value.equals(true) ? "acknowledge" : "delay");
        }
    };

    @Test
    void everySecondReadIsAcknowledged() {
        EmbeddedChannel channel = new EmbeddedChannel(DefaultChannelId.newInstance(), false, socket, new DelayedAcks());

        List.of("a", "b", "c", "d").forEach(channel::writeInbound);

        assertThat(events).containsExactly("delay", "acknowledge", "delay", "delay", "acknowledge", "delay");
        assertThat(channel.inboundMessages()).containsExactly("a", "b", "c", "d");
    }
}
