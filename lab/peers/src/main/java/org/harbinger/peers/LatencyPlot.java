package org.harbinger.peers;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.harbinger.lab.plot.Axis;
import org.harbinger.lab.plot.Panel;
import org.harbinger.lab.plot.Panel.Position;
import org.harbinger.lab.plot.Svg;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Prints latency against load as SVG, with a colour for each engine and a line for each of its runs. */
@Command(name = "plot")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class LatencyPlot implements Callable<Integer> {
    private static final double BOUND_MILLIS = 10;
    private static final Axis LATENCY =
            Axis.logarithmic("p99, ms", 1, 1000, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 1000.0);
    private static final List<String> COLOURS = List.of(Svg.PRODUCT_COLOUR, "#8a8a8a", "#0059b3", "#009e73", "#e69f00");

    @Parameters(paramLabel = "CSV", description = "The output of lab/peers/latency.jq.")
    Path file;

    /** One rate of one run. */
    private record Step(String engine, String run, Position position, long failed) {
        static Step parse(String line) {
            String[] cells = line.split(",", -1);
            Position position = new Position(Double.parseDouble(cells[2]), Double.parseDouble(cells[3]));
            return new Step(cells[0], cells[1], position, Long.parseLong(cells[4]));
        }
    }

    @Override
    public Integer call() throws IOException {
        List<Step> steps =
                Files.readAllLines(file).stream().skip(1).map(Step::parse).toList();
        Svg svg = new Svg(
                800,
                460,
                "Latency against load",
                "Each line is one run. The shaded part is inside the bound, and a dot is hollow if any query failed.");
        double highestRate =
                steps.stream().mapToDouble(step -> step.position().x()).max().orElseThrow();
        Panel panel =
                new Panel(svg, Svg.LEFT, 105, 680, 305, Axis.fromZero("queries sent a second", highestRate), LATENCY);
        panel.shadeUpTo(BOUND_MILLIS);
        panel.frame("Queries that do not wait for sensors");
        List<String> engines = steps.stream().map(Step::engine).distinct().toList();
        for (int i = 0; i < engines.size(); i++) {
            String engine = engines.get(i);
            String colour = COLOURS.get(i % COLOURS.size());
            svg.legendEntry(Svg.LEFT + i * 140, 64, engine, colour);
            steps.stream()
                    .filter(step -> step.engine().equals(engine))
                    .sorted(Comparator.comparingDouble(step -> step.position().x()))
                    .collect(groupingBy(Step::run, TreeMap::new, toList()))
                    .values()
                    .forEach(run -> draw(panel, run, colour));
        }
        System.out.print(svg);
        return 0;
    }

    private static void draw(Panel panel, List<Step> run, String colour) {
        panel.line(run.stream().map(Step::position).toList(), colour);
        for (Step step : run) {
            String tooltip = step.engine() + ", run " + step.run() + ": "
                    + step.position().y() + " ms";
            panel.dot(step.position(), 3, colour, step.failed() == 0, tooltip);
        }
    }
}
