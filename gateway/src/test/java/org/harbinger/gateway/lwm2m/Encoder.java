package org.harbinger.gateway.lwm2m;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Writes replies from the specifications alone, with none of the libraries that read LwM2M or CBOR. */
final class Encoder {
    static final int OBJECT_INSTANCE = 0;
    static final int RESOURCE_INSTANCE = 1;
    static final int MULTIPLE_RESOURCE = 2;
    static final int RESOURCE = 3;

    private static final Map<String, Long> LABELS =
            Map.of("bv", -5L, "bt", -3L, "bn", -2L, "n", 0L, "u", 1L, "v", 2L, "vs", 3L, "vb", 4L, "t", 6L);

    private Encoder() {}

    static byte[] json(Object value) {
        return JsonMapper.shared().writeValueAsBytes(value);
    }

    static byte[] cbor(Object value) {
        return switch (value) {
            case Boolean flag -> new byte[] {(byte) (flag ? 0xf5 : 0xf4)};
            case Long number -> number < 0 ? head(1, -1 - number) : head(0, number);
            case Double number -> join(new byte[] {(byte) 0xfb}, bigEndian(Double.doubleToLongBits(number), 8));
            case BigDecimal number ->
                join(
                        head(6, 4),
                        cbor(List.of(
                                (long) -number.scale(), number.unscaledValue().longValueExact())));
            case String text -> join(head(3, text.length()), text.getBytes(UTF_8));
            case List<?> items ->
                join(
                        head(4, items.size()),
                        join(items.stream().map(Encoder::cbor).toArray(byte[][]::new)));
            case Map<?, ?> fields ->
                join(
                        head(5, fields.size()),
                        join(fields.entrySet().stream()
                                .map(field -> join(cbor(LABELS.get(field.getKey())), cbor(field.getValue())))
                                .toArray(byte[][]::new)));
            default -> throw new IllegalArgumentException(value.toString());
        };
    }

    private static byte[] head(int major, long argument) {
        if (argument < 24) {
            return new byte[] {(byte) ((major << 5) | argument)};
        }
        int width = argument < 1 << 8 ? 0 : argument < 1 << 16 ? 1 : argument < 1L << 32 ? 2 : 3;
        return join(new byte[] {(byte) ((major << 5) | (24 + width))}, bigEndian(argument, 1 << width));
    }

    /** {@code lengthBytes} is the least to use. Any of the longer forms is as valid. */
    static byte[] tlv(int kind, int id, int lengthBytes, byte[] content) {
        int width = Math.max(lengthBytes, content.length < 8 ? 0 : content.length < 256 ? 1 : 2);
        int head = (kind << 6) | (id < 256 ? 0 : 0x20) | (width << 3) | (width == 0 ? content.length : 0);
        return join(
                new byte[] {(byte) head}, bigEndian(id, id < 256 ? 1 : 2), bigEndian(content.length, width), content);
    }

    static byte[] bigEndian(long number, int bytes) {
        byte[] last = new byte[bytes];
        ByteBuffer.allocate(8).putLong(number).get(8 - bytes, last);
        return last;
    }

    static byte[] join(byte[]... parts) {
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        Stream.of(parts).forEach(whole::writeBytes);
        return whole.toByteArray();
    }
}
