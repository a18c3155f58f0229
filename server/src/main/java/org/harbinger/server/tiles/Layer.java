package org.harbinger.server.tiles;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes one layer of a vector tile, by version 2.1 of Mapbox's specification. The numbers here are those of its protobuf fields. */
final class Layer {
    /** Places are whole numbers up to this, from a tile's north-west corner. */
    static final int EXTENT = 4_096;

    private static final int TILE_LAYER = 3;

    private static final int LAYER_NAME = 1;
    private static final int LAYER_FEATURE = 2;
    private static final int LAYER_KEY = 3;
    private static final int LAYER_VALUE = 4;
    private static final int LAYER_EXTENT = 5;
    private static final int LAYER_VERSION = 15;

    private static final int FEATURE_TAGS = 2;
    private static final int FEATURE_TYPE = 3;
    private static final int FEATURE_GEOMETRY = 4;

    private static final int VALUE_STRING = 1;
    private static final int VALUE_DOUBLE = 3;
    private static final int VALUE_UINT = 5;

    private static final int POINT = 1;
    private static final int POLYGON = 3;

    // Commands of a geometry, each with its count.
    private static final int MOVE_ONCE = 1 | 1 << 3;
    private static final int THREE_LINES = 2 | 3 << 3;
    private static final int CLOSE = 7 | 1 << 3;

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    private final Map<Object, Integer> valueNumbers = new HashMap<>();
    private final int[] tags;

    /** {@code keys} name the properties of its features. */
    Layer(String name, List<String> keys) throws IOException {
        tags = new int[2 * keys.size()];
        out.writeUInt32(LAYER_VERSION, 2);
        out.writeString(LAYER_NAME, name);
        out.writeUInt32(LAYER_EXTENT, EXTENT);
        for (String key : keys) {
            out.writeString(LAYER_KEY, key);
        }
    }

    /** There is a value for each key: a text, a count, a {@link Double}, or null to leave it out. */
    void addPoint(int x, int y, @Nullable Object... values) throws IOException {
        add(POINT, new int[] {MOVE_ONCE, step(x), step(y)}, values);
    }

    /** The same, for a square with this north-west corner. An outer ring goes clockwise. */
    void addSquare(int x, int y, int side, @Nullable Object... values) throws IOException {
        add(
                POLYGON,
                new int[] {MOVE_ONCE, step(x), step(y), THREE_LINES, step(side), 0, 0, step(side), step(-side), 0, CLOSE
                },
                values);
    }

    private static int step(int distance) {
        return CodedOutputStream.encodeZigZag32(distance);
    }

    private void add(int type, int[] geometry, @Nullable Object[] values) throws IOException {
        int tagCount = 0;
        for (int key = 0; key < values.length; key++) {
            Object value = values[key];
            if (value != null) {
                tags[tagCount++] = key;
                tags[tagCount++] = numberOf(value);
            }
        }
        int tagBytes = varintBytes(tags, tagCount);
        int geometryBytes = varintBytes(geometry, geometry.length);
        begin(
                LAYER_FEATURE,
                CodedOutputStream.computeUInt32Size(FEATURE_TYPE, type)
                        + CodedOutputStream.computeUInt32Size(FEATURE_TAGS, tagBytes)
                        + tagBytes
                        + CodedOutputStream.computeUInt32Size(FEATURE_GEOMETRY, geometryBytes)
                        + geometryBytes);
        out.writeUInt32(FEATURE_TYPE, type);
        writePacked(FEATURE_TAGS, tags, tagCount, tagBytes);
        writePacked(FEATURE_GEOMETRY, geometry, geometry.length, geometryBytes);
    }

    /** Writes the value if it is new. Protobuf lets the entries of two repeated fields alternate. */
    private int numberOf(Object value) throws IOException {
        Integer known = valueNumbers.putIfAbsent(value, valueNumbers.size());
        if (known != null) {
            return known;
        }
        switch (value) {
            case Integer count -> {
                begin(LAYER_VALUE, CodedOutputStream.computeUInt32Size(VALUE_UINT, count));
                out.writeUInt32(VALUE_UINT, count);
            }
            case Double number -> {
                begin(LAYER_VALUE, CodedOutputStream.computeDoubleSize(VALUE_DOUBLE, number));
                out.writeDouble(VALUE_DOUBLE, number);
            }
            default -> {
                begin(LAYER_VALUE, CodedOutputStream.computeStringSize(VALUE_STRING, (String) value));
                out.writeString(VALUE_STRING, (String) value);
            }
        }
        return valueNumbers.size() - 1;
    }

    private void begin(int field, int length) throws IOException {
        out.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        out.writeUInt32NoTag(length);
    }

    private void writePacked(int field, int[] numbers, int count, int length) throws IOException {
        begin(field, length);
        for (int i = 0; i < count; i++) {
            out.writeUInt32NoTag(numbers[i]);
        }
    }

    private static int varintBytes(int[] numbers, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += CodedOutputStream.computeUInt32SizeNoTag(numbers[i]);
        }
        return sum;
    }

    /** Call it last. A tile is its layers, one after another, and one with no feature is left out. */
    void appendTo(CodedOutputStream tile) throws IOException {
        out.flush();
        if (!valueNumbers.isEmpty()) {
            tile.writeByteArray(TILE_LAYER, bytes.toByteArray());
        }
    }
}
