package org.harbinger.lab.burn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The checker can fail: the product passes each drill, and with a bug planted in it breaks the expected promise. */
@Execution(ExecutionMode.CONCURRENT)
class PlantedBugTest {
    static Stream<Arguments> bugs() {
        return Stream.of(
                arguments(Bugs.AgeFromTheReply.class, Drill.CALM, "freshness"),
                arguments(Bugs.HopForgotten.class, Drill.RELAYS, "freshness"),
                arguments(Bugs.UnnoticedSuspend.class, Drill.SUSPENDS, "freshness"),
                arguments(Bugs.SkippedShard.class, Drill.CALM, "completeness"),
                arguments(Bugs.LedgerLeftBehind.class, Drill.MOVES_AT_THE_LIMIT, "budget"),
                arguments(Bugs.AcknowledgedBeforeTheSync.class, Drill.BLACKOUT, "durability"),
                arguments(Bugs.NoRestartGate.class, Drill.OLD_DISK_BESIDE_A_LAGGARD, "durability"),
                arguments(Bugs.EndlessLease.class, Drill.CUT_OFF_AFTER_SERVING, "monotonic"),
                arguments(Bugs.StaleRead.class, Drill.CUT_OFF_AFTER_SERVING, "monotonic"),
                arguments(SearchRaces.StaleRows.class, Drill.CALM, "monotonic"),
                arguments(SearchRaces.WritesUnnoticed.class, Drill.STORM, "labels"),
                arguments(Bugs.PushNumbersForgotten.class, Drill.UPLINKS, "monotonic"),
                arguments(Bugs.PushAcknowledgedAndDropped.class, Drill.UPLINKS, "durability"),
                arguments(WatchBugs.WritesPassedOver.class, Drill.WATCHES, "completeness"),
                arguments(WatchBugs.RejectionKept.class, Drill.WATCHES, "completeness"),
                arguments(WatchBugs.BlindnessUnsaid.class, Drill.WATCHES, "completeness"),
                arguments(WatchBugs.VerifiedKept.class, Drill.WATCHES, "freshness"),
                arguments(Bugs.AttributesDropped.class, Drill.EDITS, "durability"),
                arguments(TicketIgnored.class, Drill.EDITS, "write order"),
                arguments(Bugs.OwnBudgetIgnored.class, Drill.EDITS, "budget"),
                arguments(Bugs.MaxAgeIgnored.class, Drill.EDITS, "labels"),
                arguments(Bugs.AgeHalved.class, Drill.CALM, "labels"),
                arguments(Bugs.ReadingDefied.class, Drill.CALM, "labels"),
                arguments(Bugs.DatedByEachReplica.class, Drill.CALM, "replicas"),
                arguments(Bugs.TickNotRestored.class, Drill.CALM, "replicas"),
                arguments(Bugs.ServiceThrows.class, Drill.CALM, "log"),
                arguments(Bugs.PriceNotFinite.class, Drill.CALM, "log"));
    }

    @ParameterizedTest
    @EnumSource
    void theProductKeepsEveryPromise(Drill drill) {
        assertThat(drill.get())
                .hasSize(8)
                .allSatisfy((promise, violations) ->
                        assertThat(violations).as(promise).isZero());
    }

    @ParameterizedTest
    @MethodSource("bugs")
    void aPlantedBugIsCaught(Class<?> bug, Drill drill, String promise) throws ReflectiveOperationException {
        Map<String, Long> violations = violationsWith(bug, drill);

        assertThat(violations.get(promise))
                .as("violations of %s among %s", promise, violations)
                .isPositive();
    }

    @Test
    void theProductKeepsEveryPromiseWhenWritesFallInsideSearches() throws ReflectiveOperationException {
        assertThat(violationsWith(SearchRaces.Preempted.class, Drill.STORM).values())
                .containsOnly(0L);
    }

    @SuppressWarnings("unchecked") // The other loader's Drill is a different class with the same interface.
    private static Map<String, Long> violationsWith(Class<?> bug, Drill drill) throws ReflectiveOperationException {
        BuggyBuild build = new BuggyBuild(bug);
        Object buggyDrill =
                build.loadClass(Drill.class.getName()).getField(drill.name()).get(null);

        Map<String, Long> violations = ((Supplier<Map<String, Long>>) buggyDrill).get();

        assertThat(build.isPlanted())
                .as("the product still has the calls that the bug replaces")
                .isTrue();
        return violations;
    }
}
