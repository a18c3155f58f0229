package org.harbinger.lab.check;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.SensorGroup;
import org.harbinger.lab.evidence.Blocks;
import org.harbinger.lab.evidence.Members;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.Roster;
import org.jspecify.annotations.Nullable;

/**
 * A reliable answer lists each sensor in scope exactly once, or names the part that is missing. No answer lists a
 * sensor twice or from outside its scope, and totals agree with the scope. An incomplete one may differ from
 * that only inside the areas that it names.
 */
final class Completeness {
    /** Totals are shared between queries for up to a second. */
    private static final long COUNT_AGE_MILLIS = 1000;

    private final Findings findings = new Findings();
    private final Roster roster;
    private final BitSet listed = new BitSet();
    private final BitSet allowed = new BitSet();

    Completeness(Roster roster) {
        this.roster = roster;
    }

    /** {@code sensors} has the sensor of each row, for each page. */
    void check(QueryRecord exchange, List<int[]> sensors) {
        if (exchange.pages().isEmpty()) {
            return;
        }
        Query query = exchange.request().query();
        if ((query.mode() == Mode.RELIABLE || query.mode() == Mode.GROUPS) && exchange.isWhole()) {
            findings.countCase();
        }
        String fault = faultInMissing(exchange);
        if (fault == null && query.mode() != Mode.COUNT) {
            fault = faultInRows(exchange, sensors);
        }
        if (fault == null && !query.mode().isRanked()) {
            fault = faultInTotals(exchange);
        }
        if (fault == null && !query.sensors().isEmpty()) {
            fault = faultInUnknown(exchange);
        }
        if (fault == null && query.mode() == Mode.GROUPS) {
            fault = faultInGroups(exchange, sensors.getFirst());
        }
        if (fault != null) {
            String found = fault;
            findings.violation(() ->
                    found + ", from " + exchange.plannedMillis() + " to " + exchange.endedMillis() + ", in " + query);
        }
    }

    private static @Nullable String faultInMissing(QueryRecord exchange) {
        for (ReceivedPage page : exchange.pages()) {
            if (page.answer().complete() != page.answer().missing().isEmpty()) {
                return page.answer().complete()
                        ? "the answer calls itself complete, and names a missing area"
                        : "the answer is incomplete, and names no missing area";
            }
        }
        return null;
    }

    private @Nullable String faultInRows(QueryRecord exchange, List<int[]> sensors) {
        Members members = scope(exchange, 0);
        int[] certain = members.certain();
        allowed.clear();
        listed.clear();
        members.all().forEach(allowed::set);
        BitSet excused = inMissingAreas(exchange, 0);
        allowed.or(staleMembers(exchange));
        for (int page = 0; page < sensors.size(); page++) {
            int[] rows = sensors.get(page);
            for (int row = 0; row < rows.length; row++) {
                boolean stranger = rows[row] < 0 || !allowed.get(rows[row]);
                if (stranger || listed.get(rows[row])) {
                    String id = exchange.pages().get(page).answer().rows().id(row);
                    return id + (stranger ? " is listed out of scope" : " is listed twice");
                }
                listed.set(rows[row]);
            }
        }
        if (exchange.request().query().mode() == Mode.RELIABLE && !exchange.failed()) {
            for (int sensor : certain) {
                if (!listed.get(sensor) && !excused.get(sensor)) {
                    return roster.sensors().id(sensor) + " is missing from an answer that does not say so";
                }
            }
        }
        return null;
    }

