package org.harbinger.lab.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class BurnTest {
    /** A seed for each cause in journal/simulation.md. All that ever failed are in lab/failed-seeds.txt. */
    @Test
    void seedsThatOnceFailedPass() {
        StringWriter out = new StringWriter();

        boolean passed =
                new Campaign(new PrintWriter(out), false).run(new long[] {3, 6, 50, 161, 193, 242, 757, 5695}, 2);

        assertThat(out.toString()).doesNotContain("FAILED").contains("8 of 8 seeds passed");
        assertThat(passed).isTrue();
    }

    @Test
    void aSeedWithPolygonsAndRoutesPasses() {
        assertThat(Burn.run(18_000_001, _ -> {}).failures()).isEmpty();
    }

    @Test
    void aSeedWithGroupsAndIdsPasses() {
        assertThat(Burn.run(44_640_000, _ -> {}).failures()).isEmpty();
    }

    @Test
    void aSeedWithWatchesOfPushingSensorsPasses() {
        assertThat(Burn.run(17_000_003, _ -> {}).failures()).isEmpty();
    }

    @Test
    void aSeedWithWatchesPasses() {
        assertThat(Burn.run(19_000_000, _ -> {}).failures()).isEmpty();
    }

    /** Faults at two voters amid mixed releases, and then a lone founder and a returning old cluster too. */
    @ParameterizedTest
    @ValueSource(longs = {20_900_001, 30_000_001})
    void aSeedWithTheNewestKindsOfFaultPasses(long seed) {
        assertThat(Burn.run(seed, _ -> {}).failures()).isEmpty();
    }

    @Test
    void twoServersGiveTrueAgesJustAfterAWrongClockIsPutRight() {
        assertThat(Burn.run(15_880_179, _ -> {}).failures()).isEmpty();
    }

    @Test
    void aSeedWithStormsPasses() {
        assertThat(Burn.run(4, _ -> {}).failures()).isEmpty();
    }

    @Test
    void aSeedWhoseAppsAskAboutLaterTimesPasses() {
        Burn.Result result = Burn.run(16_000_000, _ -> {});

        assertThat(result.failures()).isEmpty();
        assertThat(result.report().score().arrivals()).hasSize(8);
    }

    @Test
    void aWideSeedThatLosesSeveralServersAtOncePasses() {
        List<String> trace = new ArrayList<>();

        Burn.Result result = Burn.run(10_000_017, trace::add);

        assertThat(result.failures()).isEmpty();
        assertThat(trace).anyMatch(line -> line.endsWith("are lost"));
    }

    @Test
    void aSeedRepeatsExactlyThroughAllItsFaults() {
        List<String> firstTrace = new ArrayList<>();
        List<String> secondTrace = new ArrayList<>();

        Burn.Result first = Burn.run(35, firstTrace::add);
        Burn.Result second = Burn.run(35, secondTrace::add);

        assertThat(first.failures()).isEmpty();
        assertThat(first.faults()).isGreaterThan(20);
        assertThat(secondTrace).isEqualTo(firstTrace);
        assertThat(second.fingerprint()).isEqualTo(first.fingerprint());
    }
}
