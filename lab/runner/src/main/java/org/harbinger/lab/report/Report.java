package org.harbinger.lab.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.lab.check.Promises;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.score.Score;

/** All that was found in one run. {@link ReportFiles} writes it out. */
public record Report(
        Scenario scenario,
        boolean recordedTraces,
        Promises promises,
        ContactBook.Totals contacts,
        Score score,
        QueryBook.Totals queries,
        Map<String, Latency> latencies,
        List<SurgeBook.Effect> surges,
        List<StallBook.Stall> stalls,
        List<ChoreBook.Effect> chores,
        List<QueryBook.FaultEffect> faults) {
    private static final int LEAST_CASES = 100;

    /** Why the run fails; empty if it passes. Silence keeps every promise, so too little evidence fails too. */
    public List<String> failures() {
        return Stream.concat(breaches().stream(), untested().stream()).toList();
    }

    /** The promises that the run was meant to put to the test, and had too few cases for. */
    public List<String> untested() {
        List<String> untested = new ArrayList<>();
        promises.byName().forEach((name, verdict) -> {
            if (verdict.violations() == 0 && exercises(name) && verdict.checked() < LEAST_CASES) {
                untested.add("the " + name + " promise had only " + verdict.checked() + " cases, and needs 100");
            }
        });
        if (pressesBudgets() && promises.pressedSensors() < LEAST_CASES) {
            untested.add("only " + promises.pressedSensors() + " sensors reached 25 contacts in an hour, not 100");
        }
        return untested;
    }

    /** What the run saw go wrong. */
    public List<String> breaches() {
        List<String> failures = new ArrayList<>();
        promises.byName().forEach((name, verdict) -> {
            if (verdict.violations() > 0) {
                failures.add("the " + name + " promise was broken " + verdict.violations() + " times");
            }
        });
        if (queries.wholeOutsideFaults() < QueryBook.LEAST_WHOLE) {
            failures.add(String.format(
                    Locale.ROOT,
                    "outside faults only %.3f%% of queries were answered whole, not 99.9%%",
                    100 * queries.wholeOutsideFaults()));
        }
        return failures;
    }

    /** Whether the scenario can put a promise to the test. */
    public boolean exercises(String promise) {
        return switch (promise) {
            case "budget" -> scenario.durationMillis() >= RecentContacts.HOUR_MILLIS;
            case "completeness" -> anyLine(line -> line.mode().equals("reliable"));
            case "freshness" ->
                anyLine(line ->
                        !line.mode().equals("count") && line.waitMillis().orElse(1) > 0);
            case "monotonic", "labels" -> anyLine(line -> !line.mode().equals("count"));
            default -> true;
        };
    }

    /** A long run with faults, whose apps demand verification, is there to drive sensors to their limit. */
    private boolean pressesBudgets() {
        return exercises("budget")
                && !scenario.events(Event.Fault.class).isEmpty()
                && anyLine(line -> line.confidence().orElse(0) == 1);
    }

    private boolean anyLine(Predicate<Scenario.QuerySpec> test) {
        return scenario.traffic().queries().stream().anyMatch(test);
    }
}
