package org.harbinger.transfer;

import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds what is missing among joined pages, which may be in any order and of several listings. */
final class PageRuns {
    /** By page number, how many pages have it. */
    private final NavigableMap<Long, Long> held = new TreeMap<>();

    /** By page number, how many listings say that they go on to it. */
    private final NavigableMap<Long, Long> promised = new TreeMap<>();

    /** By page number, how many listings have the page after it. */
    private final NavigableMap<Long, Long> followed = new TreeMap<>();

    /** By a page's offset, that of the page after it. */
    private final NavigableMap<Long, Long> spans = new TreeMap<>();

    /** By the total that they state, the records of the pages that hold only a part of it. */
    private final NavigableMap<Long, LongSet> listings = new TreeMap<>();

    /** The totals that no growth explains: their latest page states them again, or leads on to another. */
    private final Set<Long> standing = new HashSet<>();

    /** The totals that were stated by a page which ran past them, and so was of another listing. */
    private final Set<Long> overrun = new HashSet<>();

    /** By a page's number or offset, the totals of the different pages there. */
    private final Map<String, LongSummaryStatistics> totalsAt = new TreeMap<>();

    private record Page(String place, long total, long length) {}

    private @Nullable Page lastPlaced;

    /** The places that a page shared with a longer one before it, of the same total. They tell nothing. */
    private final Set<String> falsePlaces = new HashSet<>();

    void noteNumber(long number) {
        held.merge(number, 1L, Long::sum);
    }

    /** Takes in a page that shares no record with an earlier one, and so is not one that was fetched again. */
    void noteNew(long number, boolean goesOn) {
        followed.merge(number - 1, 1L, Long::sum);
        if (goesOn) {
            promised.merge(number + 1, 1L, Long::sum);
        }
    }

    void noteSpan(long offset, long length) {
        spans.merge(offset, offset + length, Math::max);
    }

    void notePart(long total, LongCollection records, boolean leadsOn, boolean statesTotal) {
        LongSet listing = listings.computeIfAbsent(total, _ -> new LongOpenHashSet());
        long end = (listing.size() / total + 1) * total;
        listing.addAll(records);
        if (statesTotal && listing.size() > end) {
            overrun.add(total);
        }
        if (leadsOn || statesTotal) {
            standing.add(total);
        } else {
            standing.remove(total);
        }
    }

    /** Takes in that a listing's next page states a greater total. */
    void noteGrowth(long from, long to) {
        LongSet records = listings.get(from);
        if (records != null && records.size() < from) {
            listings.remove(from);
            listings.computeIfAbsent(to, _ -> new LongOpenHashSet()).addAll(records);
        }
    }

    /**
     * Takes in a page that shares no record with an earlier one, and holds only a part of its total. Two listings with one
     * total have equally long pages at one place, so a shorter one is a last page that links to itself or echoes an offset.
     */
    void noteListingAt(String place, long total, long length) {
        if (lastPlaced != null
                && lastPlaced.place.equals(place)
                && lastPlaced.total == total
                && lastPlaced.length > length) {
            falsePlaces.add(place);
        }
        lastPlaced = new Page(place, total, length);
        totalsAt.computeIfAbsent(place, _ -> new LongSummaryStatistics()).accept(total);
    }

    /** Different pages at one place are of different listings, so their totals add up. Says what is missing, in words. */
    Optional<String> shortOfSeveral(long records) {
        // A record that two listings share counts for each.
        long listed = Math.max(
                records, listings.values().stream().mapToLong(LongSet::size).sum());
        return totalsAt.entrySet().stream()
                .filter(place -> !falsePlaces.contains(place.getKey()))
                .filter(place ->
                        place.getValue().getCount() > 1 && place.getValue().getSum() > listed)
                .findFirst()
                .map(place -> "part of one of " + place.getValue().getCount() + " listings, each of which has "
                        + place.getKey());
    }

    /** What the pages' numbers or offsets show to be missing, in words. */
    Optional<String> gap() {
        for (long number : held.keySet()) {
            if (number < held.lastKey() && !held.containsKey(number + 1)) {
                return Optional.of("page " + (number + 1));
            }
        }
        Map<Long, Long> due = new TreeMap<>(promised);
        held.keySet().forEach(number -> due.merge(number, followed.getOrDefault(number, 0L), Math::max));
        for (Map.Entry<Long, Long> page : due.entrySet()) {
            if (page.getValue() > held.getOrDefault(page.getKey(), 0L)) {
                return Optional.of("page " + page.getKey() + " of a listing");
            }
        }
        long reach = spans.isEmpty() ? 0 : spans.firstKey();
        for (Map.Entry<Long, Long> span : spans.entrySet()) {
            if (span.getKey() > reach) {
                return Optional.of("the page at offset " + reach);
            }
            reach = Math.max(reach, span.getValue());
        }
        return Optional.empty();
    }

    /**
     * What is missing if the pages are of several listings, in words. A total may change while one listing is fetched,
     * but then its records do not outnumber the greatest, and its last page leads nowhere.
     */
    Optional<String> shortListing(boolean lastLeadsOn) {
        LongSet all = new LongOpenHashSet();
        listings.values().forEach(all::addAll);
        if (listings.isEmpty() || (all.size() <= listings.lastKey() && !lastLeadsOn)) {
            return Optional.empty();
        }
        return listings.entrySet().stream()
                .filter(listing -> {
                    long records = listing.getValue().size();
                    return records < listing.getKey()
                            || overrun.contains(listing.getKey())
                            || (records % listing.getKey() != 0 && standing.contains(listing.getKey()));
                })
                .findFirst()
                .map(listing -> "part of a listing of " + listing.getKey() + " records");
    }
}
