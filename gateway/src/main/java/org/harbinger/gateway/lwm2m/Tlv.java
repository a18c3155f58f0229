package org.harbinger.gateway.lwm2m;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.leshan.core.model.ResourceModel;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.harbinger.gateway.Unusable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Reads LwM2M's TLV (Core, 7.4.3). The bytes do not say of what type a value is, and only a length that its type allows is taken. */
final class Tlv {
    private static final int OBJECT_INSTANCE = 0;
    private static final int RESOURCE_INSTANCE = 1;
    private static final int RESOURCE = 3;
    private static final int RESERVED_ID = 65_535;

    private final Models models;
    private final Registration device;
    private final List<Sample> samples = new ArrayList<>();

    private Tlv(Models models, Registration device) {
        this.models = models;
        this.device = device;
    }

    /** {@code asked} is the object, instance or resource that was read. */
    static List<Sample> samplesIn(byte[] payload, LwM2mPath asked, Models models, Registration device) throws Unusable {
        Tlv reader = new Tlv(models, device);
        // The outermost entries may be what was asked for, or its parts.
        LwM2mPath holder = payload.length == 0
                ? asked
                : switch (kindOf(payload[0])) {
                    case OBJECT_INSTANCE -> asked.toObjectPath();
                    case RESOURCE_INSTANCE -> asked;
                    default ->
                        !asked.isObject()
                                ? asked.toObjectInstancePath()
                                : models.isSingle(device, asked) ? asked.append(0) : asked;
                };
        reader.readEntries(ByteBuffer.wrap(payload), holder);
        return reader.samples;
    }

    private void readEntries(ByteBuffer bytes, LwM2mPath holder) throws Unusable {
        while (bytes.hasRemaining()) {
            byte head = bytes.get();
            int kind = kindOf(head);
            int id = unsigned(bytes, (head & 0x20) == 0 ? 1 : 2);
            int lengthBytes = (head >> 3) & 3;
            ByteBuffer content = take(bytes, lengthBytes == 0 ? head & 7 : unsigned(bytes, lengthBytes));
            if (id == RESERVED_ID
                    || holder.isObject() != (kind == OBJECT_INSTANCE)
                    || holder.isResource() != (kind == RESOURCE_INSTANCE)) {
                throw new Unusable("has a TLV entry where none of its sort can be");
            }
            LwM2mPath path = holder.append(id);
            if (kind == RESOURCE || kind == RESOURCE_INSTANCE) {
                samples.add(new Sample(path, 0, () -> decode(content.duplicate(), path, models.typeOf(device, path))));
            } else {
                readEntries(content, path);
            }
        }
    }

    private static JsonNode decode(ByteBuffer content, LwM2mPath path, ResourceModel.Type type) throws Unusable {
        int length = content.remaining();
        byte[] bytes = new byte[length];
        content.get(0, bytes);
        boolean isWhole = length == 1 || length == 2 || length == 4 || length == 8;
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        JsonNode value = switch (type) {
            case INTEGER, TIME -> isWhole ? nodes.numberNode(new BigInteger(bytes)) : null;
            case UNSIGNED_INTEGER -> isWhole ? nodes.numberNode(new BigInteger(1, bytes)) : null;
            case FLOAT ->
                length == 4 || length == 8
                        ? nodes.numberNode(length == 4 ? content.getFloat() : content.getDouble())
                        : null;
            case BOOLEAN -> length == 1 && (bytes[0] & ~1) == 0 ? nodes.booleanNode(bytes[0] == 1) : null;
            case STRING -> nodes.stringNode(text(content));
            case null, default -> null;
        };
        if (value == null) {
            throw new Unusable(
                    "has bytes at " + path + " that are no number, boolean or text of its model's type, " + type);
        }
        return value;
    }

    static String text(ByteBuffer bytes) throws Unusable {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException _) {
            throw new Unusable("has a text that is not UTF-8");
        }
    }

    private static int kindOf(byte head) {
        return (head >> 6) & 3;
    }

    private static int unsigned(ByteBuffer bytes, int length) throws Unusable {
        ByteBuffer digits = take(bytes, length);
        int number = 0;
        while (digits.hasRemaining()) {
            number = (number << 8) | (digits.get() & 0xff);
        }
        return number;
    }

    private static ByteBuffer take(ByteBuffer bytes, int length) throws Unusable {
        if (length > bytes.remaining()) {
            throw new Unusable("has a TLV entry that runs past its end");
        }
        ByteBuffer part = bytes.slice(bytes.position(), length);
        bytes.position(bytes.position() + length);
        return part;
    }
}
