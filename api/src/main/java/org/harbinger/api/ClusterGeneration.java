package org.harbinger.api;

import org.jspecify.annotations.Nullable;

/**
 * Names one history of a cluster. Servers that a forced recovery has left behind can start again and serve their old data,
 * and they cannot know that. They keep the cluster's id and the old number, so whoever has seen a higher one can refuse
 * them: see {@link GenerationFence}.
 *
 * @param cluster the id that the cluster got at its creation
 * @param number rises with each forced recovery, and when a cluster of one gains its second server
 */
public record ClusterGeneration(long cluster, long number) {
    /** The header in which a server states its generation, in the form of {@link #toString}. */
    public static final String HEADER = "harbinger-generation";

    /** Null if there is no text, or it is not a generation, since a proxy may drop or spoil a header. */
    public static @Nullable ClusterGeneration parse(@Nullable String text) {
        int dot = text == null ? -1 : text.indexOf('.');
        if (text == null || dot < 0) {
            return null;
        }
        try {
            return new ClusterGeneration(
                    Long.parseUnsignedLong(text, 0, dot, 16), Long.parseLong(text, dot + 1, text.length(), 10));
        } catch (NumberFormatException spoilt) {
            return null;
        }
    }

    /** The id in hexadecimal, a dot, and the number in decimal. */
    @Override
    public String toString() {
        return Long.toHexString(cluster) + "." + number;
    }
}
