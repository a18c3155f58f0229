package org.harbinger.index.admin;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Expected;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.EndedSecrets;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.UnconfirmedKeys;
import org.harbinger.index.metadata.wire.LoadedBackup;
import org.jspecify.annotations.Nullable;

/**
 * The operator's controls. Threads, durability and failures are as for {@link Registry}. When a change completes, this
 * server's {@link Topology} shows it, and the others' follow within a second. A server joins just by starting.
 */
public interface Admin {

    /** Every server keeps all gateways in its metadata, at up to 2 kB each. This many fit beside full replicas in the least heap. */
    int MAX_GATEWAYS = 20_000;

    /** The metadata with every change that was acknowledged before the call. */
    CompletableFuture<Topology> currentTopology();

    /** Adds a kind, or changes its unit. Its family and range are fixed, since models depend on them. */
    CompletableFuture<Void> putKind(Kind kind);

    /** Adds, changes, pauses or resumes gateways, all or none. */
    CompletableFuture<Void> putGateways(List<Gateway> gateways);

    /**
     * Saves the gateways that {@code change}, applied perhaps more than once, makes of the current ones, and gives them.
     * Unlike a read and a put, it cannot undo a change made in between.
     */
    default CompletableFuture<List<Gateway>> changeGateways(Function<Topology, List<Gateway>> change) {
        return changeGateways(change, Set.of());
    }

    /** The same. No restore resumes those that the operator has {@code toldToPause}, even if a restore paused them first. */
    CompletableFuture<List<Gateway>> changeGateways(Function<Topology, List<Gateway>> change, Set<String> toldToPause);

    /**
     * Adds those of a backup's gateways that the cluster lacks, during a restore. A repeat changes nothing.
     *
     * @param mayRun whether no other cluster can be reading their sensors. Those that ran in the backup are then added running,
     *     or resumed if only a restore paused them. Otherwise they are all paused.
     * @return the ids of those that were here already, and are paused only because they do not answer this cluster
     */
    CompletableFuture<List<String>> restoreGateways(List<Gateway> saved, boolean mayRun);

    /** Removes a gateway that no sensor uses, and says whether there was one. */
    CompletableFuture<Boolean> deleteGateway(String id);

    /** Applies {@code change}, perhaps more than once, to the current settings, and gives the result. */
    CompletableFuture<Settings> changeSettings(UnaryOperator<Settings> change);

    /** Adds a key, or replaces the one with its name. No write takes a secret that {@linkplain EndedSecrets has ended}. */
    CompletableFuture<Void> putKey(ApiKey key);

    /**
     * Saves the key that {@code change}, applied perhaps more than once, makes of the one with that name, and gives it.
     *
     * @param forbidsPushes whether the request says that the key may not push. It may repeat one that took that right away.
     */
    CompletableFuture<ApiKey> changeKey(String name, boolean forbidsPushes, Function<Optional<ApiKey>, ApiKey> change);

    /**
     * Adds a backup's key, unless its name is in use, or that or its secret was revoked. Says whether the cluster then has it.
     * A key that can push is refused, since the old cluster would take its pushes too.
     *
     * @param otherNames those that its secret has in the backup. A revocation of any counts too.
     */
    CompletableFuture<Boolean> restoreKey(ApiKey key, List<String> otherNames);

    /**
     * Takes on secrets that have ended in the cluster of a backup, and gives the names of the keys that this revokes. It is refused if
     * the operator's token is among them.
     */
    CompletableFuture<List<String>> endSecrets(Set<String> hashes);

    /** Turns on the {@link UnconfirmedKeys} that have these names, or all if that is null. Gives the names of those that were off. */
    CompletableFuture<List<String>> confirmKeys(@Nullable Set<String> names);

    /** Revokes a key's secret, under every name that it has, and says whether there was one. */
    CompletableFuture<Boolean> deleteKey(String name);

    /** Succeeds only once no write under the old token can commit any more. If it is unavailable, the new token may be in force. */
    CompletableFuture<Void> setOperatorTokenHash(String hash);

    /** Starts, or calls off, moving every replica away from a server. {@link #status} shows the progress. */
    CompletableFuture<Void> drain(String server, boolean draining);

    /** Forgets a server that holds no replicas. */
    CompletableFuture<Void> removeServer(String server);

    /** Halves the {@code count} busiest shards, and gives the number split once they are. */
    CompletableFuture<Integer> splitBusiest(int count);

    /**
     * Begins to merge a shard into the one below it, whatever their sizes and servers. The cluster merges shards by itself, so this is
     * for tests that aim a merge at a fault. It does nothing if either shard is being split or merged.
     */
    CompletableFuture<Void> beginMerge(long shard);

    /** What this server can find out in two seconds. Never fails: what it cannot reach is a problem in the answer. */
    CompletableFuture<ClusterStatus> status();

    /**
     * The explicit way on when groups cannot elect a leader: each goes on from its most complete replica that can be
     * reached, without {@code lostServers}, which must be stopped. Writes that only those held are lost. The affected
     * budgets count as spent and sequence numbers jump ahead. Until it ends, writes to the stuck groups wait and
     * their answers are incomplete; an interrupted one is finished by another call. Gives a line for each thing done or found missing.
     *
     * <p>With no lost servers, it is also the operator's confirmation to metadata that waits only because it may have gone on somewhere
     * else. That call forces nothing, and where nothing is wrong it does nothing.
     *
     * <p>The metadata itself is forced only if there are enough {@link Survivors}. Otherwise the call changes nothing, and its refusal
     * has the parameter {@code rescue}. Forcing it turns the keys off until they are confirmed.
     */
    CompletableFuture<List<String>> forceRecovery(List<String> lostServers);

