package org.harbinger.index.map;

import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.map.wire.Entry;

/**
 * Saves this server's copy of the map as soon as a change takes access away from anyone, and says whether that is done. A server
 * that starts while the map has no leader serves by its saved copy. So it must not tell a caller that a key or token has ended
 * until that copy says so too. Thread-safe.
 */
public final class Revocations {
    private static final long RETRY_NANOS = 1_000_000_000;

    /** A failing disk must not keep the operator from revoking a leaked key. */
    private static final long LONGEST_WAIT_NANOS = 1_000_000_000;

    private final MapCache map;

    /** Every revocation up to this version of the map is on the disk. */
    private volatile Topology covered;

    /** The save that is under way, or else the last. Only for the map's loop. */
    private CompletableFuture<Void> saving = Futures.done();

    /** Call it while {@code map} is still as it was loaded. */
    public Revocations(MapCache map) {
        this.map = map;
        this.covered = map.topology();
        map.listen(_ -> save());
    }

    /** Whether every revocation that this server has heard of would outlast a crash. */
    public boolean areSaved() {
        Topology before = covered;
        return !revokes(before, map.topology());
    }

    /** Completes once those that it has heard of so far are saved, or after a second. */
    public CompletableFuture<Void> awaitSaved() {
        if (areSaved()) {
            return Futures.done();
        }
        // The first save may have begun before the last change.
        CompletableFuture<Void> saved =
                Futures.done().thenComposeAsync(_ -> save(), map.loop()).thenComposeAsync(_ -> save(), map.loop());
        return Futures.discard(CompletableFuture.anyOf(saved, Futures.after(map.loop(), LONGEST_WAIT_NANOS)));
    }

    private CompletableFuture<Void> save() {
        if (!saving.isDone()) {
            return saving;
        }
        Topology heard = map.topology();
        if (!revokes(covered, heard)) {
            covered = heard;
            return saving;
        }
        saving = map.flush()
                .thenRun(() -> covered = heard)
                .exceptionallyCompose(_ -> Futures.after(map.loop(), RETRY_NANOS));
        saving.thenRunAsync(this::save, map.loop());
        return saving;
    }

    private static boolean revokes(Topology before, Topology after) {
        return before.version() != after.version()
                && (!before.operatorTokenHash().equals(after.operatorTokenHash())
                        || !OperatorTokens.replacedByRecovery(after)
                                .containsAll(OperatorTokens.replacedByRecovery(before))
                        || (servesAnonymous(before) && !servesAnonymous(after))
                        || MapFile.isLeap(before.version(), after.version())
                        || after.since(before.version()).getEntriesList().stream()
                                .anyMatch(entry -> endsSecret(entry, before)));
    }

    private static boolean servesAnonymous(Topology map) {
        return map.settings().anonymousQueriesPerSecond() > 0;
    }

    private static boolean endsSecret(Entry entry, Topology before) {
        if (!entry.hasKey()) {
            return false;
        }
        ApiKey old = before.key(entry.getKey().getName());
        return entry.getDeleted()
                || (old != null && !old.secretHash().equals(entry.getKey().getSecretHash()));
    }
}
