package org.harbinger.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class GatewayMeterTest {
    @Property(seed = "3")
    void greedyShardsThatNeverTalkLeaveAFifthSpareAndUseMostOfTheRest(@ForAll @IntRange(min = 1, max = 8) int shards) {
        List<GatewayMeter> meters =
                Stream.generate(() -> new GatewayMeter(50, 0)).limit(shards).toList();
        meters.forEach(meter -> meter.report(0, 0));
        List<Long> offered = new ArrayList<>();
        // All wake together from idleness, and each learns the gateway's count only from replies to its own probes.
        for (long now = 60_000; now < 120_000; now += 25) {
            int turn = (int) (now / 25 % 8);
            int before = offered.size();
            while (turn < shards && meters.get(turn).hasRoom(now)) {
                meters.get(turn).take(now);
                offered.add(now);
            }
            if (offered.size() > before) {
                meters.get(turn).report(offered.size(), now);
            }
        }
        for (int i = 200; i < offered.size(); i++) {
            assertThat(offered.get(i) - offered.get(i - 200)).isGreaterThanOrEqualTo(5_000);
        }
        assertThat(offered.size()).isGreaterThan(60 * 25);
    }

    @Test
    void verificationFindsRoomAtAFullGatewayAndStillLeavesAFifthSpare() {
        GatewayMeter meter = new GatewayMeter(50, 0);
        int offered = 0;
        for (long now = 10_000; now <= 15_000; now += 25) {
            for (; meter.hasRoom(now); offered++) {
                meter.take(now);
            }
        }
        int verified = 0;
        for (; meter.hasRoomToVerify(15_000); verified++) {
            meter.take(15_000);
        }

        assertThat(verified).isGreaterThan(10);
        assertThat(offered + verified).isLessThanOrEqualTo(200);
    }
}