    /**
     * The same for a rescue, whose servers are copies that reach no other server and no gateway. They can never become a second
     * cluster, so they may go on however few they are.
     */
    CompletableFuture<List<String>> forceRecoveryOfCopies(List<String> lostServers);

    /**
     * For a rescue whose {@code copies} have no cache of the metadata. It has the best of their replicas apply its log, which a minority
     * cannot do unless it is forced. The group is stuck again afterwards, so that a recovery takes all its usual steps.
     */
    CompletableFuture<Void> readMetadataOfCopies(List<String> copies);

    /**
     * Prepares for a backup to be loaded: every sensor, present or future, starts with its
     * budget spent and numbers its readings above any that the backed-up cluster can have reached since.
     *
     * @param highestSeq the highest sequence number in the backup
     * @param highestVersion the highest version of a sensor in it, if it is of another cluster; otherwise 0. By the restore's
     *     end, every sensor's version is above any that that cluster can have given out.
     * @param takesOver whether this cluster takes another's place. Versions then leap even if they have for this backup before.
     */
    CompletableFuture<Void> beginRestore(long highestSeq, long highestVersion, boolean takesOver);

    /**
     * The same for a cluster that takes the place of the one that stated {@code old}. From then on it states a later generation under
     * that id, so that a client which has heard from this cluster refuses the old one.
     */
    CompletableFuture<Void> beginTakeOver(long highestSeq, long highestVersion, ClusterGeneration old);

    /** The same for a backup of this cluster. */
    default CompletableFuture<Void> beginRestore(long highestSeq) {
        return beginRestore(highestSeq, 0, false);
    }

    /** Changes a kind that exists, in anything but its name and family. */
    CompletableFuture<Kind> changeKind(String name, UnaryOperator<Kind> change);

    /** Divides a kind's shards for sensors that are about to be registered, and gives the number that it then has. */
    CompletableFuture<Integer> expect(String kind, Expected expected);

    /** Deletes a kind that has no sensors, with its shared model, and says whether there was one. */
    CompletableFuture<Boolean> deleteKind(String name);

    /** As {@link #deleteKind} and then {@link #putKind}, with no moment at which the kind is gone. */
    CompletableFuture<Void> replaceKind(Kind kind);

    /**
     * Begins a restore, during which no answer is complete and new gateways start paused; or abandons it, and with it
     * whatever a recovery found missing. Gives whether answers were incomplete before.
     */
    default CompletableFuture<Boolean> markRestore(boolean underWay) {
        return markRestore(underWay, "");
    }

    /**
     * The same for one backup, unless its name is empty. Only that backup's end finishes its restore, and giving it up leaves
     * other restores and missing sensors as they are.
     */
    CompletableFuture<Boolean> markRestore(boolean underWay, String backup);

    /**
     * Ends a restore whose backup has been loaded. Gives lines about the sensors that a recovery lost and that are still
     * missing, and other backups that are unfinished; if there are any, answers stay incomplete.
     *
     * @param backupMark as {@link #beginBackup} gave it. Lost sensors that nothing names count as restored only if it
     *     shows that none was added after the backup began.
     * @param epoch the metadata's when the restore began. A recovery since may have lost what was loaded, so the call is refused.
     */
    CompletableFuture<List<String>> endRestore(String backup, long backupMark, long epoch);

    /** The same, for a backup without a name, and a restore that no recovery can have overlapped. */
    default CompletableFuture<List<String>> endRestore(long backupMark) {
        return currentTopology().thenCompose(now -> endRestore("", backupMark, now.epoch()));
    }

    /**
     * Says, before its restore ends, that a backup is of a rescue that lacks sensors. Nothing names those, so answers stay incomplete
     * until they are {@linkplain #markRestore given up}.
     */
    CompletableFuture<Void> noteMissingSensors();

    /** Gives the {@link org.harbinger.index.metadata.BackupMark} of a backup that lists the sensors after this call. */
    CompletableFuture<Long> beginBackup();

    /**
     * Adds those of a backup's sensors that are not registered, between {@link #beginRestore} and the restore's end.
     *
     * @param own whether the backup is known to be of this very cluster
     */
    CompletableFuture<Registry.BulkResult> restoreSensors(List<BackedUp> sensors, boolean own);

    /** The same, for a backup that may be another cluster's. */
    default CompletableFuture<Registry.BulkResult> restoreSensors(List<BackedUp> sensors) {
        return restoreSensors(sensors, false);
    }

    /**
     * Gives new versions to one page of the sensors that another cluster's backup lacked, and gives the next page's cursor. The end of
     * the restore does so for any that are left, but all in one call, which takes too long if there are many.
     */
    CompletableFuture<Optional<String>> leapVersions(@Nullable String cursor);

    /** Enters another cluster's backup among the {@link org.harbinger.index.metadata.LoadedBackups}, before {@link #beginRestore}. */
    CompletableFuture<Void> noteBackup(LoadedBackup backup);

    /** One page of the read caps of removed sensors, for a backup. */
    CompletableFuture<Directory.RemovedCaps> removedCaps(@Nullable String cursor);

    /** Gives those ids their caps again, whether or not they are registered here. */
    CompletableFuture<Void> restoreRemovedCaps(Map<String, Integer> caps);
}
