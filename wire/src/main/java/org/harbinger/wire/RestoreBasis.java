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
 * @param lastTicket no write of this epoch has had a higher ticket; null from a server before 0.6.0
 * @param loadedBackups those of other clusters that it has restored, in order; null before cluster version 11
 * @param tookOver whether it has taken the place of another cluster; null likewise
 */
public record RestoreBasis(
        String cluster,
        long epoch,
        boolean incomplete,
        List<String> kindsWithMaxAge,
        @Nullable String credentials,
        @Nullable String generation,
        @Nullable Long lastTicket,
        @Nullable List<Loaded> loadedBackups,
        @Nullable Boolean tookOver) {
    /** A backup, with the id, epoch and last ticket of its cluster. The ticket is 0 if the file does not say. */
    public record Loaded(String name, String cluster, long epoch, long lastTicket) {}

    /** As a server before 0.6.0 gives it. */
    public RestoreBasis(
            String cluster,
            long epoch,
            boolean incomplete,
            List<String> kindsWithMaxAge,
            @Nullable String credentials,
            @Nullable String generation) {
        this(cluster, epoch, incomplete, kindsWithMaxAge, credentials, generation, null, null, null);
    }
}
