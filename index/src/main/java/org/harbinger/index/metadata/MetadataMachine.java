package org.harbinger.index.metadata;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.cluster.StateMachine;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.wire.Change;
import org.harbinger.index.metadata.wire.ChangeResult;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.Entry;

/**
 * The metadata group's state: a table whose only command is a compare-and-set of several entries. What the entries mean is
 * their authors' business. A repeated or late command finds its entries changed, and does nothing.
 */
final class MetadataMachine implements StateMachine {
    /** More changes than a map can have had, so that a recovered one is newer than every cache. */
    private static final long RECOVERY_LEAP = 1L << 32;

    private final Consumer<Topology> onChange;
    private final Runnable onLead;
    private Topology topology = Topology.EMPTY;

    MetadataMachine(Consumer<Topology> onChange, Runnable onLead) {
        this.onChange = onChange;
        this.onLead = onLead;
    }

    Topology topology() {
        return topology;
    }

    @Override
    public ByteString apply(long index, ByteString command) {
        Change change = Futures.parse(Change.parser(), command);
        boolean applies =
                change.getEntriesList().stream().allMatch(entry -> entry.getVersion() == topology.versionOf(entry))
                        && hasRoomForGateways(change);
        if (change.hasRecovered()) {
            Topology newest = topology.with(change.getRecovered());
            List<Entry> entries = new ArrayList<>(newest.since(0).getEntriesList());
            if (change.hasOutset()) {
                entries.addAll(Recoveries.outsetOfMetadata(newest, change.getOutset()));
            }
            write(entries, newest.version() + RECOVERY_LEAP);
        } else if (applies) {
            write(change.getEntriesList(), topology.version() + 1);
        }
        return ChangeResult.newBuilder()
                .setApplied(applies)
                .setVersion(topology.version())
                .build()
                .toByteString();
    }

    /** Its author has counted, but not the gateways that others have added since. */
    private boolean hasRoomForGateways(Change change) {
        long added = change.getEntriesList().stream()
                .filter(entry -> entry.hasGateway() && !entry.getOnlyCompared())
                .filter(entry -> topology.gateway(entry.getGateway().getId()) == null)
                .count();
        return change.getEntriesList().stream()
                .mapToInt(Entry::getMostGateways)
                .allMatch(most -> most == 0 || topology.gateways().size() + added <= most);
    }

    @Override
    public void leadershipChanged(boolean leading) {
        if (leading) {
            onLead.run();
        }
    }

    @Override
    public Snapshot snapshot() {
        Topology captured = topology;
        return out -> captured.since(0).writeTo(out);
    }

    @Override
    public void restore(InputStream in) throws IOException {
        topology = Topology.EMPTY.with(Delta.parseFrom(in));
        onChange.accept(topology);
    }

    private void write(List<Entry> entries, long version) {
        Delta.Builder delta = Delta.newBuilder().setVersion(version);
        entries.stream()
                .filter(entry -> !entry.getOnlyCompared())
                .forEach(entry -> delta.addEntries(entry.toBuilder().setVersion(version)));
        topology = topology.with(delta.build());
        onChange.accept(topology);
    }
}
