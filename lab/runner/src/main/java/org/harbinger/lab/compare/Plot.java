package org.harbinger.lab.compare;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Error against contacts as SVG, one panel for each kind, on logarithmic axes. Error is drawn as a multiple of what the
 * {@code quality} gate allows, so that the gate is one line. A policy's best run is a large dot, hollow if it fails.
 */
final class Plot {
    private static final int PANEL_WIDTH = 400;
    private static final int PANEL_HEIGHT = 250;
    private static final int LEFT = 70;
    private static final int TOP = 142;
    private static final int GAP = 62;
    private static final int WIDTH = LEFT + 2 * PANEL_WIDTH + GAP + 24;
    private static final int LEGEND_COLUMNS = 6;
    private static final Axis CONTACTS =
            new Axis(0.1, 40, List.of("0.1", "0.2", "0.5", "1", "2", "5", "10", "20", "30"));
    private static final Axis ERROR = new Axis(0.15, 6, List.of("0.25", "0.5", "1", "2", "4"));
    private static final String PRODUCT_COLOUR = "#d11141";
    private static final List<String> COLOURS = List.of(
            "#222222", "#8a8a8a", "#e69f00", "#56b4e9", "#0059b3", "#009e73", "#9467bd", "#8c564b", "#b5a800",
            "#e377c2", "#17becf", "#ff7f0e", "#556b2f");

    private final StringBuilder svg = new StringBuilder();
    private final List<Standing> policies;

    /** Values beyond an end are drawn at that end. */
    private record Axis(double least, double most, List<String> ticks) {
        double part(double value) {
            return Math.log(Math.clamp(value, least, most) / least) / Math.log(most / least);
        }
    }

    private Plot(List<Standing> policies) {
        this.policies = policies;
    }

    /** The last policy is the product. */
    static String of(String title, List<Standing> policies) {
        List<String> kinds = List.copyOf(policies.getFirst().curves().keySet());
        int height = TOP + Math.ceilDiv(kinds.size(), 2) * (PANEL_HEIGHT + GAP + 10) - 16;
        Plot plot = new Plot(policies);
        plot.add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' width='%d' font-family='sans-serif' font-size='12'>",
                WIDTH, height, WIDTH);
        plot.add("<rect width='100%%' height='100%%' fill='white'/>");
        plot.add(
                "<text x='%d' y='26' font-size='16' font-weight='bold'>Error against contacts: %s</text>",
                LEFT, escaped(title));
        plot.add(
                "<text x='%d' y='44' fill='#555'>Left is cheaper, and the shaded part passes the quality gate. Large dots are"
                        + " the tuned runs; points off the scale sit on its edge.</text>",
                LEFT);
        plot.legend();
        for (int panel = 0; panel < kinds.size(); panel++) {
            int x = LEFT + panel % 2 * (PANEL_WIDTH + GAP);
            plot.add("<g transform='translate(%d %d)'>", x, TOP + panel / 2 * (PANEL_HEIGHT + GAP + 10));
            plot.frame(kinds.get(panel));
            plot.curves(kinds.get(panel));
            plot.add("</g>");
        }
        return plot.svg.append("</svg>\n").toString();
    }

    private void legend() {
        for (int i = 0; i < policies.size(); i++) {
            int x = LEFT + 6 + i % LEGEND_COLUMNS * 140;
            int y = 64 + i / LEGEND_COLUMNS * 20;
            add("<circle cx='%d' cy='%d' r='5' fill='%s'/>", x, y, colour(i));
            add("<text x='%d' y='%d'>%s</text>", x + 10, y + 4, policies.get(i).name());
        }
    }

    private void frame(String kind) {
        add("<text x='12' y='-9' font-size='14' font-weight='bold'>%s</text>", escaped(kind));
        add("<rect y='%.1f' width='%d' height='%.1f' fill='#eef7ee'/>", y(1), PANEL_WIDTH, PANEL_HEIGHT - y(1));
        for (String tick : CONTACTS.ticks()) {
            double x = x(Double.parseDouble(tick));
            add("<path d='M%.1f 0v%d' stroke='#e2e2e2'/>", x, PANEL_HEIGHT);
            add("<text x='%.1f' y='%d' text-anchor='middle'>%s</text>", x, PANEL_HEIGHT + 16, tick);
        }
        for (String tick : ERROR.ticks()) {
            double y = y(Double.parseDouble(tick));
            add("<path d='M0 %.1fh%d' stroke='%s'/>", y, PANEL_WIDTH, tick.equals("1") ? "#5a9a5a" : "#e2e2e2");
            add("<text x='-9' y='%.1f' text-anchor='end'>%s</text>", y + 4, tick);
        }
        add("<rect width='%d' height='%d' fill='none' stroke='#999'/>", PANEL_WIDTH, PANEL_HEIGHT);
        add(
                "<text x='%d' y='%d' text-anchor='middle' fill='#555'>contacts a sensor-hour</text>",
                PANEL_WIDTH / 2, PANEL_HEIGHT + 33);
        add(
                "<text transform='translate(-42 %d) rotate(-90)' text-anchor='middle' fill='#555'>worst error / allowed error</text>",
                PANEL_HEIGHT / 2);
    }

    private void curves(String kind) {
        for (int i = 0; i < policies.size(); i++) {
            TuningCurve curve = Objects.requireNonNull(policies.get(i).curves().get(kind));
            String line = curve.points().stream()
                    .sorted(Comparator.comparingDouble(Point::setting))
                    .map(point -> String.format(Locale.ROOT, "%.1f,%.1f", x(point.contacts()), y(point.strain())))
                    .collect(Collectors.joining(" "));
            if (curve.points().size() > 1) {
                add("<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5'/>", line, colour(i));
            }
            Point best = curve.best();
            add(
                    "<circle cx='%.1f' cy='%.1f' r='%d' fill='%s' stroke='%s' stroke-width='2'><title>%s: %.2f</title></circle>",
                    x(best.contacts()),
                    y(best.strain()),
                    isProduct(i) ? 6 : 4,
                    best.passes() ? colour(i) : "white",
                    colour(i),
                    policies.get(i).name(),
                    best.contacts());
            if (isProduct(i)) {
                add(
                        "<text x='%.1f' y='%.1f' text-anchor='middle' font-weight='bold' fill='%s'>%.2f</text>",
                        x(best.contacts()), y(best.strain()) + 21, colour(i), best.contacts());
            }
        }
    }

    private boolean isProduct(int policy) {
        return policy == policies.size() - 1;
    }

    private String colour(int policy) {
        return isProduct(policy) ? PRODUCT_COLOUR : COLOURS.get(policy % COLOURS.size());
    }

    private static double x(double contacts) {
        return PANEL_WIDTH * CONTACTS.part(contacts);
    }

    private static double y(double strain) {
        return PANEL_HEIGHT * (1 - ERROR.part(strain));
    }

    private static String escaped(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replaceAll("\\p{Cntrl}", " ");
    }

    @FormatMethod
    private void add(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
