package org.harbinger.lab.score;

/** A part of a whole, both weighted. */
public record Share(double part, double whole) {
    public static final Share NONE = new Share(0, 0);

    /** The fraction, or 0 of nothing. */
    public static double of(double part, double whole) {
        return whole > 0 ? part / whole : 0;
    }

    public Share plus(Share other) {
        return new Share(part + other.part, whole + other.whole);
    }

    /** The other part of the same whole. */
    public Share rest() {
        return new Share(whole - part, whole);
    }

    public double fraction() {
        return of(part, whole);
    }
}
