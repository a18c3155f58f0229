package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.harbinger.runtime.Clock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class MessageIdsTest implements Clock {
    private static final long EXCHANGE_LIFETIME_MILLIS = 247_000;
    /** A gateway that starts waits this long, in real time. */
    private static final long START_MILLIS = 110;

    private static final InetSocketAddress PROXY = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

    private long nowMillis;
    private long bootMillis;
    private long setBackMillis;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noIdComesRoundWithinItsLifetimeThroughFloodsLullsAndRestarts(boolean isStepped) throws IOException {
        Random random = new Random(1);
        Map<Integer, Long> usedMillis = new HashMap<>();
        int reused = 0;
        for (int boot = 0; boot < 6; boot++) {
            setBackMillis = isStepped ? 1_000 * random.nextLong(-200, 200) : 0;
            MessageIds ids = boot();
            for (int step = boot % 2 == 0 ? 3_000 : 30; step > 0; step--) {
                nowMillis += random.nextInt(300) == 0 ? 60_000 : random.nextInt(100);
                try {
                    for (int asked = 0; asked < 5_000; asked++) {
                        Long before = usedMillis.put(ids.take(PROXY), nowMillis);
                        if (before != null) {
                            assertThat(nowMillis - before).isGreaterThan(EXCHANGE_LIFETIME_MILLIS);
                            reused++;
                        }
                    }
                } catch (MessageIds.NoneFree _) {
                    // The flood goes on at the next step.
                }
            }
        }

        assertThat(reused).isGreaterThan(10_000);
        assertThat(usedMillis.keySet()).allMatch(id -> 0 <= id && id < 65_536);
    }

    @Test
    void aFloodOfReadsTakesNoIdFromAnotherDevice() throws IOException {
        MessageIds ids = boot();
        nowMillis += 3_600_000;
        for (int read = 0; read < 2_000; read++) {
            ids.take(PROXY);
        }
        assertThatThrownBy(() -> ids.take(PROXY)).isInstanceOf(MessageIds.NoneFree.class);

        ids.take(new InetSocketAddress(PROXY.getAddress(), 2));
        nowMillis += 1_000;
        for (int read = 0; read < 100; read++) {
            ids.take(PROXY);
        }
    }

    @Test
    void noIdRecursAfterARestartWithAClockThatWasSetBack() throws IOException {
        int before = boot().take(PROXY);

        setBackMillis = START_MILLIS + 60_000;
        nowMillis += 60_000;

        assertThat(boot().take(PROXY)).isNotEqualTo(before);
    }

    private MessageIds boot() throws IOException {
        nowMillis += START_MILLIS;
        bootMillis = nowMillis;
        MessageIds ids = new MessageIds(this, "k");
        // Every probe comes in a request that has the server's time.
        ids.noteServersTime(wallMillis() + setBackMillis);
        return ids;
    }

    @Override
    public long monotonicNanos() {
        return (nowMillis - bootMillis) * 1_000_000;
    }

    @Override
    public long wallMillis() {
        return 1_800_000_000_000L + nowMillis - setBackMillis;
    }
}
