package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.harbinger.cluster.Group;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.Share;
import org.harbinger.index.directory.wire.ShareCommand;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.WriteStamp;
import org.harbinger.index.shard.ReadCaps;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles the claims in the {@link ShareTable}s that this server leads. It looks at what each sensor really has, and frees the rest of its
 * share an hour later, by this server's monotonic clock. If the server stops, the next leader starts the hour again.
 *
 * <p>A look counts only once the sensor has reached the version of the claim. Until then the claim's writer may be paused, and could
 * still record its write. Any later change claims anew, which voids what was seen.
 */
final class ShareSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(ShareSweeper.class);

    /** Most writes are done by then. */
    private static final long FIRST_LOOK_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A writer has given up by then. */
    private static final long NEXT_LOOK_NANOS = Registry.TIMEOUT_NANOS;

    /** An hour, and a minute for clock drift and for a probe that was on its way. */
    private static final long HOLD_NANOS = TimeUnit.MINUTES.toNanos(61);

    private final Host host;
    private final MetadataCache metadata;
    private final DirectoryCalls directory;
    private final Resolver resolver;
    private final ShareRecount recount;

    /** The last claim that was taken up from each table. A replica gets a new table with each snapshot that it is sent. */
    private final Map<ShareTable, Long> lastTaken = Collections.synchronizedMap(new WeakHashMap<>());

    ShareSweeper(Host host, MetadataCache metadata, DirectoryCalls directory, Resolver resolver, ShareRecount recount) {
        this.host = host;
        this.metadata = metadata;
        this.directory = directory;
        this.resolver = resolver;
        this.recount = recount;
    }

    /** Takes up some of a partition's new claims. Call it on the group's loop. */
    void takeUp(Group partition) {
        ShareTable table = ((DirectoryMachine) partition.machine()).shares();
        Topology topology = metadata.topology();
        // One recount serves every partition, so only the first one's leader starts it.
        if (!table.isCounted(topology.epoch())
                && partition.id() == topology.directoryGroups().getFirst().getId()) {
            recount.start();
        }
        List<Share> claimed = table.unsettledAfter(lastTaken.getOrDefault(table, 0L), Registry.MAX_BATCH);
        if (!claimed.isEmpty()) {
            lastTaken.put(table, claimed.getLast().getClaim());
            later(FIRST_LOOK_NANOS, claimed, shares -> look(shares, false));
        }
    }

    private CompletableFuture<?> look(List<Share> shares, boolean writersGaveUp) {
        return resolver.resolve(shares.stream().map(Share::getSensor).distinct().toList(), false, newDeadline())
                .thenAccept(all -> {
                    Map<String, Found> byId = all.stream()
                            .collect(Collectors.toMap(found -> found.row().getId(), found -> found));
                    List<Share> unchanged = new ArrayList<>();
                    List<Share> lowered = new ArrayList<>();
                    List<Share> undecided = new ArrayList<>();
                    Set<Row> abandoned = new LinkedHashSet<>();
                    for (Share share : shares) {
                        Found found = Objects.requireNonNull(byId.get(share.getSensor()));
                        Share actual = share.toBuilder()
                                .setReadsPerHour(stillNeeded(share, found))
                                .build();
                        if (found.row().getEpoch() < share.getVersion()) {
                            undecided.add(share);
                            if (writersGaveUp) {
                                abandoned.add(found.rewritten());
                            }
                        } else if (actual.getReadsPerHour() >= share.getReadsPerHour() && !share.getJoined()) {
                            unchanged.add(actual);
                        } else if (mayYetBeContacted(found)) {
                            undecided.add(share);
                        } else {
                            lowered.add(actual);
                        }
                    }
                    later(
                            0,
                            List.copyOf(abandoned),
                            rows -> directory.intend(
                                    rows, WriteStamp.getDefaultInstance(), metadata.topology(), newDeadline()));
                    later(0, unchanged, this::settle);
                    later(HOLD_NANOS, lowered, this::settle);
                    later(NEXT_LOOK_NANOS, undecided, open -> look(open, true));
                });
    }

    private CompletableFuture<?> settle(List<Share> shares) {
        return directory.commitShares(ShareCommand.Step.STEP_SETTLE, shares, newDeadline());
    }

    /** Removing a sensor ends none of its arms. Only registering it off the device says that they drain another battery. */
    private static int stillNeeded(Share share, Found found) {
        Registry.Registered now = found.sensor();
        if (now != null && !now.sensor().device().equals(share.getDevice())) {
            return 0;
        }
        int budget = now == null ? 0 : now.sensor().readsPerHour();
        if (ReadCaps.isForRecordedArm(found.carried().getReadCap())) {
            return Math.max(budget, share.getReadsPerHour());
        }
        return Math.max(budget, Math.min(share.getReadsPerHour(), ShareClaims.needed(budget, found.carried())));
    }

    /** A probe that was paid for under the old budget may wait at a stalled gateway. Nothing ever closes a removed sensor's charge. */
    private static boolean mayYetBeContacted(Found found) {
        return found.sensor() != null && found.carried().hasOpenCharge();
    }

    /** Repeats the step until it succeeds. */
    private <T> void later(long delayNanos, List<T> items, Function<List<T>, CompletableFuture<?>> step) {
        if (items.isEmpty()) {
            return;
        }
        Futures.after(host.loops().getLast(), delayNanos)
                .thenComposeAsync(_ -> step.apply(items), host.background())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOG.warn(
                                "Cannot settle the shares of devices yet: {}",
                                Futures.cause(failure).toString());
                        later(NEXT_LOOK_NANOS, items, step);
                    }
                });
    }

    private RetryDeadline newDeadline() {
        return new RetryDeadline(host, Registry.TIMEOUT_NANOS);
    }
}
