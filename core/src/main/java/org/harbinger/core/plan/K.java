package org.harbinger.core.plan;

/** Settings under study. */
final class K {
    private K() {}

    static double d(String name, double usual) {
        return Double.parseDouble(System.getProperty(name, Double.toString(usual)));
    }
}
