package org.harbinger.lab.traffic;

/**
 * One load process's place among several. Each sends its share of the queries, from clients of its own.
 *
 * @param index from 0
 */
public record Slot(int index, int count) {
    public static final Slot ONLY = new Slot(0, 1);

    public Slot {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException("part " + index + " is not one of 0 to " + (count - 1));
        }
    }
}
