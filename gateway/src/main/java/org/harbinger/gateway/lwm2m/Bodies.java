package org.harbinger.gateway.lwm2m;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.DoubleStream;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.harbinger.gateway.Device;
import org.harbinger.gateway.DeviceLink.Answer;
import org.harbinger.gateway.DeviceLink.Answers;
import org.harbinger.gateway.JsonValues;
import org.harbinger.gateway.Senml;
import org.harbinger.gateway.Unusable;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes what a device answered for one sensor as JSON, in which each resource's path is its JSON Pointer. The rules for every other
 * device's reply then apply to it. Each sensor has the time of its own resources, and the oldest of those counts.
 */
record Bodies(Question question, List<Sample> samples) implements Answers {
    static final String NOT_ASKED = "the reply is to a request for other resources";

    @Override
    public Answer of(Device row) {
        try {
            return question.covers(row) ? write(row) : Answer.flawed(NOT_ASKED);
        } catch (Unusable why) {
            return Answer.garbled(why);
        }
    }

    boolean hasAnyOf(List<LwM2mPath> resources) {
        return samples.stream().anyMatch(sample -> resources.stream().anyMatch(sample.path()::startWith));
    }

    private Answer write(Device row) throws Unusable {
        ObjectNode root = JsonMapper.shared().createObjectNode();
        DoubleStream.Builder stated = DoubleStream.builder();
        for (LwM2mPath path : ListedDevice.resourcesOf(row.format())) {
            Sample sample = newestAt(path);
            if (sample != null) {
                put(root, JsonPointer.compile(path.toString()), sample.value().decode());
                stated.add(sample.seconds());
            }
        }
        double[] times = stated.build().toArray();
        DoubleStream.of(times)
                .boxed()
                .flatMapToLong(time -> Senml.unixMillis(time).stream())
                .min()
                .ifPresent(dateMillis -> {
                    JsonPointer declared = row.format().timePath();
                    if (declared == null
                            || JsonValues.unixMillis(root.at(declared)).orElse(0) > dateMillis) {
                        put(
                                root,
                                declared == null ? JsonPointer.compile("/time") : declared,
                                root.numberNode(dateMillis));
                    }
                });
        OptionalLong ageMillis = Senml.ageMillis(DoubleStream.of(times).min().orElse(0));
        return new Answer(JsonMapper.shared().writeValueAsBytes(root), ageMillis);
    }

    /** Null if the device was asked for it and left it out, which a resource for errors may mean to do. */
    private @Nullable Sample newestAt(LwM2mPath path) throws Unusable {
        List<Sample> found = samples.stream()
                .filter(sample -> sample.path().startWith(path) || path.startWith(sample.path()))
                .sorted(Comparator.comparingDouble(Sample::seconds).reversed())
                .toList();
        if (found.isEmpty()) {
            return null;
        }
        if (!found.stream().allMatch(sample -> sample.path().equals(path))) {
            throw new Unusable(
                    path.isResource()
                            ? "has instances of " + path + "; name one, as in " + path + "/0"
                            : "has no instances of " + path.toResourcePath() + "; name the resource itself");
        }
        Sample newest = found.getFirst();
        if (found.size() > 1
                && (found.get(1).seconds() == newest.seconds()
                        || (newest.seconds() > 0 && found.getLast().seconds() <= 0))) {
            throw new Unusable("has several values for " + path + ", and does not show which is the latest");
        }
        return newest;
    }

    private static void put(ObjectNode root, JsonPointer path, JsonNode value) {
        ObjectNode holder = root;
        JsonPointer rest = path;
        for (; !rest.tail().matches(); rest = rest.tail()) {
            holder = holder.withObjectProperty(rest.getMatchingProperty());
        }
        holder.set(rest.getMatchingProperty(), value);
    }
}
