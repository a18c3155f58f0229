package org.harbinger.index.admin;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.harbinger.index.directory.Reconciliation;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.UnconfirmedKeys;
import org.harbinger.index.metadata.wire.Forced;
import org.harbinger.index.metadata.wire.Loss;
import org.harbinger.index.metadata.wire.Recovery;
import org.harbinger.index.metadata.wire.Repairs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator what a forced recovery did, and what is missing since. */
final class RecoveryReport {
    static final String WAY_ON =
            "Restore a backup. To go on without one, and import the sensors again, first run: harbinger restore --abandon";

    private static final Logger LOG = LoggerFactory.getLogger(RecoveryReport.class);
    private static final int MOST_NAMED = 1_000;
    private static final int MOST_STORED = 10;

    private RecoveryReport() {}

    /**
     * A run that forced nothing may be the repeat of one whose reply was lost, so it tells of the last that did.
     *
     * @param firstEpoch that of this recovery's first run
     */
    static List<String> lines(Topology ended, long firstEpoch, Reconciliation done) {
        Repairs repairs = ended.cluster().getRepairs();
        List<String> lines = forced(repairs.getRecovery(), repairs.getRecovery().getEpoch() != firstEpoch);
        lines.add("Every group has a leader. The directory agrees with the shards, and relearnt " + done.relearnt()
                + " ids.");
        if (!done.turnedBack().isEmpty()) {
            lines.add(named("These sensors lost their last change, and are as they were before it", done.turnedBack()));
        }
        if (!done.missing().isEmpty()) {
            lines.add(named("These sensors are missing", done.missing()));
        }
        if (!UnconfirmedKeys.in(ended).isEmpty()) {
            lines.add("The API keys are off, since the metadata may have lost a revocation. " + UnconfirmedKeys.WAY_ON);
        }
        if (repairs.hasLoss()) {
            lines.add(describe(repairs.getLoss()) + " " + WAY_ON);
        }
        return lines;
    }

    /** For a command that found nothing to do. */
    static List<String> needless(Repairs repairs, int electingGroups) {
        List<String> lines = forced(repairs.getRecovery(), true);
        lines.add("No group is stuck, and no recovery is unfinished, so nothing was forced.");
        if (electingGroups > 0) {
            lines.add((electingGroups == 1 ? "1 group has" : electingGroups + " groups have")
                    + " enough servers and data, and no leader yet. If that lasts, look for a slow disk, and check that"
                    + " the servers can reach each other.");
        }
        return lines;
    }

    private static List<String> forced(Recovery recovery, boolean earlier) {
        List<String> lines = new ArrayList<>();
        if (earlier && recovery.getGroupsCount() > 0) {
            lines.add(
                    "No group was stuck. The recovery of " + Instant.ofEpochSecond(recovery.getEpoch()) + " did this:");
        }
        recovery.getGroupsList().stream()
                .sorted(Comparator.comparingLong(Forced::getGroup))
                .forEach(forced -> lines.add((earlier ? "  " : "") + line(forced)));
        if (earlier && recovery.getTurnedBack() > 0) {
            lines.add("  " + recovery.getTurnedBack()
                    + " sensors lost their last change. The log of its server names them.");
        }
        return lines;
    }

    /** {@code loss}, with these as its missing sensors. */
    static Loss.Builder naming(Loss loss, List<String> missing) {
        return loss.toBuilder()
                .setSensors(missing.size())
                .clearSomeIds()
                .addAllSomeIds(missing.stream().sorted().limit(MOST_STORED).toList());
    }

    static String describe(Loss loss) {
        String named = (loss.getSensors() == 1 ? "1 sensor" : loss.getSensors() + " sensors") + " ("
                + String.join(", ", loss.getSomeIdsList())
                + (loss.getSensors() > loss.getSomeIdsCount() ? ", ...)" : ")");
        String unnamed = "whole shards, whose sensors the directory may not know of";
        return "A recovery lost "
                + (!loss.getUnnamed() ? named : loss.getSensors() == 0 ? unnamed : named + " and " + unnamed)
                + (loss.getAreasCount() == 0
                        ? ", so no answer is complete."
                        : ", so no answer that touches the recovered shards is complete.");
    }

    static String title(long group, String holds) {
        return "Group " + group + " (" + holds + ")";
    }

    private static String line(Forced forced) {
        String title = title(forced.getGroup(), forced.getHolds());
        if (forced.getGone()) {
            return title + " had no replica left, and starts empty.";
        }
        return title
                + (forced.getSurvivor().isEmpty()
                        ? " had no leader, and may have lost writes."
                        : " goes on from its replica on " + forced.getSurvivor() + ".")
                + (forced.getIncomplete() ? " That was new or damaged, and held little or nothing." : "");
    }

    /** Also writes every id to the log, since the line has room for only so many. */
    static String named(String what, List<String> ids) {
        ids.stream().gather(Gatherers.windowFixed(MOST_NAMED)).forEach(some -> LOG.warn("{}: {}", what, some));
        return ids.stream()
                .sorted()
                .limit(MOST_NAMED)
                .collect(Collectors.joining(
                        ", ",
                        what + ": ",
                        ids.size() > MOST_NAMED
                                ? ", and " + (ids.size() - MOST_NAMED) + " more in the server's log"
                                : ""));
    }
}
