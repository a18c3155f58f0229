package org.harbinger.lab.plot;

import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** A rectangle of a picture with two axes. What is drawn later covers what was drawn earlier. */
public record Panel(Svg svg, int left, int top, int width, int height, Axis across, Axis up) {
    private static final String GRID_COLOUR = "#e2e2e2";

    /** A position in the units of the axes. */
    public record Position(double x, double y) {}

    /** Draws the title, the grid and the axes' labels. */
    public void frame(String title) {
        NumberFormat numbers = NumberFormat.getInstance(Locale.ROOT);
        int bottom = top + height;
        svg.add("<text x='%d' y='%d' font-size='14' font-weight='bold'>%s</text>", left, top - 9, Svg.escaped(title));
        for (double tick : across.ticks()) {
            svg.add("<path d='M%.1f %dv%d' stroke='%s'/>", x(tick), top, height, GRID_COLOUR);
            svg.add("<text x='%.1f' y='%d' text-anchor='middle'>%s</text>", x(tick), bottom + 16, numbers.format(tick));
        }
        for (double tick : up.ticks()) {
            svg.add("<path d='M%d %.1fh%d' stroke='%s'/>", left, y(tick), width, GRID_COLOUR);
            svg.add("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", left - 6, y(tick) + 4, numbers.format(tick));
        }
        svg.add("<rect x='%d' y='%d' width='%d' height='%d' fill='none' stroke='#999'/>", left, top, width, height);
        svg.add(
                "<text x='%d' y='%d' text-anchor='middle' fill='#555'>%s</text>",
                left + width / 2, bottom + 33, Svg.escaped(across.label()));
        svg.add(
                "<text transform='translate(%d %d) rotate(-90)' text-anchor='middle' fill='#555'>%s</text>",
                left - Svg.LEFT + 16, top + height / 2, Svg.escaped(up.label()));
    }

    /** Shades the part that is within a limit on the vertical axis. */
    public void shadeUpTo(double limit) {
        svg.add(
                "<rect x='%d' y='%.1f' width='%d' height='%.1f' fill='#e6f3e6'/>",
                left, y(limit), width, top + height - y(limit));
    }

    public void line(List<Position> positions, String colour) {
        String points = positions.stream()
                .map(at -> String.format(Locale.ROOT, "%.1f,%.1f", x(at.x()), y(at.y())))
                .collect(Collectors.joining(" "));
        svg.add("<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5'/>", points, colour);
    }

    public void dot(Position at, int radius, String colour, boolean filled, String tooltip) {
        svg.add(
                "<circle cx='%.1f' cy='%.1f' r='%d' fill='%s' stroke='%s' stroke-width='2'><title>%s</title></circle>",
                x(at.x()), y(at.y()), radius, filled ? colour : "white", colour, Svg.escaped(tooltip));
    }

    public void labelUnder(Position at, String text, String colour) {
        svg.add(
                "<text x='%.1f' y='%.1f' text-anchor='middle' font-weight='bold' fill='%s'>%s</text>",
                x(at.x()), y(at.y()) + 21, colour, Svg.escaped(text));
    }

    private double x(double value) {
        return left + width * across.fraction(value);
    }

    private double y(double value) {
        return top + height * (1 - up.fraction(value));
    }
}
