package org.harbinger.index.metadata;

import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.wire.Entry;

/**
 * Saves this server's copy of the metadata as soon as a change takes access away from anyone, and says whether that is done. A server
 * that starts while the metadata has no leader serves by its saved copy. So it must not tell a caller that a key or token has ended
 * until that copy says so too. Thread-safe.
 */
public final class Revocations {
    private static final long RETRY_NANOS = 1_000_000_000;

    /** A failing disk must not keep the operator from revoking a leaked key. */
    private static final long LONGEST_WAIT_NANOS = 1_000_000_000;

    private final MetadataCache metadata;

    /** Every revocation up to this version of the metadata is on the disk. */
    private volatile Topology covered;

    /** The save that is under way, or else the last. Only for the metadata loop. */
    private CompletableFuture<Void> saving = Futures.done();

    /** Call it while {@code metadata} is still as it was loaded. */
    public Revocations(MetadataCache metadata) {
        this.metadata = metadata;
        this.covered = metadata.topology();
        metadata.listen(_ -> save());
    }

    /** Whether every revocation that this server has heard of would outlast a crash. */
    public boolean areSaved() {
        Topology before = covered;
        return !revokes(before, metadata.topology());
    }

    /** Whether a crash could bring back a key that is unknown now. The disk may have any copy since the one that is covered. */
    public boolean mayRevive(String secretHash) {
        Topology before = covered;
        Topology now = metadata.topology();
        return revokes(before, now)
                && (before.keyWithHash(secretHash) != null
                        || MetadataFile.isLeap(before.version(), now.version())
                        || now.since(before.version()).getEntriesList().stream()
                                .anyMatch(entry -> entry.hasKey()
                                        && before.keyWithHash(entry.getKey().getSecretHash()) == null));
    }

    /** Completes once those that it has heard of so far are saved, or after a second. */
    public CompletableFuture<Void> awaitSaved() {
        if (areSaved()) {
            return Futures.done();
        }
        // The first save may have begun before the last change.
        CompletableFuture<Void> saved = Futures.done()
                .thenComposeAsync(_ -> save(), metadata.loop())
                .thenComposeAsync(_ -> save(), metadata.loop());
        return Futures.discard(CompletableFuture.anyOf(saved, Futures.after(metadata.loop(), LONGEST_WAIT_NANOS)));
    }

    private CompletableFuture<Void> save() {
        if (!saving.isDone()) {
            return saving;
        }
        Topology heard = metadata.topology();
        if (!revokes(covered, heard)) {
            covered = heard;
            return saving;
        }
        saving = metadata.flush()
                .thenRun(() -> covered = heard)
                .exceptionallyCompose(_ -> Futures.after(metadata.loop(), RETRY_NANOS));
        saving.thenRunAsync(this::save, metadata.loop());
        return saving;
    }

    private static boolean revokes(Topology before, Topology after) {
        return before.version() != after.version()
                && (!before.operatorTokenHash().equals(after.operatorTokenHash())
                        || before.cluster().getKeysOffEpoch() != after.cluster().getKeysOffEpoch()
                        || (servesAnonymous(before) && !servesAnonymous(after))
                        || MetadataFile.isLeap(before.version(), after.version())
                        || after.since(before.version()).getEntriesList().stream()
                                .anyMatch(entry -> endsSecret(entry, before)));
    }

    private static boolean servesAnonymous(Topology metadata) {
        return metadata.settings().anonymousQueriesPerSecond() > 0;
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
