package org.harbinger.lab.baseline;

/** Reads everything that each query needs, until the budget or the gateway says no; then uses the last value. */
final class NaiveRule extends Rule {
    NaiveRule(Reader reader) {
        super(reader);
    }

    @Override
    void readFor(Need need) {
        for (int i = 0; i < need.sensors().size(); i++) {
            reader.read(need.sensors().getInt(i));
        }
    }
}
