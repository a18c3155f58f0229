package org.harbinger.index.directory;

import java.util.Comparator;
import java.util.List;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.Trace;
import org.jspecify.annotations.Nullable;

/**
 * What a forced recovery makes of one id, given its row and its traces in every shard. The change with the highest version
 * stands. If that registered the sensor and its content is lost, the newest copy since the last removal takes its place.
 *
 * @param best the copy that the sensor goes on from, if there is one
 */
record Verdict(
        Row row,
        List<Sighting> sightings,
        Fate fate,
        @Nullable Sighting best) {
    enum Fate {
        AGREED,
        /** Forced shards have copies that are out of date. Those are dropped, and nothing else is touched before the next look. */
        STRAYED,
        /** The shards are right, and only the row is behind. */
        RELEARNT,
        /** The shards have carried out the row's intent, and only the row has yet to say so. */
        CONFIRMED,
        /** The row's intent is carried out. */
        FINISHED,
        /** The best copy is current, but frozen, out of place, or not the only one. */
        MENDED,
        /** The best copy is older than the last change. */
        TURNED_BACK,
        REMOVED,
        /** It is registered, and no copy is left. */
        MISSING
    }

    /** A trace in a shard of a kind. */
    record Sighting(long group, String kind, Trace trace) {
        Home home() {
            return Home.newBuilder().setKind(kind).setCell(trace.getCell()).build();
        }

        long version() {
            return trace.getVersion();
        }

        boolean isCopy() {
            return trace.getType() != Trace.Type.TYPE_REMOVED && trace.getType() != Trace.Type.TYPE_MOVED;
        }

        boolean fulfilsIntentOf(Row row) {
            return trace.getType() == Trace.Type.TYPE_HELD
                    && version() == row.getEpoch() + 1
                    && home().equals(row.getIntent().getTarget());
        }

        /** Whether searches find it, once the shards are fitted to their ranges. */
        boolean isListed() {
            return trace.getType() == Trace.Type.TYPE_HELD || trace.getType() == Trace.Type.TYPE_FROZEN;
        }
    }

    /**
     * What the recovery has lost.
     *
     * @param shardsLost whether any shard may have lost entries. If none has, a move with no later trace ended in a removal
     *     whose fence has lapsed.
     */
    record Damage(Topology metadata, boolean shardsLost) {
        boolean isForced(long group) {
            return Recoveries.isForced(group, metadata);
        }

        boolean isKind(String name) {
            return metadata.kind(name) != null;
        }

        /** Whether a whole shard was lost, and perhaps the rows of its sensors too. */
        boolean hasLostNames() {
            return metadata.cluster().getRepairs().getRecovery().getEmptiedCount() > 0
                    && metadata.directoryGroups().stream().anyMatch(group -> isForced(group.getId()));
        }

        /**
         * A parting makes up for a move that a lagging survivor missed. If the new shard was lost whole, the move may be years
         * old, and the parting would keep a backup's later copy out.
         *
         * @param home where the sensor went, if that is known
         */
        boolean takesParting(@Nullable Home home) {
            List<Long> emptied = metadata.cluster().getRepairs().getRecovery().getEmptiedList();
            if (home == null || !isKind(home.getKind())) {
                return shardsLost && emptied.isEmpty();
            }
            return shardsLost
                    && !emptied.contains(
                            metadata.shardAt(home.getKind(), home.getCell()).group());
        }
    }

    static Verdict on(Row row, List<Sighting> sightings, Damage damage) {
        ClosedRows closed = new ClosedRows(damage.metadata);
        if (!closed.includes(row)) {
            // Writers may be changing it, so the open shards' traces need not be of one moment.
            List<Sighting> strays = sightings.stream()
                    .filter(one -> one.isListed() && closed.includes(one.home()))
                    .toList();
            return new Verdict(row, strays, strays.isEmpty() ? Fate.AGREED : Fate.STRAYED, null);
        }
        List<Sighting> overtaken = overtakenCopies(sightings, damage);
        if (!overtaken.isEmpty()) {
            return new Verdict(row, overtaken, Fate.STRAYED, null);
        }
        long traced = sightings.stream().mapToLong(Sighting::version).max().orElse(0);
        long removed = lastRemoval(row, sightings);
        boolean intends = row.hasIntent() && traced <= row.getEpoch() + 1;
        boolean rowIsKnown = row.hasHome() || row.hasIntent();
        Home lastHome = row.hasHome() && traced <= row.getEpoch() ? row.getHome() : null;
        Sighting best = sightings.stream()
                .filter(one -> one.isCopy() && one.version() >= removed)
                .filter(one ->
                        one.trace.getType() != Trace.Type.TYPE_PARTED || intends || damage.takesParting(lastHome))
                .max(Comparator.comparingLong(Sighting::version)
                        .thenComparing(Sighting::isListed)
                        .thenComparing(one -> one.home().equals(row.getHome()))
                        .thenComparing(one -> one.trace.getType()))
                .orElse(null);
        long last = Math.max(traced, row.getEpoch());
        List<Sighting> listed = sightings.stream().filter(Sighting::isListed).toList();
        Fate fate;
        if (intends && !row.getIntent().hasTarget()) {
            fate = Fate.REMOVED;
        } else if (intends && listed.size() == 1 && listed.getFirst().fulfilsIntentOf(row)) {
            fate = Fate.CONFIRMED;
        } else if (intends && damage.isKind(row.getIntent().getTarget().getKind())) {
            fate = Fate.FINISHED;
        } else if (best == null && removed < last && (rowIsKnown || damage.shardsLost)) {
            // A move's fence does not show whether the sensor was removed later, in a shard that is lost whole.
            // The loss then counts as one of sensors that nothing names.
            fate = rowIsKnown || !damage.hasLostNames() ? Fate.MISSING : Fate.REMOVED;
        } else if (best == null) {
            fate = rowIsKnown || !listed.isEmpty() ? Fate.REMOVED : Fate.AGREED;
        } else if (best.version() < last) {
            fate = Fate.TURNED_BACK;
        } else if (listed.size() != 1 || best.trace.getType() != Trace.Type.TYPE_HELD) {
            fate = Fate.MENDED;
        } else if (best.version() > row.getEpoch() + (row.hasIntent() ? 1 : 0)) {
            fate = Fate.RELEARNT;
        } else {
            fate = best.home().equals(row.getHome()) && !row.hasIntent() ? Fate.AGREED : Fate.MENDED;
        }
        return new Verdict(row, sightings, fate, fate == Fate.REMOVED ? null : best);
    }

    /**
     * The copies in forced shards of a sensor that has since moved to an intact shard. Placing that sensor anew would cost the
     * reading and the ledger that it has there.
     */
    private static List<Sighting> overtakenCopies(List<Sighting> sightings, Damage damage) {
        long intactVersion = sightings.stream()
                .filter(one -> one.trace.getType() == Trace.Type.TYPE_HELD && !damage.isForced(one.group))
                .mapToLong(Sighting::version)
                .max()
                .orElse(0);
        return sightings.stream()
                .filter(one -> one.isListed() && one.version() < intactVersion && damage.isForced(one.group))
                .toList();
    }

    /** Whether the sensor is to be placed anew. */
    boolean places() {
        return fate == Fate.FINISHED || fate == Fate.MENDED || fate == Fate.TURNED_BACK;
    }

    /** The highest number that any trace or the tombstone has given a reading. */
    long lastSeq() {
        return sightings.stream()
                .mapToLong(one -> one.trace.getLastSeq())
                .reduce(row.getTombstone().getLastSeq(), Math::max);
    }

    /** The fence of an older release does not say that it is a move's, but then the row or a copy has its version. */
    private static long lastRemoval(Row row, List<Sighting> sightings) {
        return sightings.stream()
                .filter(one -> one.trace.getType() == Trace.Type.TYPE_REMOVED)
                .mapToLong(Sighting::version)
                .filter(version -> !(row.hasHome() && version == row.getEpoch()))
                .filter(version -> !(row.getIntent().hasTarget() && version == row.getEpoch() + 1))
                .reduce(row.hasHome() ? 0 : row.getEpoch(), Math::max);
    }
}
