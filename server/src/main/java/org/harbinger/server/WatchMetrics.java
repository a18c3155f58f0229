package org.harbinger.server;

import java.util.concurrent.atomic.LongAdder;
import org.harbinger.index.IndexNode;
import org.harbinger.server.routes.WatchRoute;

/** What a server's watches are doing, for Prometheus. */
final class WatchMetrics {
    private WatchMetrics() {}

    /** Gives the totals that the watches are to keep up to date. */
    static WatchRoute.Totals register(IndexNode node, Metrics metrics) {
        WatchRoute.Totals totals = new WatchRoute.Totals(
                new LongAdder(),
                new LongAdder(),
                metrics.counter("watch.sent.bytes", "Bytes of events that were sent to watches")::increment,
                metrics.counter("watches.cut.off", "Watches that were ended because their reader fell behind")
                        ::increment);
        metrics.gauge("watches", "Open watches", totals.open()::sum);
        metrics.gauge("watches.blind", "Open watches whose last status said complete: false", totals.blind()::sum);
        metrics.gauge(
                "watch.groups", "Searches that are repeated for the watches, which share them", node::watchGroups);
        return totals;
    }
}
