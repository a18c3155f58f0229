package org.harbinger.index.admin;

import java.util.List;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.harbinger.index.admin.ClusterStatus.Problem;
import org.harbinger.index.placement.wire.Heartbeat;

/** What the servers' reports say of the feed's files, which are copied after their replicas. */
final class FeedCopies {
    private final List<String> lacking;
    private final long lackingFiles;

    /** The draining servers that have only files left. */
    private final List<String> owing;

    /** The servers that do not answer, if some file is on none of those that do. */
    private final List<String> missed;

    FeedCopies(Diagnosis found, List<String> servers) {
        List<Heartbeat> reports = List.copyOf(found.reports().values());
        lacking = reports.stream()
                .filter(report -> report.getFeedFilesLacking() > 0)
                .map(Heartbeat::getServer)
                .toList();
        lackingFiles =
                reports.stream().mapToLong(Heartbeat::getFeedFilesLacking).sum();
        owing = reports.stream()
                .filter(report -> report.getFeedFilesOwed() > 0
                        && found.groupsOn(report.getServer()).isEmpty())
                .map(Heartbeat::getServer)
                .toList();
        missed = reports.stream().anyMatch(report -> report.getFeedFilesUnfound() > 0)
                ? servers.stream().filter(server -> !found.answers(server)).toList()
                : List.of();
    }

    /** Whether stopping a server that has no replica could lose some of the feed. */
    boolean mayNeed(String server) {
        return !lacking.isEmpty() || owing.contains(server) || missed.contains(server);
    }

    List<Problem> problems() {
        if (!missed.isEmpty()) {
            return List.of(
                    new Problem(
                            Health.DEGRADED,
                            "No running server has some of the feed's files. These servers do not answer, and may have the last copies: "
                                    + StatusCheck.some(missed, missed.size()),
                            "Start them again on their data folders. To give those readings up, run: harbinger servers remove NAME"));
        }
        if (!lacking.isEmpty()) {
            return List.of(
                    new Problem(
                            Health.DEGRADED,
                            "These servers have yet to copy " + lackingFiles + " of the feed's files: "
                                    + StatusCheck.some(lacking, lacking.size()),
                            "Stop no other server until this clears. It does so by itself, as fast as their disks take the files."));
        }
        if (!owing.isEmpty()) {
            return List.of(new Problem(
                    Health.HEALTHY,
                    "These servers are draining, and may have the last copies of some of the feed's files: "
                            + StatusCheck.some(owing, owing.size()),
                    "If this lasts, the other servers have no room for those files, or one of them does not answer. Give them larger"
                            + " disks, or keep less of the feed with: harbinger settings feed_hours=N"));
        }
        return List.of();
    }
}
