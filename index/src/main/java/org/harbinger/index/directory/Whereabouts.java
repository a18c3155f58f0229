package org.harbinger.index.directory;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.Topology;

/**
 * Where the directory says that an id's sensor is.
 *
 * @param homes none if it has no sensor, and two while it is moving
 * @param mayBeAbsent whether it is being registered or removed, so that a search need not find it
 * @param inDoubt whether a recovery or a restore may have lost it, or has yet to settle where it is
 */
public record Whereabouts(List<Home> homes, boolean mayBeAbsent, boolean inDoubt) {
    static Whereabouts of(Row row, Topology metadata) {
        List<Home> homes = Stream.concat(
                        row.hasHome() ? Stream.of(row.getHome()) : Stream.empty(),
                        row.getIntent().hasTarget() ? Stream.of(row.getIntent().getTarget()) : Stream.empty())
                .distinct()
                .toList();
        boolean mayBeLost = homes.isEmpty()
                && (new MissingSensors(metadata).mayBeLost(row) || new ClosedParts(metadata).isRestoreUnderWay());
        return new Whereabouts(
                homes,
                !row.hasHome() || (row.hasIntent() && !row.getIntent().hasTarget()),
                mayBeLost || new ClosedRows(metadata).includes(row));
    }
}
