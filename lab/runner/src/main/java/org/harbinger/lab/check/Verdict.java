package org.harbinger.lab.check;

import java.util.List;

/**
 * How one promise fared.
 *
 * @param checked the real cases seen
 * @param examples the first few violations, in words
 */
public record Verdict(long checked, long violations, List<String> examples) {}
