package org.harbinger.index.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.metadata.wire.CellRange;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.Repairs;
import org.harbinger.index.metadata.wire.Scope;

/**
 * Says which parts of the cluster a forced recovery, a loss or a restore keeps from serving as usual.
 *
 * <p>A recovery that leaves the metadata intact is <i>local</i>. It closes only the areas of the stuck shards, and the stuck
 * partitions of the directory. That scope is fixed for a whole epoch, so the recovery and the writers agree on whose business
 * each sensor is. journal/local-recovery.md has the argument.
 */
public record ClosedParts(Topology metadata) {
    /** Whether a recovery is under way that has closed everything. */
    public boolean isEverything() {
        return metadata.isRecovering() && !repairs().getRecovery().hasScope();
    }

    public boolean includesPartition(long partition) {
        return isEverything() || scope().getDirectoryPartitionsList().contains((int) partition);
    }

    /** A shard that was added during the recovery counts too, since it cannot be told from one that replaces a lost shard. */
    public boolean includesPlace(String kind, long cell) {
        return includesCells(kind, cell, cell + 1)
                || (metadata.isRecovering()
                        && !metadata.shardsOf(kind).isEmpty()
                        && Recoveries.isForced(metadata.shardAt(kind, cell).group(), metadata));
    }

    public boolean includesSomeOf(String kind) {
        return includesCells(kind, 0, Cells.END);
    }

    public boolean includes(GroupEntry group) {
        return switch (group.getHoldsCase()) {
            case SHARD ->
                includesPlace(group.getShard().getKind(), group.getShard().getFromCell());
            case DIRECTORY_PARTITION -> includesPartition(group.getDirectoryPartition());
            case HOLDS_NOT_SET -> isEverything();
        };
    }

    /** Whether a recovery or a restore is unfinished, or a recovery has lost sensors. */
    public boolean mayLackSensors() {
        return metadata.isRecovering() || metadata.cluster().getRestoring();
    }

    /** Whether a restore has begun and not ended. The flag {@code restoring} is also set for a mere loss. */
    public boolean isRestoreUnderWay() {
        return repairs().getPausesNewGateways()
                || (metadata.cluster().getRestoring() && !repairs().hasLoss());
    }

    /** Whether sensors that a recovery lost may have been at a place. */
    public boolean lossIncludes(String kind, long cell) {
        List<CellRange> areas = repairs().getLoss().getAreasList();
        return repairs().hasLoss() && (areas.isEmpty() || overlap(areas, kind, cell, cell + 1));
    }

    /** The parts of a query's area in which a recovery or a restore may have yet to add sensors. */
    public List<Area.Box> missingFrom(String kind, Area area) {
        if (!mayLackSensors()) {
            return List.of();
        }
        List<CellRange> ofLoss = repairs().getLoss().getAreasList();
        if (isEverything() || isRestoreUnderWay() || (repairs().hasLoss() && ofLoss.isEmpty())) {
            return List.of(Cells.bounds(area, 0, Cells.END));
        }
        Cells.Footprint footprint = new Cells.Footprint(area);
        return union(scope().getAreasList(), ofLoss.stream()).stream()
                .filter(cells ->
                        cells.getKind().equals(kind) && footprint.touches(cells.getFromCell(), cells.getToCell()))
                .map(cells -> Cells.bounds(area, cells.getFromCell(), cells.getToCell()))
                .toList();
    }

    /** Where the sensors are that are missing at the end of the present recovery; empty if they may be anywhere. */
    public List<CellRange> areasOfLoss() {
        List<CellRange> earlier = repairs().getLoss().getAreasList();
        return isEverything() || (repairs().hasLoss() && earlier.isEmpty())
                ? List.of()
                : union(earlier, scope().getAreasList().stream());
    }

    /** Gives the run that {@code next} begins its scope: what is closed now, and the {@code stuck} groups. */
    void widen(ClusterEntry.Builder next, List<GroupEntry> stuck) {
        if (isEverything() || Recoveries.mayDisagreeAnywhere(metadata.cluster())) {
            return;
        }
        Stream<CellRange> areas = stuck.stream()
                .filter(GroupEntry::hasShard)
                .map(group -> CellRange.newBuilder()
                        .setKind(group.getShard().getKind())
                        .setFromCell(group.getShard().getFromCell())
                        .setToCell(furthestCell(group))
                        .build());
        Stream<Integer> partitions =
                stuck.stream().filter(GroupEntry::hasDirectoryPartition).map(GroupEntry::getDirectoryPartition);
        next.getRepairsBuilder()
                .getRecoveryBuilder()
                .setScope(Scope.newBuilder()
                        .addAllAreas(union(scope().getAreasList(), areas))
                        .addAllDirectoryPartitions(union(scope().getDirectoryPartitionsList(), partitions)));
    }

    /** A shard may hold the only copy of a donor's sensors, and a merge may have ended since it was looked at. */
    private long furthestCell(GroupEntry shard) {
        return metadata.groups().stream()
                .filter(group -> group.getId() == shard.getId()
                        || group.getShard().getMerge().getInto() == shard.getId())
                .mapToLong(group -> group.getShard().getToCell())
                .reduce(shard.getShard().getToCell(), Math::max);
    }

    private boolean includesCells(String kind, long fromCell, long toCell) {
        return isEverything() || overlap(scope().getAreasList(), kind, fromCell, toCell);
    }

    private static boolean overlap(List<CellRange> areas, String kind, long fromCell, long toCell) {
        return areas.stream()
                .anyMatch(cells -> cells.getFromCell() < toCell
                        && fromCell < cells.getToCell()
                        && cells.getKind().equals(kind));
    }

    private Scope scope() {
        return metadata.isRecovering() ? repairs().getRecovery().getScope() : Scope.getDefaultInstance();
    }

    private Repairs repairs() {
        return metadata.cluster().getRepairs();
    }

    private static <T> List<T> union(List<T> some, Stream<T> more) {
        return Stream.concat(some.stream(), more).distinct().toList();
    }
}
