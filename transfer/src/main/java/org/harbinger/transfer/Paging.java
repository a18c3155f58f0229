package org.harbinger.transfer;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers what a file says about being one page of several. Pages may have been joined, and then they add up. */
final class Paging {
    private static final String THINGS =
            "(count|features|records|results|items|elements|rows|hits|entries|size|matches|objects)";
    private static final Pattern MORE = Pattern.compile("exceededtransferlimit|hasnext(page)?|(is)?(truncated|partial)"
            + "|(has)?more" + THINGS + "?(available)?|incomplete(results)?");
    private static final Pattern LAST = Pattern.compile("(is)?last(page)?|done");
    private static final Pattern GOES_ON = Pattern.compile("has(next(page)?|more" + THINGS + "?)");
    private static final String LINK = "(page|records)?(link|ur[li]|href|cursor|token|offset|key|marker)?";
    private static final Pattern NEXT =
            Pattern.compile("(odata|iot)?next" + LINK + "|continuationtoken|lastevaluatedkey");
    private static final Pattern PREVIOUS = Pattern.compile("prev(ious)?" + LINK);
    private static final Pattern TOTAL = Pattern.compile("numbermatched|nhits|(num)?found|(odata|iot)count"
            + "|total(num(ber)?(of)?)?" + THINGS + "?(count|value)?|" + THINGS + "total");
    private static final Pattern PAGES = Pattern.compile("(total|num|nb|numberof)?pages|lastpage|(total)?pages?count");
    private static final Pattern PAGE = Pattern.compile("(current)?page(number|no)?");
    private static final Pattern PAGE_SIZE = Pattern.compile("limit|perpage|pagesize");
    private static final Pattern OFFSET = Pattern.compile("offset|skip|start(index|at)");
    private static final Pattern LINKED_PAGE = Pattern.compile("[?&]page=(\\d{1,5})(?:&|$)");
    private static final Pattern COUNT = Pattern.compile("(>?)\\s*+(\\d[\\d,]{0,14})(\\.0+)?");
    private static final Pattern PAGE_OF = Pattern.compile("(?i)\\bpage (\\d{1,9}) ?(?:of|/) ?(\\d{1,9})\\b");
    private static final Pattern ROWS_OF = Pattern.compile(
            "(?i)\\b(?:showing|displaying|first|rows|records|results):? ([\\d,]++)(?:(?: ?[–-] ?| to )[\\d,]++)? of ([\\d,]++)");
    private static final List<Column> IDENTITY = List.of(Column.ID, Column.DATE, Column.TIME, Column.VALUE);
    private static final Set<String> NO = Set.of("", "false", "no", "none", "null", "0", "-1");

    /** No record is shorter, so a size below this many for each does not count bytes. */
    private static final int LEAST_RECORD_BYTES = 16;

    private final Set<Long> pagesNamed = new HashSet<>();

    /** The digests of the records so far. Null if each is taken to be new. */
    private final @Nullable LongSet seen;

    /** By the total that a document states, the new records of those that hold all of it. */
    private final Map<Long, Long> recordsOfWholes = new HashMap<>();

    private final PageRuns runs = new PageRuns();
    private final LongList digestsHere = new LongArrayList();

    private long records;
    private long recordsHere;
    private long newHere;
    private long totalHere;
    private long numberHere = -1;
    private long offsetHere = -1;
    private long countHere;
    private long pagesHere;
    private long documents;

    /** The page's number as the page before it implies it. Negative if nothing does. */
    private long impliedNumber = -1;

    /** The numbers in this document's links. Negative if there is none. */
    private long linkedNext = -1;

    private long linkedPrevious = -1;

    /** The number that the document before this one stated. Negative if it stated none. */
    private long numberBefore = -1;

    /** The documents that repeat others, or lie past the end of their listing. */
    private long idleDocuments;

    /** The latest total of a page that held only a part of it. A later page need not repeat it. */
    private long runningTotal;

    private long pages;
    private long total;
    private long totalOfParts;

    /** Without a limit, an offset may be a gauge's. */
    private long offset;

    private long limit;

    /** A bare count may be that of the page, so only a total shows that a link leads to nothing more. */
    private boolean totalIsSure;

    private @Nullable String more;
    private @Nullable String next;
    private long nextNumber;

    /** Whether the document says that it is the last. Some servers give a link all the same, for later changes. */
    private boolean ended;

    private @Nullable String previous;

    /** A total size may be that of the records or of their bytes. Beside a word on pages, it is the first. */
    private long size;

    private boolean speaksOfPages;
    private long captions;

    /** Only one that {@code comparesRecords} notices pages that overlap. That takes memory for each record. */
    Paging(boolean comparesRecords) {
        seen = comparesRecords ? new LongOpenHashSet() : null;
    }

    /** Whether the file has several pages, which must add up. Their records have to be compared. */
    boolean isJoined() {
        return (documents > 1 || captions > 1) && (total > 0 || pages > 0 || size > 0 || !pagesNamed.isEmpty());
    }

