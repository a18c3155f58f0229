package org.harbinger.index.placement;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.harbinger.index.metadata.wire.GroupEntry;

/** Orders the shards of all kinds along the curve of cells, so that any run of them is a compact area. */
final class Curve {
    private Curve() {}

    /**
     * Goes by the middles of their ranges. A kind's first and last ranges reach far beyond its sensors, so distance is counted
     * in ends of ranges, and not in cells. The halves of splits that have no range yet are left out.
     */
    static List<GroupEntry> shardsOf(PlacementDraft layout) {
        List<GroupEntry> shards = layout.groups().stream()
                .filter(group -> group.hasShard() && group.getShard().getParent() == 0)
                .toList();
        long[] ends = shards.stream()
                .flatMapToLong(group -> LongStream.of(
                        group.getShard().getFromCell(), group.getShard().getToCell()))
                .sorted()
                .distinct()
                .toArray();
        record Placed(GroupEntry group, int middle) {}
        return shards.stream()
                .map(group -> new Placed(
                        group,
                        Arrays.binarySearch(ends, group.getShard().getFromCell())
                                + Arrays.binarySearch(ends, group.getShard().getToCell())))
                .sorted(Comparator.comparingInt(Placed::middle))
                .map(Placed::group)
                .toList();
    }
}
