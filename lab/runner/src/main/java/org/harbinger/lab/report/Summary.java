package org.harbinger.lab.report;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import java.util.Map;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Score;

/** A report as text for people. */
final class Summary {
    private final Report report;
    private final StringBuilder text = new StringBuilder();

    private Summary(Report report) {
        this.report = report;
    }

    static String of(Report report, Gates gates, Map<String, String> remarks) {
        Summary summary = new Summary(report);
        summary.line(
                "%s, seed %d: %,d sensors on %s traces for %,d s",
                report.scenario().name(),
                report.scenario().seed(),
                report.scenario().city().sensors(),
                report.recordedTraces() ? "recorded" : "generated",
                report.scenario().durationMillis() / 1000);
        summary.promises();
        summary.quality();
        summary.arrivals();
        summary.text.append(gates.describe());
        summary.queries();
        summary.faults();
        summary.text.append('\n');
        remarks.forEach((topic, remark) -> summary.line("%s: %s", topic, remark));
        report.breaches().forEach(failure -> summary.line("FAILED: %s", failure));
        report.untested().forEach(gap -> summary.line("TOO FEW CASES: %s, so the run has not passed", gap));
        if (report.failures().isEmpty()) {
            summary.line("%s", gates.allPass() ? "PASSED" : "The promises were kept, but not every gate has passed.");
        }
        return summary.text.toString();
    }

    private void promises() {
        line("%n%-14s %13s %11s", "Promise", "checked", "violations");
        report.promises().byName().forEach((name, verdict) -> {
            String note = report.exercises(name) ? "" : "  (this run cannot exercise it)";
            line("%-14s %,13d %,11d%s", name, verdict.checked(), verdict.violations(), note);
            verdict.examples().forEach(example -> line("    %s", example));
        });
    }

    private void quality() {
        ContactBook.Totals contacts = report.contacts();
        line(
                "%n%-18s %14s %8s %8s %10s %12s %6s",
                "Kind", "contacts/hour", "missed", "false", "unchecked", "calibration", "tails");
        report.score()
                .kinds()
                .forEach((kind, score) -> line(
                        "%-18s %14s %7.2f%% %7.2f%% %9.2f%% %12.3f %6.2f",
                        kind,
                        Score.isForm(kind)
                                ? ""
                                : String.format(
                                        Locale.ROOT,
                                        "%.2f",
                                        contacts.perSensorHourByKind().getOrDefault(kind, 0.0)),
                        100 * score.errors().missedShare(),
                        100 * score.errors().falseShare(),
                        100 * score.unchecked().fraction(),
                        score.calibrationError(Score.Period.WHOLE_RUN),
                        score.tail().fraction()));
        report.score().kinds().forEach((subject, score) -> {
            if (score.form().blockBrier().whole() > 0) {
                double inStorm = score.calibrationError(Score.Period.STORM);
                line(
                        "%s: the Brier score of its blocks is %.5f%s",
                        subject,
                        score.form().blockBrier().fraction(),
                        Double.isNaN(inStorm)
                                ? ""
                                : String.format(Locale.ROOT, "; its calibration error in a storm is %.3f", inStorm));
            }
            if (score.form().fartherMeters().whole() > 0) {
                line(
                        "%s: its matches are %.1f m farther than the true nearest",
                        subject, score.form().fartherMeters().fraction());
            }
        });
        line(
                "Contacts: %,d, or %.2f a sensor-hour; at most %d in an hour for a sensor, and %d a second for a gateway",
                contacts.total(), contacts.perSensorHour(), contacts.mostInAnyHour(), contacts.peakGatewayPerS());
    }

    private void arrivals() {
        if (!report.score().arrivals().isEmpty()) {
            line("%n%-14s %6s %8s %11s %12s %6s", "Later times", "in_s", "Brier", "last value", "calibration", "tails");
        }
        report.score()
                .arrivals()
                .forEach(score -> line(
                        "%-14s %6d %8.4f %11.4f %12.3f %6.2f",
                        score.kind(),
                        score.leadSeconds(),
                        score.brier().fraction(),
                        score.lastValueBrier().fraction(),
                        score.calibrationError(),
                        score.tail().fraction()));
    }

    private void queries() {
        QueryBook.Totals queries = report.queries();
        line(
                "%nQueries: %,d sent, %,d failed, %,d incomplete; outside faults %.3f%% answered whole",
                queries.sent(), queries.failed(), queries.incomplete(), 100 * queries.wholeOutsideFaults());
        line("%-14s %11s %9s %9s %9s %9s", "Latency, ms", "queries", "p50", "p99", "p99.9", "max");
        report.latencies()
                .forEach((name, ms) -> line(
                        "%-14s %,11d %9.1f %9.1f %9.1f %9.1f",
                        name, ms.count(), ms.p50(), ms.p99(), ms.p999(), ms.max()));
        report.chores()
                .forEach(chore -> line(
                        "During the %s at %.0f s: no-wait p50 / p99 / slowest of %.1f / %.1f / %.0f ms; %,d not whole",
                        chore.event(),
                        chore.atS(),
                        chore.noWait().p50(),
                        chore.noWait().p99(),
                        chore.noWait().max(),
                        chore.notWhole()));
        report.surges()
                .forEach(surge -> line(
                        "Surge at %.0f s: %,.0f a second sent and %,.0f answered whole, with no-wait p50 / p99 of %.0f / %.0f ms;"
                                + " failures took %.0f / %.0f ms; whole again %.1f s after it",
                        surge.atS(),
                        surge.sentPerS(),
                        surge.wholePerS(),
                        surge.noWait().p50(),
                        surge.noWait().p99(),
                        surge.failed().p50(),
                        surge.failed().p99(),
                        surge.wholeAgainMs() / 1e3));
    }

    private void faults() {
        if (!report.faults().isEmpty()) {
            line(
                    "%n%-26s %7s %7s %11s %14s %12s",
                    "Fault", "at, s", "failed", "incomplete", "whole after, s", "p99 10 s, ms");
        }
        for (QueryBook.FaultEffect fault : report.faults()) {
            line(
                    "%-26s %7.0f %,7d %,11d %14.1f %12.1f",
                    fault.action() + " " + fault.target(),
                    fault.atS(),
                    fault.failed(),
                    fault.incomplete(),
                    fault.wholeAgainMs() / 1e3,
                    fault.noWaitNext10s().p99());
        }
    }

    @FormatMethod
    private void line(String format, Object... values) {
        text.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
