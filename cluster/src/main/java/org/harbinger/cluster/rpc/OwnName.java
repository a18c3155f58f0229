package org.harbinger.cluster.rpc;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.store.ServerIdentity;
import org.harbinger.cluster.wire.Notice;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process's claim to its name. Thread-safe.
 *
 * <ul>
 *   <li><b>Holding,</b> as it assumes at its start, until another server tells it of another holder.
 *   <li><b>Waiting.</b> It takes no part in anything, and keeps asking those servers how long the holder has been silent.
 *   <li><b>Taking over,</b> once none has heard the holder for long enough, or at once if it is this process that
 *       answers at the holder's address. Its replicas start again behind their gates, since the holder has used their
 *       seats. Then it holds the name with the next tenure, and whoever hears that stops hearing the earlier holder.
 * </ul>
 */
final class OwnName {
    private static final Logger LOG = LoggerFactory.getLogger(OwnName.class);

    /** For a holder with this very folder, which has moved, unless the folder is a copy and the holder answers. */
    private static final long MOVED_NANOS = Duration.ofSeconds(3).toNanos();

    /** A holder that no server has named for this long, while one names this process, has been removed. */
    private static final long FORGOTTEN_NANOS = Duration.ofSeconds(30).toNanos();

    private static final int MOST_INFORMERS = 8;

    /** An informer is asked twice a second. One that has been silent for this long can give its place to another. */
    private static final long INFORMER_GONE_NANOS = Duration.ofSeconds(2).toNanos();

    private record Informer(String address, long heardNanos) {}

    private final Clock clock;
    private final ServerIdentity identity;
    private final Supplier<CompletableFuture<Void>> restartReplicas;
    private final boolean hasHistory;
    /** Servers that have named another holder, the longest unheard first. */
    private final SequencedMap<String, Informer> informers = new LinkedHashMap<>();

    private volatile Holder self;
    private volatile @Nullable Holder rival;
    private long rivalHeardNanos;
    private long rivalNamedNanos;
    private boolean takingOver;
    private boolean isInMetadata;

    OwnName(
            Clock clock,
            ServerIdentity identity,
            String server,
            String address,
            Supplier<CompletableFuture<Void>> restartReplicas) {
        this.clock = clock;
        this.identity = identity;
        this.restartReplicas = restartReplicas;
        Holder stored = identity.holderOf(server);
        Holder fresh = new Holder(server, address, identity.folder(), 0);
        this.hasHistory = stored != null && stored.folder() == 0;
        this.self = stored != null && fresh.is(stored) ? fresh.withTenure(stored.tenure()) : fresh;
        identity.put(self);
    }

    Holder self() {
        return self;
    }

    boolean isWaiting() {
        return rival != null;
    }

    synchronized Map<String, String> informers() {
        Map<String, String> addresses = new LinkedHashMap<>();
        informers.forEach((server, informer) -> addresses.put(server, informer.address()));
        return addresses;
    }

    /** Of two processes that have never taken the name over, the one that the metadata names has it. */
    synchronized void follow(Holder inMetadata) {
        isInMetadata = self.is(inMetadata) && inMetadata.folder() != 0;
        recall(inMetadata);
    }

    /** Takes a tenure that this process had reached, and did not save. */
    private void recall(Holder known) {
        if (self.is(known) && known.tenure() > self.tenure()) {
            hold(known.tenure());
        }
    }

    synchronized void succeed(Holder gone) {
        if (!self.outranks(gone) && rival == null) {
            hold(gone.tenure() + 1);
        }
    }

    /** The higher tenure displaces the claim that others have heard from this process. */
    synchronized void takeRenewedFolder() {
        self = new Holder(self.server(), self.address(), identity.folder(), self.tenure() + 1);
        identity.put(self);
    }

    /** Another server says who holds this name. */
    synchronized void hear(Holder informer, Notice notice) {
        Holder named = ServerIdentity.holder(notice.getHolder());
        Holder known = rival;
        long nowNanos = clock.monotonicNanos();
        if (self.is(named)) {
            recall(named);
            if (known != null && nowNanos - rivalNamedNanos > FORGOTTEN_NANOS) {
                beginTakeover(known);
            }
            return;
        }
        boolean outdated = self.outranks(named) || (named.tenure() == 0 && isInMetadata);
        if (takingOver || outdated || (known != null && known.outranks(named))) {
            return;
        }
        rivalNamedNanos = nowNanos;
        boolean counts = admit(informer, nowNanos);
        long heardNanos = nowNanos - notice.getSilentNanos();
        rival = named;
        if (!named.equals(known) || (counts && heardNanos - rivalHeardNanos > 0)) {
            rivalHeardNanos = heardNanos;
        }
        boolean moved = named.folder() == self.folder() || (named.folder() == 0 && hasHistory);
        long timeoutNanos = moved ? MOVED_NANOS : notice.getTimeoutNanos();
        if (notice.getSentToHolder() || nowNanos - rivalHeardNanos >= timeoutNanos) {
            beginTakeover(named);
        } else if (!named.equals(known)) {
            LOG.warn(
                    "Another server, at {}, is called {}. This one joins once that one is down.",
                    named.address(),
                    named.server());
        }
    }

    /**
     * Says whether a server is, or now becomes, one of the informers. Each counts the holder's silence from when it was first
     * asked, so if they took turns, the wait would never end.
     */
    private boolean admit(Holder server, long nowNanos) {
        if (informers.size() == MOST_INFORMERS && !informers.containsKey(server.server())) {
            if (nowNanos - informers.firstEntry().getValue().heardNanos() < INFORMER_GONE_NANOS) {
                return false;
            }
            informers.pollFirstEntry();
        }
        informers.putLast(server.server(), new Informer(server.address(), nowNanos));
        return true;
    }

    private void beginTakeover(Holder gone) {
        if (!takingOver) {
            takingOver = true;
            restartReplicas.get().thenRun(() -> takeOver(gone));
        }
    }

    private synchronized void takeOver(Holder gone) {
        LOG.info("This server takes over from the {} that was at {}", gone.server(), gone.address());
        hold(Math.max(gone.tenure(), self.tenure()) + 1);
        takingOver = false;
        rival = null;
    }

    private void hold(long tenure) {
        self = self.withTenure(tenure);
        identity.put(self);
    }
}
