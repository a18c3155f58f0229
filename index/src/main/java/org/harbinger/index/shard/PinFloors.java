package org.harbinger.index.shard;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.index.shard.wire.PinFloor;

/**
 * How far back a listing's pin may be. A merge keeps each half's change numbers, since listings under way have pinned those.
 * So the limit can differ within a shard, until its departure records next expire.
 *
 * @param everywhere no departure record of a later change has been dropped, but in the ranges of {@code later}
 */
public record PinFloors(long everywhere, List<PinFloor> later) {

    public PinFloors {
        later = later.stream()
                .filter(floor -> floor.getOldestChange() > everywhere)
                .toList();
    }

    /** Whether a search of some cells as of a change finds every sensor that they had. */
    public boolean allow(long change, long fromCell, long toCell) {
        return change >= everywhere
                && later.stream()
                        .noneMatch(floor -> change < floor.getOldestChange()
                                && fromCell < floor.getToCell()
                                && floor.getFromCell() < toCell);
    }

    /** Those of a shard that had these from {@code fromCell} to {@code atCell}, and has taken the cells up to {@code toCell}. */
    PinFloors joined(PinFloors upper, long fromCell, long atCell, long toCell) {
        return new PinFloors(
                Math.min(everywhere, upper.everywhere),
                Stream.concat(within(fromCell, atCell), upper.within(atCell, toCell))
                        .toList());
    }

    private Stream<PinFloor> within(long fromCell, long toCell) {
        PinFloor all = PinFloor.newBuilder()
                .setFromCell(fromCell)
                .setToCell(toCell)
                .setOldestChange(everywhere)
                .build();
        return Stream.concat(Stream.of(all), later.stream())
                .map(floor -> floor.toBuilder()
                        .setFromCell(Math.max(fromCell, floor.getFromCell()))
                        .setToCell(Math.min(toCell, floor.getToCell()))
                        .build())
                .filter(floor -> floor.getFromCell() < floor.getToCell());
    }
}
