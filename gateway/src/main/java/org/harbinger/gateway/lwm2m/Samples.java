package org.harbinger.gateway.lwm2m;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.eclipse.californium.core.coap.MediaTypeRegistry;
import org.eclipse.leshan.core.model.ResourceModel;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.harbinger.gateway.Payload;
import org.harbinger.gateway.Senml;
import org.harbinger.gateway.Unusable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Reads the payload of a reply, in each of LwM2M's formats. Whatever is not understood in full is {@link Unusable}. */
record Samples(Models models, Registration device, Question question) {
    /** The numbers that devices used for text, TLV and JSON before those were registered. */
    private static final int EARLY_TEXT = 1_541;

    private static final int EARLY_TLV = 1_542;
    private static final int EARLY_JSON = 1_543;

    /** The members of an entry in the JSON of version 1.0, with the SenML label that has the same job. */
    private static final Map<String, String> OLD_LABELS =
            Map.of("n", "n", "t", "t", "v", "v", "bv", "vb", "sv", "vs", "ov", "vlo");

    List<Sample> in(int format, byte[] payload) throws Unusable {
        List<Sample> samples = switch (format) {
            case MediaTypeRegistry.APPLICATION_SENML_JSON -> inSenml(Payload.parse(payload));
            case MediaTypeRegistry.APPLICATION_SENML_CBOR -> inSenml(Cbor.senml(payload));
            case MediaTypeRegistry.APPLICATION_VND_OMA_LWM2M_JSON, EARLY_JSON ->
                inSenml(asSenml(Payload.parse(payload)));
            case MediaTypeRegistry.APPLICATION_VND_OMA_LWM2M_TLV, EARLY_TLV ->
                Tlv.samplesIn(payload, asked(), models, device);
            case MediaTypeRegistry.TEXT_PLAIN, EARLY_TEXT -> alone(plain(Tlv.text(ByteBuffer.wrap(payload))));
            case MediaTypeRegistry.APPLICATION_CBOR -> alone(Cbor.value(payload));
            case MediaTypeRegistry.UNDEFINED -> throw new Unusable("does not name its content format");
            default -> throw new Unusable("has the content format " + format + ", which the gateway cannot read");
        };
        if (!samples.stream().map(Sample::path).allMatch(question::covers)) {
            throw new Unusable("has a resource that was not asked for");
        }
        return samples;
    }

    /** The formats whose names are relative, or absent, can answer only a Read. */
    private LwM2mPath asked() throws Unusable {
        if (question.isComposite()) {
            throw new Unusable("to a Read-Composite is not in SenML");
        }
        return question.paths().getFirst();
    }

    private List<Sample> alone(JsonNode value) throws Unusable {
        LwM2mPath path = asked();
        if (!path.isResource()) {
            throw new Unusable("has one value, where several were asked for");
        }
        return List.of(new Sample(path, 0, () -> checked(path, value, "")));
    }

    /** Plain text has a boolean as 0 or 1, and opaque bytes in base 64, which can look like a number. */
    private JsonNode plain(String text) throws Unusable {
        LwM2mPath path = asked();
        List<ResourceModel.Type> types =
                models.of(device, path).stream().map(model -> model.type).toList();
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        if (types.contains(ResourceModel.Type.BOOLEAN)) {
            return text.matches("[01]") ? nodes.booleanNode(text.equals("1")) : nodes.nullNode();
        }
        if (types.contains(ResourceModel.Type.OPAQUE)) {
            return nodes.nullNode();
        }
        // Only as numbers can 0 and 1 say whether the device is in service.
        return text.matches("[01]") ? nodes.numberNode(Integer.parseInt(text)) : nodes.stringNode(text);
    }

    private List<Sample> inSenml(JsonNode pack) throws Unusable {
        List<Sample> samples = new ArrayList<>();
        for (Senml.Resolved record : Senml.resolve(pack)) {
            if (record.value().isMissingNode() && !ListedDevice.isResource(pathIn(record.name()))) {
                continue;
            }
            if (!ListedDevice.isResource(pathIn(record.name()))) {
                throw new Unusable("has a name that is not the path of a resource");
            }
            LwM2mPath path = new LwM2mPath(pathIn(record.name()));
            samples.add(new Sample(path, record.seconds(), () -> checked(path, record.value(), record.unit())));
        }
        return samples;
    }

    /** Devices differ in whether a name begins with the alternate path, and with a slash. */
    private String pathIn(String name) {
        String path = (name.startsWith("/") ? name : "/" + name).replaceFirst("/\\z", "");
        String root = device.links().root();
        return path.startsWith(root + "/") ? path.substring(root.length()) : path;
    }

    /** The operator chose the resource for the unit that its model has, so a value in any other would be misread. */
    private JsonNode checked(LwM2mPath path, JsonNode value, String unit) throws Unusable {
        if (value.isNull() || value.isMissingNode()) {
            throw new Unusable("has no plain number, boolean or text at " + path);
        }
        if (!unit.isEmpty()
                && !models.of(device, path).stream()
                        .map(model -> String.valueOf(model.units))
                        .distinct()
                        .toList()
                        .equals(List.of(unit))) {
            throw new Unusable("gives " + path + " in the unit " + unit
                    + "; if that is its kind's, put it in the Units of its model in --lwm2m-models");
        }
        return value;
    }

    /** Version 1.0's JSON is SenML under other labels. With no base name, a name is relative to what was asked for. */
    private JsonNode asSenml(JsonNode old) throws Unusable {
        if (!old.path("e").isArray() || !Set.of("bn", "bt", "e").containsAll(old.propertyNames())) {
            throw new Unusable("has other members than the bn, bt and e of LwM2M's JSON");
        }
        ArrayNode pack = JsonNodeFactory.instance.arrayNode();
        for (JsonNode entry : old.path("e")) {
            if (!entry.isObject() || !OLD_LABELS.keySet().containsAll(entry.propertyNames())) {
                throw new Unusable("has an entry with a member that LwM2M's JSON does not have");
            }
            ObjectNode record = pack.addObject();
            entry.forEachEntry((member, field) -> record.set(OLD_LABELS.get(member), field));
            record.put("bn", entry.path("n").asString("").startsWith("/") ? "" : asked() + "/");
            old.forEachEntry((member, field) -> {
                if (!member.equals("e")) {
                    record.set(member, field);
                }
            });
        }
        return pack;
    }
}
