package org.harbinger.lab.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * How one promise fared.
 *
 * @param checked the real cases seen
 * @param examples the first few violations, in words
 */
public record Verdict(long checked, long violations, List<String> examples) {
    Verdict plus(Verdict other) {
        return new Verdict(
                checked + other.checked,
                violations + other.violations,
                Stream.concat(examples.stream(), other.examples.stream())
                        .limit(Findings.MOST_EXAMPLES)
                        .toList());
    }
}