    private @Nullable String faultInTotals(QueryRecord exchange) {
        Answer first = exchange.pages().getFirst().answer();
        Counts counts = first.counts();
        if (exchange.request().query().mode() == Mode.RELIABLE && first.nextCursor() == null) {
            Counts ofRows = first.rows().counts();
            return ofRows.equals(counts) ? null : "the totals are " + counts + " and the rows " + ofRows;
        }
        Members members = scope(exchange, COUNT_AGE_MILLIS);
        BitSet excused = inMissingAreas(exchange, COUNT_AGE_MILLIS);
        long least = IntStream.of(members.certain())
                .filter(sensor -> !excused.get(sensor))
                .count();
        // A count has no rows by which to tell that a stale copy and a true one are of one sensor.
        long most = members.all().count() + staleMembers(exchange).cardinality();
        boolean fits = least <= counts.inScope() && counts.inScope() <= most;
        return fits ? null : "in_scope is " + counts.inScope() + ", not " + least + " to " + most;
    }

    /** No registered sensor is called unknown, even in an incomplete answer. */
    private @Nullable String faultInUnknown(QueryRecord exchange) {
        List<String> unknown = Objects.requireNonNullElse(
                exchange.pages().getFirst().answer().extras().unknown(), List.of());
        return IntStream.of(scope(exchange, 0).certain())
                .mapToObj(roster.sensors()::id)
                .filter(unknown::contains)
                .findFirst()
                .map(id -> id + " is registered, and is called unknown")
                .orElse(null);
    }

    /** Each group counts exactly its own sensors, and has one of them as its best. Without a limit, every sensor is in a group. */
    private @Nullable String faultInGroups(QueryRecord exchange, int[] rows) {
        Answer answer = exchange.pages().getFirst().answer();
        Members members = scope(exchange, 0);
        BitSet excused = inMissingAreas(exchange, 0);
        Map<String, IntList> least =
                Blocks.among(roster.sensors(), IntStream.of(members.certain()).filter(sensor -> !excused.get(sensor)));
        Map<String, IntList> most =
                Blocks.among(roster.sensors(), IntStream.concat(members.all(), staleMembers(exchange).stream()));
        Counts sum = Counts.NONE;
        for (SensorGroup group : answer.extras().groups()) {
            String key = Objects.requireNonNullElse(group.key(), "");
            IntList allowed = most.remove(key);
            int inScope = group.counts().inScope();
            if (allowed == null || !allowed.contains(rows[group.best()])) {
                return "the group " + key + " is listed twice, or its best row is not its own";
            }
            if (inScope < least.getOrDefault(key, IntList.of()).size() || inScope > allowed.size()) {
                return "the group " + key + " counts " + inScope + " sensors, and has " + allowed;
            }
            sum = sum.plus(group.counts());
        }
        return exchange.request().query().ranksGroups() || sum.equals(answer.counts())
                ? null
                : "the totals are " + answer.counts() + " and the groups " + sum;
    }

    private BitSet inMissingAreas(QueryRecord exchange, long slackMillis) {
        BitSet inside = new BitSet();
        String kind = exchange.request().query().kind();
        missingAreas(exchange)
                .map(box -> roster.scope(kind, box, exchange.askedMillis() - slackMillis, exchange.endedMillis()))
                .flatMapToInt(Members::all)
                .forEach(inside::set);
        return inside;
    }

    /** Those that a replica of a missing area may hold to be in scope, because it has not heard of a move or removal. */
    private BitSet staleMembers(QueryRecord exchange) {
        BitSet stale = new BitSet();
        Query query = exchange.request().query();
        missingAreas(exchange)
                .flatMapToInt(box -> roster.onceInBoth(query.kind(), query.area(), box, exchange.endedMillis()))
                .forEach(stale::set);
        return stale;
    }

    private static Stream<Area.Box> missingAreas(QueryRecord exchange) {
        return exchange.pages().stream()
                .flatMap(page -> page.answer().missing().stream())
                .distinct();
    }

    private Members scope(QueryRecord exchange, long slackMillis) {
        Query query = exchange.request().query();
        long fromMillis = exchange.askedMillis() - slackMillis;
        return roster.scope(query, fromMillis, exchange.endedMillis());
    }

    Verdict verdict() {
        return findings.verdict();
    }
}
