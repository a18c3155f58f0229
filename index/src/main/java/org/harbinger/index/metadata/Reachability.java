package org.harbinger.index.metadata;

import java.util.Collections;
import java.util.List;
import org.harbinger.index.calls.Futures;

/**
 * Whether this server is cut off from most of the others. Hearing from the metadata leader settles that at no cost.
 * Otherwise it asks the servers themselves, so a group that is stuck, even the metadata's, makes no server count as cut off.
 */
public final class Reachability {
    private static final long PERIOD_NANOS = 1_000_000_000;

    private final MetadataCache metadata;
    private final MetadataWatch watch;
    private volatile boolean cutOff;
    private volatile boolean hasChecked;

    public Reachability(MetadataCache metadata, MetadataWatch watch) {
        this.metadata = metadata;
        this.watch = watch;
    }

    public void start() {
        metadata.loop().schedule(PERIOD_NANOS, this::check);
    }

    /** A server that its metadata does not have, as after its removal, is cut off too. Any thread may ask. */
    public boolean isCutOff() {
        return (cutOff && !watch.hearsLeader())
                || metadata.topology().server(watch.self().name()) == null;
    }

    /** Whether the last check found the server in touch. Before the first, it is neither that nor cut off. Any thread may ask. */
    public boolean reachesMostServers() {
        return hasChecked && !cutOff;
    }

    private void check() {
        List<String> asked = watch.hearsLeader()
                ? List.of()
                : metadata.topology().sampleFor(watch.self().name());
        Futures.each(asked, server -> watch.consult(server).handle((_, failure) -> failure == null))
                .thenAcceptAsync(
                        answered -> {
                            cutOff = !asked.isEmpty() && 2 * Collections.frequency(answered, true) <= asked.size();
                            hasChecked = true;
                            start();
                        },
                        metadata.loop());
    }
}