    /** Only the last document's word on the next page counts, and the first one's on the previous. */
    void beginDocument() {
        endDocument(false);
        documents++;
        more = null;
        next = null;
        ended = false;
    }

    /** Counts a record by its id and, if it is a reading, its time and value. The rest may change between two pages. */
    void noteRow(Row row, Supplier<String> whole) {
        noteRecord(() -> row.text(Column.ID).isEmpty()
                ? whole.get()
                : IDENTITY.stream().map(row::text).collect(Collectors.joining("\n")));
    }

    /** Counts a record by all of its text. */
    void noteRecord(Supplier<String> text) {
        recordsHere++;
        if (seen == null) {
            newHere++;
            return;
        }
        long digest = UUID.nameUUIDFromBytes(text.get().getBytes(StandardCharsets.UTF_8))
                .getMostSignificantBits();
        digestsHere.add(digest);
        newHere += seen.add(digest) ? 1 : 0;
    }

    private void endDocument(boolean last) {
        boolean pastEnd =
                documents > 0 && recordsHere == 0 && (numberHere < 0 || (pages > 0 && numberHere > lastNumber(pages)));
        if (documents > 0) {
            notePlace(last, pastEnd);
        }
        if (pastEnd) {
            idleDocuments++;
            totalOfParts = Math.max(totalOfParts, totalHere);
        } else if (recordsHere > 0 && newHere == 0) {
            idleDocuments++;
        } else if (documents > 0 && totalIsSure && totalHere == recordsHere) {
            recordsOfWholes.merge(totalHere, newHere, Long::sum);
        } else {
            totalOfParts = Math.max(totalOfParts, totalHere);
        }
        records += newHere;
        recordsHere = 0;
        newHere = 0;
        totalHere = 0;
        linkedNext = -1;
        linkedPrevious = -1;
        numberBefore = numberHere;
        numberHere = -1;
        offsetHere = -1;
        countHere = 0;
        pagesHere = 0;
        digestsHere.clear();
    }

    /** The last document's own word on the next page is weighed at the end. */
    private void notePlace(boolean last, boolean pastEnd) {
        boolean leadsOn = !pastEnd && (more != null || (next != null && (nextNumber == 0 || nextNumber != numberHere)));
        long number = numberHere >= 0
                ? numberHere
                : Math.max(linkedNext, linkedPrevious) >= 0 ? numberByLinks() : impliedNumber;
        if (documents == 1 && numberHere <= 1 && isOwnPrevious()) {
            previous = null;
        }
        impliedNumber = number < 0 ? -1 : number + 1;
        if (number >= 0 && !(pastEnd && numberHere >= 0)) {
            runs.noteNumber(number);
        }
        if (numberHere >= 0 && !pastEnd) {
            pagesNamed.add(numberHere);
            boolean goesOn = pagesHere > 0 ? numberHere < lastNumber(pagesHere) : leadsOn;
            if (recordsHere > 0 && newHere == recordsHere) {
                runs.noteNew(numberHere, goesOn && !last);
            }
        }
        if (offsetHere >= 0 && limit > 0 && !pastEnd) {
            runs.noteSpan(offsetHere, Math.max(limit, recordsHere));
        }
        long stated = totalHere > 0 ? totalHere : countHere;
        if (numberBefore >= 0 && numberHere == numberBefore + 1 && runningTotal > 0 && stated > runningTotal) {
            runs.noteGrowth(runningTotal, stated);
        }
        if (stated > 0) {
            runningTotal = stated > recordsHere ? stated : 0;
        }
        if (totalHere > recordsHere && recordsHere > 0 && newHere == recordsHere) {
            if (number >= 0) {
                runs.noteListingAt("page " + number, totalHere, recordsHere);
            } else if (offsetHere >= 0 && limit > 0) {
                runs.noteListingAt("offset " + offsetHere, totalHere, recordsHere);
            }
        }
        if (seen != null && runningTotal > 0) {
            runs.notePart(runningTotal, digestsHere, leadsOn, stated > 0);
        }
    }

    /** Some listings count their pages from 0. */
    private long lastNumber(long count) {
        return pagesNamed.contains(0L) ? count - 1 : count;
    }

