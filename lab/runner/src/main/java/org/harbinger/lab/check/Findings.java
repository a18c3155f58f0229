package org.harbinger.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Counts one promise's cases and violations, and keeps the first few for the report. */
final class Findings {
    static final int MOST_EXAMPLES = 10;

    private final List<String> examples = new ArrayList<>();
    private long checked;
    private long violations;

    void countCase() {
        checked++;
    }

    void violation(Supplier<String> description) {
        if (violations++ < MOST_EXAMPLES) {
            examples.add(description.get());
        }
    }

    Verdict verdict() {
        return new Verdict(checked, violations, List.copyOf(examples));
    }
}
