package org.harbinger.core.search;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.stream.IntStream;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;

/** Picks the rows of a {@code top} answer from a scope that is in rank order: matches, then {@link LateMatches}, then long shots. */
final class TopRows {
    private final Query query;

    /** Every row that may have a place, in rank order. The lists below name its rows. */
    private final Rows shortlist;

    private final IntList matches = new IntArrayList();
    private final IntList late = new IntArrayList();

    /** Sensors that are no likely match, but whose evidence cannot rule them out. */
    private final IntList longShots = new IntArrayList();

    TopRows(Query query, Scope scope, Labeller labeller) {
        this.query = query;
        shortlist = new Rows(Math.min(query.limit(), scope.size));
        Verdicts verdicts = labeller.verdicts;
        while (matches.size() < query.limit() && verdicts.giveNextBatch()) {
            for (int n = 0; n < verdicts.batch.size && matches.size() < query.limit(); n++) {
                boolean match = verdicts.isMatch(n);
                IntList list = !match ? longShots : verdicts.isLate(n) ? late : matches;
                if ((match || !verdicts.isTrusted(n)) && list.size() < query.limit()) {
                    list.add(shortlist.size());
                    labeller.addRows(n, n + 1, shortlist);
                }
            }
        }
    }

    boolean hasEnoughMatches() {
        return matches.size() + late.size() >= query.limit();
    }

    Rows rows() {
        if (matches.size() == shortlist.size()) {
            return shortlist;
        }
        int kept = LateMatches.keepingItsPlace(
                query,
                IntStream.concat(matches.intStream(), late.intStream()).sorted(),
                new IntOpenHashSet(late)::contains,
                shortlist::probability);
        IntList chosen = new IntArrayList(matches);
        if (kept != LateMatches.NONE) {
            chosen.add(kept);
            chosen.sort(null);
        }
        late.intStream().filter(row -> row != kept).forEach(chosen::add);
        chosen.addAll(longShots);
        return shortlist.select(chosen.intStream().limit(query.limit()).toArray());
    }
}
