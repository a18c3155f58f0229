package org.harbinger.gateway.lwm2m;

import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.eclipse.leshan.core.node.LwM2mMultipleResource;
import org.eclipse.leshan.core.node.LwM2mNode;
import org.eclipse.leshan.core.node.LwM2mObject;
import org.eclipse.leshan.core.node.LwM2mObjectInstance;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.eclipse.leshan.core.node.LwM2mResourceInstance;
import org.eclipse.leshan.core.node.LwM2mSingleResource;
import org.eclipse.leshan.core.node.TimestampedLwM2mNode;
import org.eclipse.leshan.core.response.ReadResponse;
import org.harbinger.gateway.DeviceLink.Answer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes what a device answered as JSON, in which each resource's path is its JSON Pointer. The rules for every other device's reply
 * then apply to it.
 */
final class Bodies {
    private Bodies() {}

    static Answer of(Map<LwM2mPath, @Nullable LwM2mNode> nodes, List<LwM2mPath> wanted) {
        return write(JsonMapper.shared().createObjectNode(), nodes, wanted);
    }

    /** SenML may give the time of a stored value. */
    static Answer of(LwM2mPath path, ReadResponse response, List<LwM2mPath> wanted) {
        ObjectNode root = JsonMapper.shared().createObjectNode();
        TimestampedLwM2mNode node = response.getTimestampedLwM2mNode();
        if (node != null && node.isTimestamped()) {
            root.put("time", node.getTimestamp().toString());
        }
        return write(root, Map.of(path, response.getContent()), wanted);
    }

    private static Answer write(ObjectNode root, Map<LwM2mPath, @Nullable LwM2mNode> nodes, List<LwM2mPath> wanted) {
        Map<LwM2mPath, Object> values = new HashMap<>();
        nodes.forEach((path, node) -> collect(path, node, values));
        for (LwM2mPath path : wanted) {
            Object value = values.get(path);
            if (value instanceof byte[]) {
                return Answer.flawed("the reply does not say of what type " + path
                        + " is; give the gateway that object's model with --lwm2m-models");
            }
            if (value != null) {
                JsonPointer pointer = JsonPointer.compile(path.toString());
                ObjectNode holder = root;
                for (; !pointer.tail().matches(); pointer = pointer.tail()) {
                    holder = holder.withObjectProperty(pointer.getMatchingProperty());
                }
                put(holder, pointer.getMatchingProperty(), value);
            }
        }
        return new Answer(JsonMapper.shared().writeValueAsBytes(root), OptionalLong.empty());
    }

    @SuppressWarnings("JavaUtilDate") // Leshan's type for a time.
    private static void put(ObjectNode holder, String name, Object value) {
        switch (value) {
            case Boolean flag -> holder.put(name, flag);
            case Number number -> holder.put(name, number.doubleValue());
            case Date time -> holder.put(name, time.toInstant().toString());
            default -> holder.put(name, value.toString());
        }
    }

    private static void collect(LwM2mPath path, @Nullable LwM2mNode node, Map<LwM2mPath, Object> values) {
        switch (node) {
            case LwM2mObject object ->
                object.getInstances().forEach((id, part) -> collect(path.append(id), part, values));
            case LwM2mObjectInstance instance ->
                instance.getResources().forEach((id, part) -> collect(path.append(id), part, values));
            case LwM2mMultipleResource several ->
                several.getInstances().forEach((id, part) -> collect(path.append(id), part, values));
            case LwM2mSingleResource single -> values.put(path, single.getValue());
            case LwM2mResourceInstance one -> values.put(path, one.getValue());
            case null, default -> {}
        }
    }
}
