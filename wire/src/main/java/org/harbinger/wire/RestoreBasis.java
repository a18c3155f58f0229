package org.harbinger.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a backup, an export or a restore must know of a cluster, beyond what it lists.
 *
 * @param cluster its id; empty if a release without ids created it
 * @param epoch rises with each forced recovery
 * @param incomplete whether a restore or a recovery is unfinished, or sensors are known to be missing
 * @param kindsWithMaxAge those whose {@code max_age_s} was set, and does not follow the settings
 * @param credentials the id of the credentials that its servers run on; null from a server before 0.5.0
 * @param generation as it is stated to clients; null likewise
 */
public record RestoreBasis(
        String cluster,
        long epoch,
        boolean incomplete,
        List<String> kindsWithMaxAge,
        @Nullable String credentials,
        @Nullable String generation) {}
