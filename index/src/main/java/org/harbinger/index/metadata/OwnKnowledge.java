package org.harbinger.index.metadata;

import java.util.Comparator;
import java.util.List;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.Roster;
import org.harbinger.cluster.wire.Fork;

/** Tells the replication layer what this server's own metadata says, so that it can judge the servers that call. */
record OwnKnowledge(String self, MetadataCache metadata, MetadataWatch watch) implements Roster.Knowledge {
    @Override
    public boolean votesAlone() {
        List<String> voters = watch.soundVoters();
        return voters.isEmpty()
                ? metadata.topology().version() > 0 && !listsOtherServers()
                : voters.size() == 1 && voters.contains(self);
    }

    @Override
    public boolean listsOtherServers() {
        Topology known = metadata.topology();
        return known.servers().size() > (known.server(self) == null ? 0 : 1);
    }

    @Override
    public boolean serves() {
        return watch.hearsLeader();
    }

    @Override
    public boolean ranAllAlong() {
        return !watch.absence().isLong() && !watch.soundVoters().isEmpty();
    }

    @Override
    public boolean lacksMetadata() {
        return metadata.topology().version() == 0;
    }

    @Override
    public boolean hasRemoved(String server) {
        return metadata.topology().removedServer(server) != null;
    }

    @Override
    public boolean isVoid(Fork recovery) {
        return Forks.isVoid(recovery, metadata.topology());
    }

    @Override
    public List<Holder> possibleSurvivors() {
        Topology known = metadata.topology();
        List<String> voters = known.membersOf(Topology.METADATA_GROUP);
        return MetadataHolders.of(known).stream()
                .filter(server -> !server.name().equals(self))
                .sorted(Comparator.comparing(server -> !voters.contains(server.name())))
                .map(Server::holder)
                .toList();
    }

    @Override
    public void doubtOwnHistory() {
        watch.absence().beginAgain();
    }
}
