package org.harbinger.wire;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.harbinger.api.WatchEvent;
import tools.jackson.core.JacksonException;

/** Reads what {@link WatchEncoder} wrote, however it is cut into pieces. It skips events that it does not know. Not thread-safe. */
public final class WatchDecoder {
    private static final int MOST_LINE_BYTES = 64 << 20;
    private static final byte[] EVENT = "event: ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] DATA = "data: ".getBytes(StandardCharsets.US_ASCII);

    private ByteArrayOutputStream line = new ByteArrayOutputStream();
    private String name = "";

    /** Takes the next bytes of a stream, and gives the events that they complete. */
    public List<WatchEvent> decode(byte[] bytes) throws MalformedAnswerException {
        List<WatchEvent> events = new ArrayList<>(1);
        int from = 0;
        for (int at = 0; at < bytes.length; at++) {
            if (bytes[at] == '\n') {
                line.write(bytes, from, at - from);
                take(line.toByteArray(), events);
                line = new ByteArrayOutputStream(); // The old one may be as large as a snapshot.
                from = at + 1;
            }
        }
        line.write(bytes, from, bytes.length - from);
        if (line.size() > MOST_LINE_BYTES) {
            throw new MalformedAnswerException("an event is over " + (MOST_LINE_BYTES >> 20) + " MB");
        }
        return events;
    }

    private void take(byte[] text, List<WatchEvent> events) throws MalformedAnswerException {
        if (startsWith(text, EVENT)) {
            name = new String(text, EVENT.length, text.length - EVENT.length, StandardCharsets.UTF_8).strip();
        } else if (startsWith(text, DATA)) {
            byte[] json = Arrays.copyOfRange(text, DATA.length, text.length);
            switch (name) {
                case "snapshot" -> events.add(snapshot(json));
                case "change" -> events.add(JsonAnswerReader.readChange(json, json.length));
                case "status" -> events.add(JsonAnswerReader.readStatus(json, json.length));
                case "end" -> events.add(end(json));
                default -> {}
            }
        }
    }

    private static WatchEvent snapshot(byte[] json) throws MalformedAnswerException {
        return new WatchEvent.Snapshot(JsonAnswerReader.read(json, json.length, 0));
    }

    private static WatchEvent end(byte[] json) throws MalformedAnswerException {
        try {
            int status = Json.MAPPER.readTree(json).required("status").asInt();
            return new WatchEvent.End(Problem.refusalOf(status, json, json.length));
        } catch (JacksonException e) {
            throw new MalformedAnswerException("its last event is damaged", e);
        }
    }

    private static boolean startsWith(byte[] text, byte[] start) {
        return text.length >= start.length && Arrays.equals(text, 0, start.length, start, 0, start.length);
    }
}
