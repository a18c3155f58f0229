package org.harbinger.lab.stress;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.lab.plot.Axis;
import org.harbinger.lab.plot.Panel;
import org.harbinger.lab.plot.Panel.Position;
import org.harbinger.lab.plot.Svg;

/** The contacts of a run and of its twin in each minute, as SVG. */
final class ContactsPlot {
    private static final int PANEL_WIDTH = 720;
    private static final int PANEL_HEIGHT = 260;
    private static final int TOP = 84;
    private static final String TWIN_COLOUR = "#0059b3";

    private ContactsPlot() {}

    static String of(String title, List<Integer> run, List<Integer> twin) {
        Svg svg = new Svg(
                Svg.LEFT + PANEL_WIDTH + 20,
                TOP + PANEL_HEIGHT + 48,
                "Contacts by minute: " + title,
                "The gap between the lines is what the scenario's events cost.");
        svg.legendEntry(Svg.LEFT, 64, "the scenario", Svg.PRODUCT_COLOUR);
        svg.legendEntry(Svg.LEFT + 140, 64, "its calm twin", TWIN_COLOUR);
        int most = Stream.concat(run.stream(), twin.stream()).reduce(0, Math::max);
        Axis minutes = Axis.fromZero("minutes", run.size());
        Axis contacts = Axis.fromZero("contacts a minute", most);
        Panel panel = new Panel(svg, Svg.LEFT, TOP, PANEL_WIDTH, PANEL_HEIGHT, minutes, contacts);
        panel.frame("");
        panel.line(steps(twin), TWIN_COLOUR);
        panel.line(steps(run), Svg.PRODUCT_COLOUR);
        return svg.toString();
    }

    /** Each count is drawn flat across its minute. */
    private static List<Position> steps(List<Integer> counts) {
        return IntStream.range(0, counts.size())
                .boxed()
                .flatMap(minute -> Stream.of(
                        new Position(minute, counts.get(minute)), new Position(minute + 1, counts.get(minute))))
                .toList();
    }
}
