package org.harbinger.index.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.Recovery;

/**
 * How a forced recovery of the metadata replaces the operator's token. The servers that it leaves behind may come back and
 * serve as the old cluster, since nothing need tell them of it. They do not know the new token, so they acknowledge nothing
 * to a writer who has it. See journal/bugs/survivor-from-the-past.md.
 */
public final class OperatorTokens {
    /** The field of a recovery's request, which a refusal names when it needs a new token. */
    public static final String NEW_TOKEN = "new_token";

    private OperatorTokens() {}

    /** Whether a recovery has forced the metadata, and was interrupted before it replaced the token. */
    public static boolean isReplacementDue(Topology metadata) {
        return metadata.isRecovering() && recoveryOf(metadata).getTokenDue();
    }

    /**
     * The hashes of the tokens that an unfinished recovery has replaced. They can still run it again, since the operator
     * may not know how far it got. Replacing the token by hand ends that.
     */
    public static List<String> replacedByRecovery(Topology metadata) {
        Recovery recovery = recoveryOf(metadata);
        return metadata.isRecovering() && recovery.getNewTokenHash().equals(metadata.operatorTokenHash())
                ? recovery.getReplacedTokenHashesList()
                : List.of();
    }

    /** Refuses a hash that is empty, or of a token that the servers left behind may know. */
    public static void requireNew(String hash, Topology metadata) {
        if (hash.isEmpty()
                || hash.equals(metadata.operatorTokenHash())
                || replacedByRecovery(metadata).contains(hash)) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    NEW_TOKEN,
                    "forcing the metadata replaces the operator's token, so " + NEW_TOKEN
                            + " must hold one that this cluster has never had; `harbinger servers recover` makes one");
        }
    }

    /** The entries by which the run of {@code epoch} replaces the token, and revokes the keys that can write. */
    public static List<Entry> replace(long epoch, Topology seen, String hash) {
        requireNew(hash, seen);
        ClusterEntry.Builder cluster = Recoveries.heldBy(epoch, seen).setOperatorTokenHash(hash);
        cluster.getRepairsBuilder()
                .getRecoveryBuilder()
                .setTokenDue(false)
                .setNewTokenHash(hash)
                .clearReplacedTokenHashes()
                .addAllReplacedTokenHashes(replacedByRecovery(seen))
                .addReplacedTokenHashes(seen.operatorTokenHash());
        Stream<Entry> revoked =
                seen.keys().stream().filter(ApiKey::mayPush).map(key -> Entries.deleted(Entries.of(key)));
        return Stream.concat(Stream.of(Entries.of(cluster)), revoked).toList();
    }

    private static Recovery recoveryOf(Topology metadata) {
        return metadata.cluster().getRepairs().getRecovery();
    }
}
