package org.harbinger.transfer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gathers what a file says about being one page of several. Pages may have been joined, and then they add up. */
final class Paging {
    private static final String THINGS =
            "(count|features|records|results|items|elements|rows|hits|entries|size|matches|objects)";
    private static final Pattern MORE = Pattern.compile("exceededtransferlimit|hasnext(page)?|(is)?(truncated|partial)"
            + "|(has)?more" + THINGS + "?(available)?|incomplete(results)?");
    private static final Pattern LAST = Pattern.compile("(is)?last(page)?|done");
    private static final String LINK = "(page|records)?(link|ur[li]|href|cursor|token|offset|key|marker)?";
    private static final Pattern NEXT =
            Pattern.compile("(odata|iot)?next" + LINK + "|continuationtoken|lastevaluatedkey");
    private static final Pattern PREVIOUS = Pattern.compile("prev(ious)?" + LINK);
    private static final Pattern TOTAL = Pattern.compile("numbermatched|nhits|(num)?found|(odata|iot)count"
            + "|total(num(ber)?(of)?)?" + THINGS + "?(count|value)?|" + THINGS + "total");
    private static final Pattern PAGES = Pattern.compile("(total|num|nb|numberof)?pages|lastpage|(total)?pages?count");
    private static final Pattern PAGE = Pattern.compile("(current)?page(number|no)?");
    private static final Pattern COUNT = Pattern.compile("(>?)\\s*+(\\d[\\d,]{0,14})(\\.0+)?");
    private static final Pattern PAGE_OF = Pattern.compile("(?i)\\bpage (\\d{1,9}) ?(?:of|/) ?(\\d{1,9})\\b");
    private static final Pattern ROWS_OF = Pattern.compile(
            "(?i)\\b(?:showing|displaying|first|rows|records|results):? [\\d,–-]++(?: to [\\d,]++)? of ([\\d,]++)");
    private static final Set<String> NO = Set.of("", "false", "no", "none", "null", "0", "-1");

    private final Set<String> pagesNamed = new HashSet<>();
    private final Set<Object> firstRecords = new HashSet<>();

    /** By the total that a document states, the records of those that hold all of it. */
    private final Map<Long, Long> recordsOfWholes = new HashMap<>();

    private long repeatedRecords;
    private boolean repeating;
    private long recordsHere;
    private long totalHere;
    private long documents;
    private long pages;
    private long total;

    /** Without a limit, an offset may be a gauge's. */
    private long offset;

    private long limit;

    /** A bare count may be that of the page, so only a total shows that a link leads to nothing more. */
    private boolean totalIsSure;

    private @Nullable String more;
    private @Nullable String next;
    private @Nullable String previous;

    /** Only the last document's word on the next page counts, and the first one's on the previous. */
    void beginDocument() {
        endDocument();
        documents++;
        more = null;
        next = null;
    }

    /** A download that ignores its page number repeats one page, which must not count twice. */
    void noteRecord(Object record) {
        if (recordsHere++ == 0) {
            repeating = !firstRecords.add(record);
        }
    }

    private void endDocument() {
        if (repeating) {
            repeatedRecords += recordsHere;
            documents--;
        } else if (totalIsSure && totalHere == recordsHere) {
            recordsOfWholes.merge(totalHere, recordsHere, Long::sum);
        }
        repeating = false;
        recordsHere = 0;
        totalHere = 0;
    }

    /** Takes in one value that a JSON document has beside its records. */
    void note(String name, String value) {
        String plain = ColumnName.of(name).plain();
        String text = value.strip().toLowerCase(Locale.ROOT);
        boolean yes = !NO.contains(text);
        if ((MORE.matcher(plain).matches() && yes) || (LAST.matcher(plain).matches() && text.equals("false"))) {
            more = name + "=" + text;
        } else if (NEXT.matcher(plain).matches() && yes) {
            next = name;
        } else if ((PREVIOUS.matcher(plain).matches() && yes)
                || (PAGE.matcher(plain).matches() && countIn(text) > 1)) {
            previous = documents == 1 ? name + "=" + text : previous;
        } else if (plain.equals("offset") && documents == 1) {
            offset = countIn(text);
        } else if (plain.equals("limit")) {
            limit = countIn(text);
        } else if (PAGES.matcher(plain).matches()) {
            pages = Math.max(pages, countIn(text));
        } else if (plain.equals("count") || TOTAL.matcher(plain).matches()) {
            noteTotal(countIn(text), !plain.equals("count"));
        }
    }

    /** Takes in a title or a comment, such as "Page 1 of 3". */
    void note(String line) {
        Matcher page = PAGE_OF.matcher(line);
        if (page.find()) {
            pagesNamed.add(page.group(1));
            pages = Math.max(pages, countIn(page.group(2)));
        }
        Matcher rows = ROWS_OF.matcher(line);
        if (rows.find()) {
            noteTotal(countIn(rows.group(1)), true);
        }
    }

    /** Refuses a file of so many {@code rows} that is only a part. Those of another, whole listing make up for nothing. */
    void requireWhole(long rows) {
        endDocument();
        recordsOfWholes.remove(total);
        long records = rows
                - repeatedRecords
                - recordsOfWholes.values().stream().mapToLong(Long::longValue).sum();
        String advice = "; fetch the rest, or give --allow-partial to load this part";
        long pagesHeld = Math.max(documents, pagesNamed.size());
        String link = next != null ? next : offset > 1 && limit > 0 ? "offset=" + offset : previous;
        String sign = more != null || totalIsSure ? more : link;
        if (total > records) {
            throw new BadFile("the file says that it has " + records + " of " + total + " records" + advice);
        } else if (sign != null) {
            throw new BadFile("the file has " + sign + ", so it is one page of several" + advice);
        } else if (pages > pagesHeld && !totalIsSure) {
            throw new BadFile("the file says that it has " + pagesHeld + " of " + pages + " pages" + advice);
        }
    }

    private void noteTotal(long records, boolean sure) {
        totalHere = sure ? records : totalHere;
        if (records > 0 && records >= total) {
            totalIsSure = sure || (totalIsSure && records == total);
            total = records;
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
