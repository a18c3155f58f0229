package org.harbinger.index.search;

import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Query;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.search.wire.Cursor;
import org.harbinger.index.search.wire.PagePosition;
import org.harbinger.index.search.wire.Pin;

/**
 * Gets the parts of a listing's page from the shards that some pins name, each as of its pinned change.
 *
 * <p>A later page of a circle searches only a ring: outwards from the page before, over a little more area than that
 * took, and wider if that does not fill it. Otherwise every page would cost as much as the whole circle.
 */
final class PageFetcher implements QueryExecution.Look {
    private static final double RING_SLACK = 1.5;
    private static final double RING_GROWTH = 4;

    private final Query query;
    private final Topology topology;
    private final QueryExecution execution;
    private final Cursor cursor;
    private final List<Pin> pins;
    /** What nobody answered for in a narrower ring. Asking again would cost a timeout for each ring. */
    private List<ShardPart> lost = List.of();

    PageFetcher(Query query, Topology topology, QueryExecution execution, Cursor cursor, List<Pin> pins) {
        this.query = query;
        this.topology = topology;
        this.execution = execution;
        this.cursor = cursor;
        this.pins = pins;
    }

    /** The size of the ring between two positions, as the difference of the squares of their distances. */
    static float squareMetersBetween(PagePosition inner, PagePosition outer) {
        return (float) (square(PageOrder.meters(outer)) - square(PageOrder.meters(inner)));
    }

    @Override
    public void take(Consumer<List<ShardPart>> then) {
        fetchRing(RING_SLACK * cursor.getPageSquareMeters(), then);
    }

    private void fetchRing(double ringSquareMeters, Consumer<List<ShardPart>> then) {
        PagePosition after = cursor.hasAfter() ? cursor.getAfter() : null;
        Query ring = narrowed(cursor.getAfter(), ringSquareMeters);
        Round round = Page.round(execution, query, query.limit(), all -> {
            long found = all.stream()
                    .mapToLong(part -> (long) part.rows().size() + part.rowsLeft())
                    .sum();
            // A row beyond the page shows that the ring reached its end, and that there is another page.
            if (ring.equals(query) || found > query.limit() || all.stream().anyMatch(ShardPart::wantsReads)) {
                then.accept(all);
                return;
            }
            lost = all.stream()
                    .filter(part -> part.standing() == ShardPart.Standing.MISSING)
                    .toList();
            execution.forgetRows();
            fetchRing(RING_GROWTH * ringSquareMeters, then);
        });
        Cells.Footprint reach = ring.equals(query) ? null : new Cells.Footprint(ring.area());
        for (Pin pin : pins) {
            if (reach != null && !reach.touches(pin.getFromCell(), pin.getFromCell() + pin.getCells())) {
                continue;
            }
            for (ShardRange range : QueryShards.rangesOf(
                    query.kind(), pin.getFromCell(), pin.getFromCell() + pin.getCells(), topology)) {
                if (isLost(range)) {
                    round.add(ShardPart.without(ShardPart.Standing.MISSING, range.fromCell(), range.toCell()));
                } else {
                    execution.fetch(round, ring, range, query.limit(), pin.getChange(), after, 0);
                }
            }
        }
        round.done();
    }

    private boolean isLost(ShardRange range) {
        return lost.stream().anyMatch(part -> part.fromCell() < range.toCell() && range.fromCell() < part.toCell());
    }

    private Query narrowed(PagePosition after, double ringSquareMeters) {
        if (!query.area().hasDistances() || !(ringSquareMeters >= 1)) {
            return query;
        }
        double outerMeters = Math.sqrt(square(PageOrder.meters(after)) + ringSquareMeters);
        return query.withArea(query.area().within(outerMeters));
    }

    private static double square(double meters) {
        return meters * meters;
    }
}
