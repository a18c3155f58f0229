package org.harbinger.transfer;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts a file's records, and refuses a file that may hold only some pages of a listing. */
final class Paging {
    private static final String CURE =
            "fetch the rest, or give --expect-rows N if you know how many there are, or --allow-partial to load this part";
    private static final List<Column> IDENTITY = List.of(Column.ID, Column.DATE, Column.TIME, Column.VALUE);

    private final List<Page> pages = new ArrayList<>();

    /** The digests of the records so far. Null if each is taken to be new. */
    private final @Nullable LongSet seen;

    private long records;

    /** Only one that {@code comparesRecords} notices pages that overlap. That takes memory for each record. */
    Paging(boolean comparesRecords) {
        seen = comparesRecords ? new LongOpenHashSet() : null;
    }

    /** Starts a JSON document, to which the following records belong. */
    Page beginPage() {
        pages.add(new Page());
        return pages.getLast();
    }

    /** Whether the file has several pages, whose records have to be compared. */
    boolean isJoined() {
        return pages.size() > 1 && pages.stream().anyMatch(Page::isPart);
    }

    /** Counts a record by its id and, if it is a reading, its time and value. The rest may change between two pages. */
    void noteRow(Row row, Supplier<String> whole) {
        noteRecord(() -> row.text(Column.ID).isEmpty()
                ? whole.get()
                : IDENTITY.stream().map(row::text).collect(Collectors.joining("\n")));
    }

    /** Counts a record by all of its text. */
    void noteRecord(Supplier<String> text) {
        if (!pages.isEmpty()) {
            pages.getLast().addRecord();
        }
        if (seen == null
                || seen.add(UUID.nameUUIDFromBytes(text.get().getBytes(StandardCharsets.UTF_8))
                        .getMostSignificantBits())) {
            records++;
        }
    }

    void requireRows(long expected) {
        if (records != expected) {
            throw new BadFile("the file has " + records + " rows, but --expect-rows is " + expected);
        }
    }

    /** A file is whole if each of its documents is, or if they are all the pages of one listing. */
    void requireWhole(Prose prose) {
        prose.requireSilentOn(Prose.Topic.PAGES, "that the file is one page of several", CURE);
        if (pages.stream().noneMatch(Page::isPart)) {
            return;
        } else if (pages.size() == 1) {
            throw new BadFile(
                    "the file has " + pages.getFirst().signOfPart() + ", so it is one page of several; " + CURE);
        }
        List<Long> totals = pages.stream()
                .map(Page::total)
                .filter(total -> total > 0)
                .distinct()
                .toList();
        List<Page> filled = pages.stream().filter(page -> page.records() > 0).toList();
        boolean numbered = filled.stream().anyMatch(page -> page.number() >= 0);
        boolean whole = totals.isEmpty() ? numbered && !overlap() : totals.equals(List.of(records));
        boolean ends =
                !pages.getLast().leadsOn() || (numbered && pages.getLast().pages() == filled.size());
        if (!whole || !ends || (numbered && !isNumberedFromStart(filled))) {
            throw new BadFile("the file's " + pages.size() + " pages, with " + records
                    + " different records, may not be a whole listing; " + CURE);
        }
    }

    private boolean overlap() {
        return pages.stream().mapToLong(Page::records).sum() > records;
    }

    /** Whether the numbers run from 0 or 1 with no gap or repeat, up to the count of pages if one is stated. */
    private static boolean isNumberedFromStart(List<Page> filled) {
        long[] numbers = filled.stream().mapToLong(Page::number).sorted().toArray();
        return (numbers[0] == 0 || numbers[0] == 1)
                && IntStream.range(0, numbers.length).allMatch(i -> numbers[i] == numbers[0] + i)
                && filled.stream().allMatch(page -> page.pages() < 0 || page.pages() == numbers.length);
    }
}
