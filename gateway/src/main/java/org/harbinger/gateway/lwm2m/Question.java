package org.harbinger.gateway.lwm2m;

import com.upokecenter.cbor.CBORObject;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.californium.core.coap.MediaTypeRegistry;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.harbinger.gateway.Device;
import tools.jackson.databind.json.JsonMapper;

/**
 * One request for resources.
 *
 * @param paths what is asked for, which is one path unless it is a Read-Composite
 * @param format of the reply, or {@link MediaTypeRegistry#UNDEFINED} to leave that to the device
 * @param namePrefix goes before each name in a Read-Composite
 */
record Question(List<LwM2mPath> paths, boolean isComposite, int format, String namePrefix) {
    private static final int MOST_PAYLOAD_BYTES = 1_024;

    /** A Read of the one resource, instance or object that holds them all. Empty if they are in several objects. */
    static Optional<Question> read(Registration device, List<LwM2mPath> resources) {
        LwM2mPath first = resources.getFirst();
        // SenML says of what type each value is. The older formats need the object's model.
        int format = device.links().senmlFormats().stream().findFirst().orElse(MediaTypeRegistry.UNDEFINED);
        // Version 1.0 cannot read one instance of a resource.
        return Stream.of(first.toResourcePath(), first.toObjectInstancePath(), first.toObjectPath())
                .filter(path -> resources.stream().allMatch(resource -> resource.startWith(path)))
                .findFirst()
                .map(path -> new Question(List.of(path), false, format, ""));
    }

    /**
     * The forms of Read-Composite that the device may know, the likeliest first. A device need not say which SenML it has, and
     * version 1.1 does not say whether names begin with the alternate path.
     */
    static List<Question> composites(Registration device, List<LwM2mPath> resources) {
        if (!device.isVersion11() || resources.size() == 1) {
            return List.of();
        }
        List<Integer> offered = device.links().senmlFormats();
        Stream<Integer> formats = offered.isEmpty()
                ? Stream.of(MediaTypeRegistry.APPLICATION_SENML_CBOR, MediaTypeRegistry.APPLICATION_SENML_JSON)
                : offered.stream().limit(1);
        return formats.flatMap(format -> Stream.of(device.links().root(), "")
                        .distinct()
                        .map(prefix -> new Question(resources, true, format, prefix)))
                .filter(question -> question.names().length <= MOST_PAYLOAD_BYTES)
                .toList();
    }

    boolean covers(LwM2mPath resource) {
        return paths.stream().anyMatch(resource::startWith);
    }

    boolean covers(Device row) {
        return ListedDevice.resourcesOf(row.format()).stream().allMatch(this::covers);
    }

    Request request(String root) {
        Request request = isComposite ? Request.newFetch() : Request.newGet();
        Stream.of((isComposite ? root : root + paths.getFirst()).split("/"))
                .skip(1)
                .forEach(request.getOptions()::addUriPath);
        if (format != MediaTypeRegistry.UNDEFINED) {
            request.getOptions().setAccept(format);
        }
        if (isComposite) {
            request.setPayload(names()).getOptions().setContentFormat(format);
        }
        return request;
    }

    private byte[] names() {
        Stream<String> names = paths.stream().map(path -> namePrefix + path);
        if (format == MediaTypeRegistry.APPLICATION_SENML_JSON) {
            return JsonMapper.shared()
                    .writeValueAsBytes(names.map(name -> Map.of("n", name)).toList());
        }
        CBORObject records = CBORObject.NewArray();
        names.forEach(name -> records.Add(CBORObject.NewMap().Add(0, name)));
        return records.EncodeToBytes();
    }
}
