package org.harbinger.server.routes;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.harbinger.api.Refusal;
import org.harbinger.wire.Fields;
import org.harbinger.wire.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** Finds the rows of a bulk request that is one JSON array. Generated clients send that, since they cannot write JSON Lines. */
final class JsonArrayRows {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            // A row with NaN is refused alone, when it is read.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Json.MAX_DEPTH + 1)
                    .maxNameLength(1_024)
                    .build())
            .build();

    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

    interface Sink {
        /** {@code number} counts from 1. The row's bytes lie from {@code start} up to {@code end}. */
        void row(int number, int start, int end);
    }

    private JsonArrayRows() {}

    /** A JSON Lines body ends with an object, even if its first line is a stray array. */
    static boolean isArray(byte[] body) {
        int first = startOfText(body);
        int last = body.length - 1;
        while (first < last && Character.isWhitespace(body[first])) {
            first++;
        }
        while (first < last && Character.isWhitespace(body[last])) {
            last--;
        }
        return first < last && body[first] == '[' && body[last] == ']';
    }

    /** Windows tools begin a file with a byte order mark. */
    private static int startOfText(byte[] body) {
        int length = BYTE_ORDER_MARK.length;
        return Arrays.mismatch(body, BYTE_ORDER_MARK) == length ? length : 0;
    }

    /** Refuses the whole body if it is not valid JSON, since nothing then tells where the next row starts. */
    static void scan(byte[] body, Sink sink) {
        int from = startOfText(body);
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), body, from, body.length - from)) {
            parser.nextToken();
            for (int number = 1; parser.nextToken() != JsonToken.END_ARRAY; number++) {
                int start = from + (int) parser.currentTokenLocation().getByteOffset();
                parser.skipChildren();
                sink.row(number, start, from + (int) parser.currentLocation().getByteOffset());
            }
            Refusal.require(parser.nextToken() == null, "body", "must be one JSON array, or one object on each line");
        } catch (JacksonException e) {
            throw Fields.notJson(e);
        }
    }
}
