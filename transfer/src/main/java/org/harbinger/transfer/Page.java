package org.harbinger.transfer;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the members of one JSON document say about its being a page of a longer listing. */
final class Page {
    /** Each has the names that OGC API Features, ArcGIS, OData, SensorThings and the common web frameworks give it. */
    private enum Member {
        TOTAL(
                "numbermatched totalfeatures odatacount iotcount nhits found numfound totalcount totalresults totalitems"
                        + " totalrecords totalelements totalrows totalhits totalentries recordstotal"
                        + " resultstotal totalmatches totalobjects totalnumber totalrecordcount totalresultcount totalitemcount"),
        /** In a document's free-form metadata, it may count anything. */
        BARE_TOTAL("total count"),
        /** Of records or of bytes. Beside another member, it is the first. */
        SIZE("totalsize"),
        MORE(
                "exceededtransferlimit hasmore more moreresults hasnext hasnextpage truncated istruncated partial incomplete"
                        + " incompleteresults hasmoreresults hasmoreitems hasmorerecords moreavailable morerecords ispartial"),
        LAST("last islast islastpage done"),
        NEXT("next nextlink odatanextlink iotnextlink nexturl nexturi nextpage nextpageurl nextpagetoken nexttoken"
                + " nextcursor nextoffset nextrecordsurl continuationtoken lastevaluatedkey"
                + " nexthref nextkey nextmarker nextpagelink nextpageuri nextpagecursor"),
        PREVIOUS(
                "prev previous prevpage previouspage prevpageurl prevlink previouslink prevurl previousurl prevcursor"),
        NUMBER("page currentpage pagenumber"),
        PAGES("pages totalpages numpages nbpages pagecount lastpage numberofpages totalpagecount"),
        OFFSET("offset skip startindex startat"),
        LIMIT("limit perpage pagesize");

        private final String names;

        Member(String names) {
            this.names = names;
        }
    }

    private static final Map<String, Member> BY_NAME = new HashMap<>();
    private static final Set<String> NO = Set.of("", "false", "no", "none", "null", "0", "-1");

    /** No record is shorter, so a size below this many for each does not count bytes. */
    private static final int LEAST_RECORD_BYTES = 16;

    static {
        for (Member member : Member.values()) {
            Set.of(member.names.split(" ")).forEach(name -> BY_NAME.put(name, member));
        }
    }

    private record Stated(String name, String text) {}

    private final Map<Member, Stated> members = new EnumMap<>(Member.class);
    private boolean bareTotalInMetadata;
    private boolean standardFormat;

    /** Whether it has a member, even a null one, that only a page would have. */
    private boolean paged;

    private long records;

    /** Takes in a value beside the records. {@code inMetadata} is for one in an object that is not only about paging. */
    void note(String name, String value, boolean inMetadata) {
        Member member = BY_NAME.get(ColumnName.of(name).plain());
        paged |= member != null && member != Member.BARE_TOTAL && member != Member.SIZE;
        if (member != null && !value.isBlank() && !(inMetadata && members.containsKey(member))) {
            members.put(member, new Stated(name, value.strip().toLowerCase(Locale.ROOT)));
            bareTotalInMetadata = member == Member.BARE_TOTAL ? inMetadata : bareTotalInMetadata;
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
        long bare = standardFormat && bareTotalInMetadata && !paged ? -1 : count(Member.BARE_TOTAL);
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
        Stated stated = sign == null ? null : members.get(sign);
        return stated == null ? null : stated.name + "=" + stated.text;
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
        Stated more = members.get(Member.MORE);
        boolean ended = is(Member.LAST, "true")
                || (more != null && more.name.toLowerCase(Locale.ROOT).startsWith("has"))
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
        Stated stated = members.get(member);
        return stated != null && !NO.contains(stated.text);
    }

    private boolean is(Member member, String text) {
        Stated stated = members.get(member);
        return stated != null && stated.text.equals(text);
    }

    /** Negative if the member is absent or holds no count. OpenAQ writes ">1000". */
    private long count(Member member) {
        Stated stated = members.get(member);
        if (stated == null) {
            return -1;
        }
        try {
            String digits = stated.text.replace(">", "").replace(",", "");
            return (long) Double.parseDouble(digits) + (stated.text.startsWith(">") ? 1 : 0);
        } catch (NumberFormatException _) {
            return -1;
        }
    }
}
