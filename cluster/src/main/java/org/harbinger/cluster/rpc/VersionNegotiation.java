package org.harbinger.cluster.rpc;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.api.VersionRange;
import org.harbinger.cluster.Versions;
import org.harbinger.cluster.store.ServerIdentity;
import org.harbinger.cluster.wire.Frame;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the rule of {@link Versions} for the frames that this server sends and takes. */
final class VersionNegotiation implements Versions {
    private static final Logger LOG = LoggerFactory.getLogger(VersionNegotiation.class);

    private final ServerIdentity identity;
    private final VersionRange spoken;
    private final CompletableFuture<String> mismatch = new CompletableFuture<>();
    private final Set<String> reported = ConcurrentHashMap.newKeySet();
    /** The version to use as soon as the folder has it. */
    private volatile int wanted;

    VersionNegotiation(ServerIdentity identity, VersionRange spoken) {
        this.identity = identity;
        this.spoken = spoken;
        this.wanted = identity.usableVersion();
    }

    Frame.Builder sign(Frame.Builder frame) {
        return frame.setVersion(inUse()).setOldestVersion(spoken.oldest()).setNewestVersion(spoken.newest());
    }

    /** Whether a frame of this cluster may be taken. One with a higher version is not, until that has been saved or cannot be. */
    boolean admits(Frame frame) {
        int ours = inUse();
        int theirs = frame.getVersion();
        if (theirs == ours) {
            return true;
        }
        if (theirs > ours) {
            follow(theirs);
            identity.stopWaitingIfStuck();
            return inUse() >= theirs;
        }
        VersionRange theySpeak = new VersionRange(frame.getOldestVersion(), frame.getNewestVersion());
        if (!theySpeak.contains(ours) && reported.add(frame.getFrom())) {
            LOG.error(
                    "Turned away server {}: the cluster uses version {}, and that server speaks {}.",
                    frame.getFrom(),
                    ours,
                    theySpeak);
        }
        return theySpeak.contains(ours) && (theirs == UNKNOWN || spoken.contains(theirs));
    }

    private void follow(int version) {
        if (spoken.contains(version)) {
            var _ = use(version);
        } else {
            mismatch.complete(ServerIdentity.describeMismatch("its cluster uses", version, spoken));
        }
    }

    @Override
    public VersionRange spoken() {
        return spoken;
    }

    @Override
    public int inUse() {
        return Math.min(wanted, identity.usableVersion());
    }

    @Override
    public void requireSaved() throws IOException {
        if (inUse() > identity.savedVersion()) {
            throw new IOException("the disk has yet to take cluster version " + inUse());
        }
    }

    @Override
    public CompletableFuture<Void> prepare(int version) {
        if (!spoken.contains(version)) {
            throw new IllegalArgumentException("this server speaks cluster version " + spoken + ", not " + version);
        }
        return identity.raiseVersion(version);
    }

    @Override
    public synchronized CompletableFuture<Void> use(int version) {
        CompletableFuture<Void> saved = prepare(version);
        if (version > inUse() && version != wanted) {
            LOG.info("The cluster uses version {}", version);
            wanted = version;
        }
        return saved;
    }

    @Override
    public CompletableFuture<String> mismatch() {
        return mismatch.copy();
    }
}
