package org.harbinger.index.admin;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.ControlSeats;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.WatchReply;

/**
 * The servers that answer from their own data. They may force the metadata only if the others could never go on as the cluster, so that
 * a cluster has one history. That takes most of all servers, and so many of the metadata's voters that the rest are no quorum.
 */
record Survivors(List<String> names, Topology newest) {
    /** The parameter of the refusal. */
    private static final String RESCUE = "rescue";

    /** Asks every server, which also brings this one's copy of the metadata up to the newest that any has. */
    static CompletableFuture<Survivors> find(MetadataCache metadata, MetadataWatch watch) {
        Map<String, WatchReply> replies = new ConcurrentHashMap<>();
        return Futures.each(
                        metadata.topology().serverNames(),
                        server -> watch.consult(server)
                                .thenAccept(reply -> replies.put(server, reply))
                                .exceptionally(_ -> null))
                .thenApply(_ -> {
                    Topology newest = metadata.topology();
                    return new Survivors(new ControlSeats(newest, replies).onOwnData(), newest);
                });
    }

    void requireMostServers() {
        int all = newest.servers().size();
        if (2 * names.size() <= all) {
            throw tooFew("only " + names.size() + " of the " + all + " servers "
                    + (names.size() == 1 ? "answers" : "answer") + " with present data");
        }
    }

    /** {@code found} has each replica's list of voters. The metadata's own list counts too, since every such replica may be outdated. */
    void requireEnoughVoters(Diagnosis found) {
        List<String> listed = newest.membersOf(Topology.METADATA_GROUP);
        long absent = listed.stream().filter(server -> !names.contains(server)).count();
        if (2 * absent > listed.size() || found.metadataHasQuorumWithout(names)) {
            throw tooFew("most of the servers that vote on the metadata are absent, or have lost their data");
        }
    }

    private static Refusal tooFew(String why) {
        return new Refusal(
                Refusal.Code.CONFLICT,
                RESCUE,
                why
                        + ", so the others could still be running as the cluster. Nothing was forced. Bring more of them back if you"
                        + " can. Otherwise stop these servers, and turn their data folders into a backup for a new cluster with:"
                        + " harbinger rescue");
    }
}
