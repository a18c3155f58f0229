package org.harbinger.index.metadata;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Optional;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Roster;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.time.UptimeStamp;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Uptime;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this server, as a holder of the metadata, was stopped for long. After a mere restart its folder is no old copy, and no
 * operator has written it off. A file has the time at which it last ran with no such doubt. Thread-safe.
 *
 * <p>Only the machine's {@link Uptime} can show that a stop was short, so every reboot counts as long: a machine without a
 * battery sets its wall clock to about when it stopped. The wall clock must agree, since it alone shows some suspends.
 */
public final class Absence {
    /** Half a minute, and the most by which the file lags. No recovery forces the metadata sooner after losing a server. */
    public static final long LONG_MILLIS = Duration.ofSeconds(35).toMillis();

    private static final Logger LOG = LoggerFactory.getLogger(Absence.class);
    private static final String FILE = "map.held";
    private static final long PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

    private final Host host;
    private final Replicas replicas;
    private final Roster roster;
    private final Optional<UptimeStamp> lastRan;
    private volatile boolean isLong = true;
    private volatile boolean excused;
    /** The replica that this server had at {@link #beginAgain}. Its being sound proves nothing. */
    private volatile WeakReference<@Nullable Group> doubted = new WeakReference<>(null);

    Absence(Host host, Replicas replicas, Roster roster) {
        this.host = host;
        this.replicas = replicas;
        this.roster = roster;
        this.lastRan = UptimeStamp.read(host.disk(), FILE);
    }

    /** Call it once this server answers a recovery that looks for it. Only then has its absence ended. */
    void start() {
        isLong = lastRan.flatMap(then -> now().filter(now -> isSoonAfter(now, then)))
                .isEmpty();
        noteLater();
    }

    /** False again once this server's replica of the metadata has been found sound. */
    public boolean isLong() {
        forgetIfSound();
        return isLong;
    }

    /** Whether the operator has said that the metadata went on nowhere else, and the replica has not been sound since. */
    public boolean isExcused() {
        forgetIfSound();
        return excused;
    }

    void excuse() {
        excused = true;
    }

    /** Another history may be the true one, so this server must be as careful as after a long stop. */
    void beginAgain() {
        doubted = new WeakReference<>(replicas.local(Topology.METADATA_GROUP));
        isLong = true;
        excused = false;
    }

    private void forgetIfSound() {
        Group replica = replicas.local(Topology.METADATA_GROUP);
        if (replica != null && replica.isSound() && !replica.equals(doubted.get())) {
            isLong = false;
            excused = false;
        }
    }

    private Optional<UptimeStamp> now() {
        return host.uptime().map(uptime -> new UptimeStamp(uptime, host.clock().wallMillis()));
    }

    private static boolean isSoonAfter(UptimeStamp now, UptimeStamp earlier) {
        return earlier.millisBefore(now.uptime()).orElse(Long.MAX_VALUE) <= LONG_MILLIS
                && Math.abs(now.wallMillis() - earlier.wallMillis()) <= LONG_MILLIS;
    }

    private void noteLater() {
        host.loops().getFirst().schedule(PERIOD_NANOS, this::note);
    }

    private void note() {
        // Read the time first, so that a pause after the checks cannot make it later.
        Optional<UptimeStamp> stamp = now();
        if (roster.isUnsureAfterPause() || isLong() || replicas.local(Topology.METADATA_GROUP) == null) {
            noteLater();
            return;
        }
        Futures.done()
                .thenComposeAsync(
                        _ -> stamp.map(now -> now.write(host.disk(), FILE)).orElseGet(Futures::done), host.fileWork())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOG.debug("Cannot write {}", FILE, failure);
                    }
                    noteLater();
                });
    }
}
