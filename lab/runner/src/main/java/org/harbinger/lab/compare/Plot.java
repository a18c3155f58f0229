package org.harbinger.lab.compare;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.harbinger.lab.plot.Axis;
import org.harbinger.lab.plot.Panel;
import org.harbinger.lab.plot.Panel.Position;
import org.harbinger.lab.plot.Svg;

/**
 * Error against contacts as SVG, one panel for each kind, on logarithmic axes. Error is drawn as a multiple of what the
 * {@code quality} gate allows, so that the gate is one line. A policy's best run is a large dot, hollow if it fails.
 */
final class Plot {
    private static final int PANEL_WIDTH = 400;
    private static final int PANEL_HEIGHT = 250;
    private static final int COLUMN_WIDTH = Svg.LEFT + PANEL_WIDTH + 20;
    private static final int ROW_HEIGHT = PANEL_HEIGHT + 72;
    private static final int TOP = 142;
    private static final int LEGEND_COLUMNS = 6;
    private static final Axis CONTACTS =
            Axis.logarithmic("contacts a sensor-hour", 0.1, 40, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0, 20.0, 30.0);
    private static final Axis ERROR =
            Axis.logarithmic("worst error / allowed error", 0.15, 6, 0.25, 0.5, 1.0, 2.0, 4.0);
    private static final List<String> COLOURS = List.of(
            "#222222", "#8a8a8a", "#e69f00", "#56b4e9", "#0059b3", "#009e73", "#9467bd", "#8c564b", "#b5a800",
            "#e377c2", "#17becf", "#ff7f0e", "#556b2f");

    private Plot() {}

    /** The last policy is the product. */
    static String of(String title, List<Standing> policies) {
        List<String> kinds = List.copyOf(policies.getFirst().curves().keySet());
        Svg svg = new Svg(
                2 * COLUMN_WIDTH,
                TOP + Math.ceilDiv(kinds.size(), 2) * ROW_HEIGHT - 16,
                "Error against contacts: " + title,
                "Left is cheaper, and the shaded part passes the quality gate. Dots are the tuned runs, hollow if they"
                        + " fail. Points off the scale sit on its edge.");
        for (int i = 0; i < policies.size(); i++) {
            int x = Svg.LEFT + i % LEGEND_COLUMNS * 140;
            svg.legendEntry(x, 64 + i / LEGEND_COLUMNS * 20, policies.get(i).name(), colour(policies, i));
        }
        for (int i = 0; i < kinds.size(); i++) {
            int left = Svg.LEFT + i % 2 * COLUMN_WIDTH;
            Panel panel = new Panel(svg, left, TOP + i / 2 * ROW_HEIGHT, PANEL_WIDTH, PANEL_HEIGHT, CONTACTS, ERROR);
            panel.shadeUpTo(1);
            panel.frame(kinds.get(i));
            drawCurves(panel, kinds.get(i), policies);
        }
        return svg.toString();
    }

    private static void drawCurves(Panel panel, String kind, List<Standing> policies) {
        for (int i = 0; i < policies.size(); i++) {
            Standing policy = policies.get(i);
            String colour = colour(policies, i);
            TuningCurve curve = Objects.requireNonNull(policy.curves().get(kind));
            panel.line(
                    curve.points().stream()
                            .sorted(Comparator.comparingDouble(Point::setting))
                            .map(Plot::position)
                            .toList(),
                    colour);
            Point best = curve.best();
            boolean isProduct = i == policies.size() - 1;
            String contacts = String.format(Locale.ROOT, "%.2f", best.contacts());
            panel.dot(position(best), isProduct ? 6 : 4, colour, best.passes(), policy.name() + ": " + contacts);
            if (isProduct) {
                panel.labelUnder(position(best), contacts, colour);
            }
        }
    }

    private static Position position(Point run) {
        return new Position(run.contacts(), run.strain());
    }

    private static String colour(List<Standing> policies, int index) {
        return index == policies.size() - 1 ? Svg.PRODUCT_COLOUR : COLOURS.get(index % COLOURS.size());
    }
}
