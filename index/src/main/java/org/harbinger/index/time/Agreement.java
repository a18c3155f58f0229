package org.harbinger.index.time;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time that most servers keep, for one whose own clock may be wrong. It asks a few others at its start and after each step
 * of its own time, and goes on asking until most agree with it. Meanwhile it takes the middle time, or the later of two, by
 * which evidence is older. Servers tell only their own time, so a wrong one cannot outlast the clocks that kept it.
 *
 * <p>A time is kept as its <em>lead</em> over the monotonic clock. For one loop, but for {@link #leadMillis}.
 */
final class Agreement {
    static final Duration ASK_TIMEOUT = Duration.ofMillis(500);

    /** Slewing soon takes up a smaller difference. */
    static final long APART_MILLIS = 2_000;

    private static final Logger LOG = LoggerFactory.getLogger(Agreement.class);
    private static final int MOST_ASKED = 4;
    private static final long ASK_PERIOD_MILLIS = 2_000;

    private final Clock system;
    private final Rpc rpc;
    private final Loop loop;
    private final RandomGenerator random;
    /** Of the last few servers to answer. */
    private final SequencedMap<String, Long> leads = new LinkedHashMap<>();

    private @Nullable Long agreedLeadMillis;
    private long askedMillis;
    private long ownLeadMillis;
    private boolean everHeard;
    private volatile @Nullable Long leadMillis;

    Agreement(Clock system, Rpc rpc, Loop loop, RandomGenerator random) {
        this.system = system;
        this.rpc = rpc;
        this.loop = loop;
        this.random = random;
        // A replica may catch up and answer well before the first of the regular calls.
        loop.execute(() -> compare(system.wallMillis()));
    }

    /** The others' lead, or null if this server's own time stands. Any thread. */
    @Nullable
    Long leadMillis() {
        return leadMillis;
    }

    long monotonicMillis() {
        return Math.floorDiv(system.monotonicNanos(), 1_000_000);
    }

    /** The monotonic clock may have stood still, so only these new leads hold. */
    void reconsider(Map<String, Long> fresh, long ownMillis) {
        leads.clear();
        leads.putAll(fresh);
        agreedLeadMillis = null;
        compare(ownMillis);
    }

    /** Call it several times a second. */
    void compare(long ownMillis) {
        long own = ownMillis - monotonicMillis();
        ownLeadMillis = own;
        if (agreedLeadMillis != null && Math.abs(own - agreedLeadMillis) < APART_MILLIS) {
            return;
        }
        agreedLeadMillis = null;
        List<String> others = someOthers();
        List<Long> all =
                Stream.concat(Stream.of(own), leads.values().stream()).sorted().toList();
        long agreeing =
                all.stream().filter(lead -> Math.abs(lead - own) < APART_MILLIS).count();
        if (!others.isEmpty() && 2 * agreeing > others.size() + 1) {
            agreedLeadMillis = own;
            leads.clear();
            leadMillis = null;
            return;
        }
        long middle = all.get(all.size() / 2);
        boolean wrong = Math.abs(middle - own) >= APART_MILLIS;
        if (wrong && leadMillis == null) {
            LOG.warn(
                    "This server's clock is {} s {} other servers', so it goes by theirs. Check NTP on each.",
                    Math.abs(middle - own) / 1000,
                    middle > own ? "behind" : "ahead of");
        }
        leadMillis = wrong ? middle : null;
        if (leads.isEmpty() || monotonicMillis() - askedMillis >= ASK_PERIOD_MILLIS) {
            askedMillis = monotonicMillis();
            others.forEach(server -> leadsOf(List.of(server)).thenAcceptAsync(this::note, loop));
        }
    }

    private void note(Map<String, Long> heard) {
        if (agreedLeadMillis == null) {
            heard.forEach(leads::putLast);
            if (leads.size() > MOST_ASKED) {
                leads.pollFirstEntry();
            }
            if (!everHeard && !heard.isEmpty()) {
                everHeard = true;
                compare(ownLeadMillis + monotonicMillis());
            }
        }
    }

    /** Of those that answer. A reply that has lain here through a pause is of another moment, and is left out. */
    CompletableFuture<Map<String, Long>> leadsOf(List<String> servers) {
        long sentMillis = monotonicMillis();
        Map<String, Long> heard = new ConcurrentSkipListMap<>();
        return Futures.each(
                        servers,
                        server -> timeOf(server).handle((theirs, failure) -> {
                            long nowMillis = monotonicMillis();
                            if (failure == null && nowMillis - sentMillis <= ASK_TIMEOUT.toMillis()) {
                                heard.put(server, theirs - nowMillis);
                            }
                            return true;
                        }))
                .thenApply(_ -> heard);
    }

    List<String> someOthers() {
        List<String> others = new ArrayList<>(rpc.addresses().keySet());
        others.remove(rpc.self());
        Collections.shuffle(others, random);
        return others.subList(0, Math.min(MOST_ASKED, others.size()));
    }

    private CompletableFuture<Long> timeOf(String server) {
        return rpc.call(server, Service.CIVIL_TIME.number(), ByteString.EMPTY, ASK_TIMEOUT)
                .thenApply(reply -> Futures.parse(Int64Value.parser(), reply).getValue());
    }
}