    /** Takes in one value that a JSON document has beside its records. */
    void note(String name, String value) {
        String plain = ColumnName.of(name).plain();
        String text = value.strip().toLowerCase(Locale.ROOT);
        boolean yes = !NO.contains(text);
        speaksOfPages |= Stream.of(MORE, LAST, NEXT, PREVIOUS, PAGE, PAGES, PAGE_SIZE, OFFSET)
                .anyMatch(word -> word.matcher(plain).matches());
        if (PAGE.matcher(plain).matches() && COUNT.matcher(text).matches()) {
            numberHere = countIn(text);
        } else if (OFFSET.matcher(plain).matches() && COUNT.matcher(text).matches()) {
            offsetHere = countIn(text);
        }
        Matcher linked = LINKED_PAGE.matcher(text);
        if (NEXT.matcher(plain).matches() && linked.find()) {
            linkedNext = countIn(linked.group(1));
        } else if (PREVIOUS.matcher(plain).matches() && linked.find()) {
            linkedPrevious = countIn(linked.group(1));
        }
        if ((MORE.matcher(plain).matches() && yes) || (LAST.matcher(plain).matches() && text.equals("false"))) {
            more = name + "=" + text;
        } else if (NEXT.matcher(plain).matches() && yes) {
            next = name;
            nextNumber = countIn(text);
        } else if ((PREVIOUS.matcher(plain).matches() && yes)
                || (PAGE.matcher(plain).matches() && countIn(text) > 1)) {
            previous = documents == 1 ? name + "=" + text : previous;
        } else if (plain.equals("offset") && documents == 1) {
            offset = countIn(text);
        } else if (plain.equals("limit")) {
            limit = countIn(text);
        } else if (PAGES.matcher(plain).matches()) {
            pagesHere = countIn(text);
            pages = Math.max(pages, pagesHere);
        } else if (plain.equals("totalsize") || plain.equals("sizetotal")) {
            size = Math.max(size, countIn(text));
        } else if (plain.equals("count") || TOTAL.matcher(plain).matches()) {
            noteTotal(countIn(text), !plain.equals("count"));
        }
        ended |= (GOES_ON.matcher(plain).matches() && text.equals("false"))
                || (LAST.matcher(plain).matches() && text.equals("true") && !plain.equals("done"));
        next = ended ? null : next;
    }

    /** A first page may be its own previous, and a last page its own next. */
    private long numberByLinks() {
        boolean ownNext = linkedPrevious >= 0 && linkedNext == linkedPrevious + 1 && !isOwnPrevious();
        return linkedNext < 0 || ownNext ? linkedPrevious + 1 : linkedNext - 1;
    }

    /** The first and the last of two pages may have the same links. Only their word on going on tells them apart. */
    private boolean isOwnPrevious() {
        return (linkedPrevious == 0 || linkedPrevious == 1) && linkedNext == linkedPrevious + (ended ? 0 : 1);
    }

    /** Takes in a title or a comment, such as "Page 1 of 3". */
    void note(String line) {
        Matcher page = PAGE_OF.matcher(line);
        if (page.find()) {
            pagesNamed.add(countIn(page.group(1)));
            pages = Math.max(pages, countIn(page.group(2)));
        }
        Matcher rows = ROWS_OF.matcher(line);
        if (rows.find() && countIn(rows.group(1)) <= countIn(rows.group(2))) {
            captions++;
            noteTotal(countIn(rows.group(2)), true);
        }
    }

    /** Refuses a file that is only a part. The records of another, whole listing make up for nothing. */
    void requireWhole() {
        boolean lastLeadsOn = next != null && recordsHere > 0 && nextNumber == 0;
        endDocument(true);
        if (speaksOfPages || size < LEAST_RECORD_BYTES * records) {
            noteTotal(size, true);
        }
        long due = recordsOfWholes.containsKey(total) ? totalOfParts : total;
        recordsOfWholes.remove(due);
        long held = records
                - recordsOfWholes.values().stream().mapToLong(Long::longValue).sum();
        String advice = "; fetch the rest, or give --allow-partial to load this part";
        long pagesHeld = Math.max(1, documents - idleDocuments);
        if (!pagesNamed.isEmpty()) {
            pagesHeld = documents > 1 ? Math.min(pagesHeld, pagesNamed.size()) : pagesNamed.size();
        }
        // Some servers give the last page's own number as the next.
        boolean onward = next != null && (nextNumber == 0 || nextNumber > pages || pagesHeld < pages);
        String link = onward ? next : offset > 1 && limit > 0 ? "offset=" + offset : previous;
        String sign = more != null || totalIsSure ? more : link;
        if (due > held) {
            throw new BadFile("the file says that it has " + held + " of " + due + " records"
                    + (seen == null ? "" : ", if each counts once") + advice);
        } else if (sign != null) {
            throw new BadFile("the file has " + sign + ", so it is one page of several" + advice);
        } else if (pages > pagesHeld && !totalIsSure) {
            throw new BadFile("the file says that it has " + pagesHeld + " of " + pages + " pages" + advice);
        }
        Optional<String> missing = runs.shortListing(lastLeadsOn)
                .or(() -> totalIsSure ? Optional.empty() : runs.gap())
                .or(() -> runs.shortOfSeveral(records));
        if (missing.isPresent()) {
            throw new BadFile("the file's pages lack " + missing.get() + advice);
        }
    }

    private void noteTotal(long stated, boolean sure) {
        totalHere = sure ? stated : totalHere;
        countHere = sure ? countHere : stated;
        if (stated > 0 && stated >= total) {
            totalIsSure = sure || (totalIsSure && stated == total);
            total = stated;
        }
    }

    /** 0 if it is no count. */
    private static long countIn(String text) {
        Matcher count = COUNT.matcher(text);
        return count.matches()
                ? Long.parseLong(count.group(2).replace(",", ""))
                        + count.group(1).length()
                : 0;
    }
}
