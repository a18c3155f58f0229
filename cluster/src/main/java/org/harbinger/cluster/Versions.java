package org.harbinger.cluster;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Refusal;
import org.harbinger.api.VersionRange;

/**
 * Which {@link ClusterVersion} this server's cluster uses. Thread-safe.
 *
 * <p>Each frame carries its sender's version, and a server takes it only once its own is as high. It raises its own only
 * after its data folder says so. So nothing of a new version reaches a server, or a folder, without that version. This
 * needs no group to have a majority.
 *
 * <p>A server whose disk will not take the version would be cut off for good. So after ten seconds it raises its own anyway, and
 * {@link #requireSaved} keeps the folder as it was.
 */
public interface Versions {
    /** The version of a server that has yet to hear its cluster's. */
    int UNKNOWN = 0;

    /** What this server speaks. */
    VersionRange spoken();

    /** The number of the version in use, or {@link #UNKNOWN}. */
    int inUse();

    /** Throws unless the folder has the version in use. Call it before each write, once its contents are settled. */
    void requireSaved() throws IOException;

    /** Whether this server may send and store what {@code version} brings. A state machine asks its {@link Group} instead. */
    default boolean has(ClusterVersion version) {
        return inUse() >= version.number();
    }

    /** Refuses a user's request unless this server {@link #has} the version. */
    default void require(ClusterVersion version) {
        if (!has(version)) {
            throw new Refusal(
                    inUse() == UNKNOWN ? Refusal.Code.UNAVAILABLE : Refusal.Code.CONFLICT,
                    "cluster version " + version.number() + " is needed for " + version.feature()
                            + "; once every server has been upgraded, run: harbinger upgrade finalize");
        }
    }

    /**
     * Writes a version that this server speaks to its folder, so that it can later change to it without a pause. From then on
     * no older release opens the folder, and a restart puts the version in use.
     */
    CompletableFuture<Void> prepare(int version);

    /** Prepares a version and uses it. Every server that hears from this one follows. */
    CompletableFuture<Void> use(int version);

    /** Completes, with a message for the operator, if the cluster turns out to use a version that this server does not speak. */
    CompletableFuture<String> mismatch();
}
