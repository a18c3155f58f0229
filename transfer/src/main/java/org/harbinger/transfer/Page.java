package org.harbinger.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the members of one JSON document say about its being a page of a longer listing. Several may have one job, as
 * {@code total} and {@code count} do. The greatest count holds then, and any flag or link that is set, in whatever order.
 */
final class Page {
    private static final String THINGS =
            "(count|features?|records?|results?|items?|elements|rows|hits|entries|matches|objects|docs|data)";
    private static final String LINK = "(page|records?)?(link|ur[li]|href|cursor|token|offset|key|marker|id)?";

    /** Each has the names that OGC API Features, ArcGIS, OData, SensorThings and the common web frameworks give it. */
    private enum Member {
        /** In a document's free-form metadata, it may count anything. */
        BARE_TOTAL("total|count"),
        /** Of records or of bytes. Beside another member, it is the first. */
        SIZE("totalsize"),
        TOTAL("numbermatched|nb?hits|(num)?found|(odata|iot)count|total(num(ber)?(of)?)?" + THINGS + "?(count|value)?|"
                + THINGS + "total"),
        MORE("exceededtransferlimit|hasnext(page)?|(is)?(truncated|partial)|incomplete(results)?|(has)?more(pages|"
                + THINGS + ")?(available)?"),
        LAST("last|islast(page)?|done"),
        NEXT("(odata|iot)?next" + LINK + "|continuationtoken|lastevaluatedkey"),
        PREVIOUS("prev(ious)?" + LINK),
        NUMBER("(current)?page(number|no)?"),
        PAGES("(total|num|nb|numberof)?pages|lastpage|(total)?pages?count"),
        OFFSET("offset|skip|start(index|at)"),
        LIMIT("limit|perpage|pagesize");

        private final Pattern names;

        Member(String names) {
            this.names = Pattern.compile(names);
        }
    }

    private static final Set<String> NO = Set.of("", "false", "no", "none", "null", "0", "-1");

    /** No record is shorter, so a size below this many for each does not count bytes. */
    private static final int LEAST_RECORD_BYTES = 16;

    private record Stated(Member member, String name, String text, boolean inMetadata) {
        boolean isSet() {
            return !NO.contains(text);
        }

        /** Negative if it holds no count. OpenAQ writes ">1000". */
        long count() {
            try {
                String digits = text.replace(">", "").replace(",", "");
                return (long) Double.parseDouble(digits) + (text.startsWith(">") ? 1 : 0);
            } catch (NumberFormatException _) {
                return -1;
            }
        }
    }

    private final List<Stated> members = new ArrayList<>();
    private boolean standardFormat;

    /** Whether it has a member, even a null one, that only a page would have. */
    private boolean paged;

    private long records;

    /** Takes in a value beside the records. {@code inMetadata} is for one in an object that is not only about paging. */
    void note(String name, String value, boolean inMetadata) {
        String plain = ColumnName.of(name).plain();
        Member member = Stream.of(Member.values())
                .filter(candidate -> candidate.names.matcher(plain).matches())
                .findFirst()
                .orElse(null);
        paged |= member != null && member != Member.BARE_TOTAL && member != Member.SIZE;
        if (member != null && !value.isBlank()) {
            members.add(new Stated(member, name, value.strip().toLowerCase(Locale.ROOT), inMetadata));
        }
    }

    /** GeoJSON and GBFS have their own ways to page, or none, and publishers add metadata as they like. */
    void noteStandardFormat() {
        standardFormat = true;
    }

    void addRecord() {
        records++;
    }

    long records() {
        return records;
    }

    /** Negative if it states none, as for {@link #number} and {@link #pages}. */
    long total() {
        long bare = greatest(stated(Member.BARE_TOTAL).filter(total -> paged || !standardFormat || !total.inMetadata));
        long size = paged || count(Member.SIZE) < LEAST_RECORD_BYTES * records ? count(Member.SIZE) : -1;
        return Math.max(count(Member.TOTAL), Math.max(bare, size));
    }

    long number() {
        return count(Member.NUMBER);
    }

    long pages() {
        return count(Member.PAGES);
    }

    boolean isPart() {
        return signOfPart() != null;
    }

    /** The member by which the document is only a part of its listing, in words. */
    @Nullable
    String signOfPart() {
        if (total() > records) {
            return records + " of " + total() + " records";
        }
        // Some servers link onward from the last page. A bare count may be that of the page, so it does not outweigh a
        // link.
        Member sign =
                isSet(Member.MORE) || is(Member.LAST, "false") || count(Member.TOTAL) != records ? onward() : null;
        if (sign == null && count(Member.TOTAL) != records) {
            sign = backward();
        }
        return sign == null
                ? null
                : stated(sign)
                        .filter(stated -> stated.isSet() != (stated.member == Member.LAST))
                        .map(stated -> stated.name + "=" + stated.text)
                        .findFirst()
                        .orElseThrow();
    }

    /** Whether it says that another page follows. */
    boolean leadsOn() {
        return onward() != null || (count(Member.OFFSET) >= 0 && count(Member.OFFSET) + records < total());
    }

    private @Nullable Member onward() {
        if (isSet(Member.MORE) || is(Member.LAST, "false")) {
            return isSet(Member.MORE) ? Member.MORE : Member.LAST;
        } else if (pages() > Math.max(1, number())) {
            return Member.PAGES;
        }
        boolean ended = is(Member.LAST, "true")
                || stated(Member.MORE)
                        .anyMatch(more -> more.name.toLowerCase(Locale.ROOT).startsWith("has"))
                || (number() > 0 && count(Member.NEXT) == number());
        return isSet(Member.NEXT) && !ended ? Member.NEXT : null;
    }

    /** Without a limit, an offset may be a gauge's. */
    private @Nullable Member backward() {
        if (number() > 1) {
            return Member.NUMBER;
        } else if (count(Member.OFFSET) > 1 && count(Member.LIMIT) > 0) {
            return Member.OFFSET;
        }
        return isSet(Member.PREVIOUS) ? Member.PREVIOUS : null;
    }

    private boolean isSet(Member member) {
        return stated(member).anyMatch(Stated::isSet);
    }

    private boolean is(Member member, String text) {
        return stated(member).anyMatch(stated -> stated.text.equals(text));
    }

    /** Negative if the member is absent or holds no count. */
    private long count(Member member) {
        return greatest(stated(member));
    }

    private static long greatest(Stream<Stated> counts) {
        return counts.mapToLong(Stated::count).max().orElse(-1);
    }

    private Stream<Stated> stated(Member member) {
        return members.stream().filter(stated -> stated.member == member);
    }
}
