package org.harbinger.gateway.lwm2m;

import com.upokecenter.cbor.CBORException;
import com.upokecenter.cbor.CBORObject;
import com.upokecenter.cbor.CBORType;
import java.util.List;
import java.util.Map;
import org.harbinger.gateway.Unusable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Turns CBOR into the JSON that says the same. It computes with no number that a double cannot hold, so its time is bounded. */
final class Cbor {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final int DECIMAL_FRACTION = 4;

    /** SenML's labels, from the one with the number -6 (RFC 8428, 6). */
    private static final List<String> LABELS =
            List.of("bs", "bv", "bu", "bt", "bn", "bver", "n", "u", "v", "vs", "vb", "s", "t", "ut", "vd");

    private static final int FIRST_LABEL = -6;

    private Cbor() {}

    /** What is not a list of records is left for the reader of SenML to refuse. */
    static JsonNode senml(byte[] payload) throws Unusable {
        CBORObject pack = parse(payload);
        if (!is(pack, CBORType.Array)) {
            return scalar(pack);
        }
        ArrayNode records = NODES.arrayNode();
        for (CBORObject item : pack.getValues()) {
            records.add(is(item, CBORType.Map) ? recordOf(item) : scalar(item));
        }
        return records;
    }

    /** One value by itself. A time has the tag 0 or 1. */
    static JsonNode value(byte[] payload) throws Unusable {
        CBORObject item = parse(payload);
        return scalar(item.HasOneTag(0) || item.HasOneTag(1) ? item.UntagOne() : item);
    }

    private static CBORObject parse(byte[] payload) throws Unusable {
        try {
            return CBORObject.DecodeFromBytes(payload);
        } catch (CBORException _) {
            throw new Unusable("is not valid CBOR");
        }
    }

    private static ObjectNode recordOf(CBORObject map) throws Unusable {
        ObjectNode record = NODES.objectNode();
        for (Map.Entry<CBORObject, CBORObject> field : map.getEntries()) {
            JsonNode key = scalar(field.getKey());
            double index = key.isNumber() ? key.doubleValue() - FIRST_LABEL : -1;
            boolean isNumbered = is(field.getKey(), CBORType.Integer) && index >= 0 && index < LABELS.size();
            String label = isNumbered ? LABELS.get((int) index) : key.isString() ? key.stringValue() : key.toString();
            if (record.replace(label, scalar(field.getValue())) != null) {
                throw new Unusable("has a SenML label twice in one record");
            }
        }
        return record;
    }

    /** Null stands for anything but a number, a boolean or a text. */
    private static JsonNode scalar(CBORObject item) {
        if (is(item, CBORType.Integer)) {
            return NODES.numberNode(Double.parseDouble(item.AsEIntegerValue().toString()));
        }
        if (is(item, CBORType.FloatingPoint)) {
            return NODES.numberNode(item.AsDoubleValue());
        }
        if (item.HasOneTag(DECIMAL_FRACTION)
                && item.getType() == CBORType.Array
                && item.size() == 2
                && is(item.get(0), CBORType.Integer)
                && is(item.get(1), CBORType.Integer)) {
            return NODES.numberNode(Double.parseDouble(
                    item.get(1).AsEIntegerValue() + "e" + item.get(0).AsEIntegerValue()));
        }
        if (is(item, CBORType.Boolean)) {
            return NODES.booleanNode(item.AsBoolean());
        }
        return is(item, CBORType.TextString) ? NODES.stringNode(item.AsString()) : NODES.nullNode();
    }

    /** A tag may change what an item means. */
    private static boolean is(CBORObject item, CBORType type) {
        return item.getType() == type && !item.isTagged();
    }
}
