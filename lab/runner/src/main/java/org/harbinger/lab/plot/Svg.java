package org.harbinger.lab.plot;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** A picture with a title, a line of explanation and a legend, on which {@link Panel}s are drawn. Lengths are in pixels. */
public final class Svg {
    /** The margin that holds the labels of a vertical axis. */
    public static final int LEFT = 80;

    public static final String PRODUCT_COLOUR = "#d11141";

    private final StringBuilder elements = new StringBuilder();

    public Svg(int width, int height, String title, String explanation) {
        add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' width='%d' font-family='sans-serif' font-size='12'>",
                width, height, width);
        add("<rect width='100%%' height='100%%' fill='white'/>");
        add("<text x='%d' y='26' font-size='16' font-weight='bold'>%s</text>", LEFT, escaped(title));
        add("<text x='%d' y='44' fill='#555'>%s</text>", LEFT, escaped(explanation));
    }

    public void legendEntry(int x, int y, String name, String colour) {
        add("<circle cx='%d' cy='%d' r='5' fill='%s'/>", x + 6, y, colour);
        add("<text x='%d' y='%d'>%s</text>", x + 16, y + 4, escaped(name));
    }

    @FormatMethod
    void add(String format, Object... values) {
        elements.append(String.format(Locale.ROOT, format, values)).append('\n');
    }

    static String escaped(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replaceAll("\\p{Cntrl}", " ");
    }

    @Override
    public String toString() {
        return elements + "</svg>\n";
    }
}
