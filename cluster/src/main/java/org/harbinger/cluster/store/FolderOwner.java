package org.harbinger.cluster.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.wire.ServerFile;
import org.harbinger.runtime.Disk;

/**
 * Whose a stopped server's data folder is, according to its {@link ServerIdentity}.
 *
 * @param holder the server as it last ran. Its address is empty if the folder is too old to tell.
 * @param cluster 0 if it has joined none, or is from 0.1.0
 * @param epoch the last forced recovery that the folder is part of
 * @param addresses of the servers that it knew, by name
 */
public record FolderOwner(Holder holder, long cluster, long epoch, Map<String, String> addresses) {
    /** Changes nothing. Empty if the folder has no such file, or a damaged one. */
    public static Optional<FolderOwner> of(Disk folder) throws IOException {
        ByteString payload = TwinBlocks.decode(
                        FileContents.read(folder, ServerIdentity.FILE, true).bytes())
                .payload();
        if (payload == null) {
            return Optional.empty();
        }
        ServerFile stored = ServerFile.parseFrom(payload);
        Holder holder = stored.getAddressesList().stream()
                .filter(entry -> entry.getServer().equals(stored.getServer()))
                .map(ServerIdentity::holder)
                .findFirst()
                .orElseGet(() -> new Holder(stored.getServer(), "", stored.getFolder(), 0));
        Map<String, String> addresses = new TreeMap<>();
        stored.getAddressesList().forEach(entry -> addresses.put(entry.getServer(), entry.getAddress()));
        return Optional.of(new FolderOwner(holder, stored.getCluster(), stored.getEpoch(), addresses));
    }
}
