package org.harbinger.lab.savings;

import com.google.errorprone.annotations.FormatMethod;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import org.harbinger.lab.plot.Axis;
import org.harbinger.lab.plot.Panel;
import org.harbinger.lab.plot.Panel.Position;
import org.harbinger.lab.plot.Svg;
import org.harbinger.lab.savings.Savings.Outcome;

/** What {@link Savings} has found, as a page of text and as a plot. */
public record SavingsPage(Savings savings, List<Outcome> outcomes) {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final String POLLING_COLOUR = "#555555";
    private static final String PRESENT_COLOUR = "#0059b3";
    private static final int PANEL_WIDTH = 400;
    private static final int PANEL_HEIGHT = 280;
    private static final int COLUMN_WIDTH = Svg.LEFT + PANEL_WIDTH + 20;

    public String text() {
        Fleet fleet = savings.fleet();
        StringBuilder page = new StringBuilder();
        page.append(format(
                        "%,d sensors of the kind %s.\n",
                        fleet.sensors().size(), fleet.kind().name()))
                .append(format(
                        "Trained on %s to %s, and replayed from there to %s UTC.\n",
                        time(fleet.startMillis()), time(fleet.splitMillis()), time(fleet.endMillis())))
                .append(format(
                        "Each search lists the sensors within %,d m of one of them. A few places are far busier than the rest.\n",
                        savings.radiusMeters()));
        for (int level = 0; level < outcomes.size(); level++) {
            Outcome outcome = outcomes.get(level);
            Poller equal = outcome.equal();
            page.append(format(
                            "\n%s\n%-32s %9s %7s %7s %7s %10s\n",
                            heading(level), "", "contacts", "wrong", "missed", "false", "unchecked"))
                    .append(row(
                            "Your polling, every " + period(outcome.present()),
                            outcome.present().contactsPerHour(),
                            outcome.present().mistakes()))
                    .append(row("Harbinger", outcome.contactsPerHour(), outcome.mistakes()));
            if (equal.periodSeconds() != outcome.present().periodSeconds()) {
                page.append(row("Polling every " + period(equal), equal.contactsPerHour(), equal.mistakes()));
            }
            page.append(row(
                    "Reading when asked",
                    outcome.whenAsked().contactsPerHour(),
                    outcome.whenAsked().mistakes()));
            page.append(verdict(outcome)).append('\n');
        }
        page.append("""

                Contacts are for each sensor and hour. Wrong is the share of the sensors in answers that were on the wrong side.
                Missed is a share of the true matches, and false of the claimed ones. Unchecked sensors count by their likelier side.
                """)
                .append(format(
                        "Harbinger ran with quality_poll_s=%d. Both lose %.0f%% of their reads.\n",
                        savings.qualityPollSeconds(), 100 * Poller.LOSS));
        if (!fleet.sampling().isLog()) {
            page.append(
                    "The history cannot show what happened between two samples, so both are wrong more often than this says.\n");
        }
        double matching = outcomes.getLast().mistakes().matching();
        if (matching < 0.001 || matching > 0.999) {
            page.append(format(
                    "Almost %s sensor matched in these days, so they say little about a day on which that changes.\n",
                    matching < 0.5 ? "no" : "every"));
        }
        return page.toString();
    }

    private static String verdict(Outcome outcome) {
        Poller equal = outcome.equal();
        if (outcome.isPollingAsGood()) {
            return format(
                    "Plain polling is as good here. Every %s is enough to be wrong no more often than Harbinger.",
                    period(equal));
        }
        return format(
                "Harbinger makes %.0f%% of your present contacts, and %.0f%% of those of a poller that is %s.\nIt makes %.0f%% of those of reading when asked, which is wrong %s often.",
                100 * outcome.contactsPerHour() / outcome.present().contactsPerHour(),
                100 * outcome.contactsPerHour() / equal.contactsPerHour(),
                equal.mistakes().wrong() <= outcome.mistakes().wrong()
                        ? "wrong no more often"
                        : "still wrong more often",
                100 * outcome.contactsPerHour() / outcome.whenAsked().contactsPerHour(),
                outcome.whenAsked().mistakes().wrong() < outcome.mistakes().wrong() ? "less" : "no less");
    }

    /** Wrong answers against contacts, with one panel for each level of demand. */
    public String plot() {
        Svg svg = new Svg(
                Math.max(2, outcomes.size()) * COLUMN_WIDTH,
                PANEL_HEIGHT + 160,
                "Wrong answers against contacts: " + savings.fleet().kind().name(),
                "Lower and further left is better. Harbinger saves only where its dot lies below the line.");
        svg.legendEntry(Svg.LEFT, 64, "Harbinger", Svg.PRODUCT_COLOUR);
        svg.legendEntry(Svg.LEFT + 140, 64, "Your polling", PRESENT_COLOUR);
        svg.legendEntry(Svg.LEFT + 280, 64, "Polling at other periods", POLLING_COLOUR);
        Axis contacts = Axis.logarithmic("contacts a sensor-hour", 0.04, 120, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0);
        double worst = outcomes.stream()
                .mapToDouble(outcome -> Math.max(
                        outcome.mistakes().wrong(), outcome.present().mistakes().wrong()))
                .max()
                .orElseThrow();
        Axis wrong = Axis.fromZero("wrong answers, %", 300 * worst);
        for (int level = 0; level < outcomes.size(); level++) {
            Outcome outcome = outcomes.get(level);
            Panel panel =
                    new Panel(svg, Svg.LEFT + level * COLUMN_WIDTH, 110, PANEL_WIDTH, PANEL_HEIGHT, contacts, wrong);
            panel.frame(heading(level));
            panel.line(
                    outcome.pollers().stream()
                            .map(SavingsPage::position)
                            .filter(at -> at.y() <= wrong.most())
                            .toList(),
                    POLLING_COLOUR);
            panel.dot(position(outcome.present()), 5, PRESENT_COLOUR, true, "every " + period(outcome.present()));
            Position ours = new Position(
                    outcome.contactsPerHour(), 100 * outcome.mistakes().wrong());
            panel.dot(ours, 6, Svg.PRODUCT_COLOUR, true, "Harbinger");
            panel.labelUnder(ours, format("%.2f", outcome.contactsPerHour()), Svg.PRODUCT_COLOUR);
        }
        return svg.toString();
    }

    private static Position position(Poller poller) {
        return new Position(poller.contactsPerHour(), 100 * poller.mistakes().wrong());
    }

    private String heading(int level) {
        String name = outcomes.size() != 2 ? "Demand" : level == 0 ? "Light demand" : "Heavy demand";
        return format("%s: %,.0f searches an hour", name, outcomes.get(level).searchesPerHour());
    }

    private static String row(String name, double contactsPerHour, Mistakes mistakes) {
        return format(
                "%-32s %9.2f %6.2f%% %6.2f%% %6.2f%% %9.1f%%\n",
                name,
                contactsPerHour,
                100 * mistakes.wrong(),
                100 * mistakes.missed(),
                100 * mistakes.wrongClaims(),
                100 * mistakes.unchecked());
    }

    private static String period(Poller poller) {
        long seconds = poller.periodSeconds();
        return seconds < 600 ? seconds + " s" : seconds < 36_000 ? seconds / 60 + " min" : seconds / 3600 + " h";
    }

    private static String time(long millis) {
        return TIME.format(Instant.ofEpochMilli(millis));
    }

    @FormatMethod
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
