package org.harbinger.wire;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.harbinger.api.Label;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.WatchEvent;

/** Writes a watch's events as server-sent events. Each has one line of data, which is JSON. */
public final class WatchEncoder {
    public static final String PATH = "/v1/watch";
    public static final String MEDIA_TYPE = "text/event-stream";

    private static final byte[] SNAPSHOT = utf8("event: snapshot\ndata: ");
    private static final byte[] CHANGE = utf8("event: change\ndata: ");
    private static final byte[] NONE_LEFT = utf8("],\"left\":[]}\n");
    private static final byte[] END_OF_DATA = utf8("}\n");
    private static final byte[] END_OF_EVENT = utf8("\n");
    private static final int MOST_TIME_BYTES = 64;

    private WatchEncoder() {}

    /** The path and query of the watch of {@code query}. */
    public static String target(Query query) {
        return PATH + SearchUrl.of(query).substring(SearchUrl.PATH.length());
    }

    /** Adds one event to {@code out}. */
    public static void append(Bytes out, Query query, WatchEvent event) {
        if (event instanceof WatchEvent.Change change) {
            // An app that wants no list of the rejected must still hear that a sensor has become one of them.
            Query listing = query.projection().listsRejected()
                    ? query
                    : query.withProjection(new Projection(query.projection().fieldBits(), true));
            put(out, CHANGE);
            putRows(out, listing, change.rows());
            put(
                    out,
                    change.left().isEmpty()
                            ? NONE_LEFT
                            : utf8("],\"left\":" + Json.MAPPER.writeValueAsString(change.left()) + "}\n"));
        } else if (event instanceof WatchEvent.Status status) {
            put(
                    out,
                    utf8("event: status\ndata: {\"complete\":" + status.complete()
                            + (status.skipped() ? ",\"skipped\":true" : "")
                            + ",\"missing\":" + JsonSyntax.boxes(status.missing())
                            + ",\"counts\":" + JsonSyntax.counts(status.counts())
                            + ",\"sent_at\":"));
            out.reserve(MOST_TIME_BYTES);
            out.resize(JsonText.time(out.array(), out.size(), status.sentAtMillis()));
            put(out, END_OF_DATA);
        } else if (event instanceof WatchEvent.Snapshot snapshot) {
            put(out, SNAPSHOT);
            putRows(out, query, snapshot.answer().rows()).close(out, snapshot.answer(), OptionalLong.empty());
        } else if (event instanceof WatchEvent.End end) {
            Refusal reason = end.reason();
            int status = Problem.statusOf(reason.code());
            Problem problem = new Problem(
                    Problem.typeOf(status, reason.parameter()),
                    "The watch has ended",
                    status,
                    String.valueOf(reason.getMessage()),
                    reason.parameter());
            put(out, end(problem));
            return;
        }
        put(out, END_OF_EVENT);
    }

    /** A whole {@code end} event. */
    public static byte[] end(Problem problem) {
        return utf8("event: end\ndata: " + Json.MAPPER.writeValueAsString(problem) + "\n\n");
    }

    /** An event as one line of JSON, whose first member is its name. */
    public static String jsonLine(Query query, WatchEvent event) {
        Bytes out = new Bytes();
        append(out, query, event);
        return new String(out.array(), 0, out.size(), StandardCharsets.UTF_8)
                .replaceFirst("event: (\\w+)\ndata: \\{", "{\"event\":\"$1\",")
                .stripTrailing();
    }

    /** Writes an answer up to its last candidate, and gives the syntax that can close it. */
    private static JsonSyntax putRows(Bytes out, Query query, Rows rows) {
        int[] order = new int[rows.size()];
        int firstCandidate = rows.counts().rejected();
        for (int row = 0, rejected = 0, candidate = firstCandidate; row < order.length; row++) {
            order[rows.label(row) == Label.REJECTED ? rejected++ : candidate++] = row;
        }
        JsonSyntax syntax = new JsonSyntax(Format.JSON, query, "");
        syntax.open(out, order.length);
        int next = query.projection().listsRejected() ? 0 : firstCandidate;
        while (next < firstCandidate) {
            next = syntax.rejected(out, rows, order, next, firstCandidate, Integer.MAX_VALUE);
        }
        syntax.openCandidates(out);
        while (next < order.length) {
            next = syntax.candidates(out, rows, order, next, order.length, Integer.MAX_VALUE, 0);
        }
        return syntax;
    }

    private static void put(Bytes out, byte[] text) {
        out.reserve(text.length);
        out.put(text);
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
