package org.harbinger.lab.compare;

import java.util.Comparator;
import java.util.List;

/** Every run of one policy on one kind. There is at least one. */
public record TuningCurve(List<Point> points) {

    /** The run with the fewest contacts that passes the gate, or failing that the one that comes closest. */
    public Point best() {
        return points.stream()
                .filter(Point::passes)
                .min(Comparator.comparingDouble(Point::contacts))
                .orElseGet(() -> points.stream()
                        .min(Comparator.comparingDouble(Point::strain))
                        .orElseThrow());
    }
}
