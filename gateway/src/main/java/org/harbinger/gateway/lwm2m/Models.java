package org.harbinger.gateway.lwm2m;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.leshan.core.LwM2m.LwM2mVersion;
import org.eclipse.leshan.core.model.DDFFileParser;
import org.eclipse.leshan.core.model.InvalidDDFFileException;
import org.eclipse.leshan.core.model.LwM2mCoreObjectVersionRegistry;
import org.eclipse.leshan.core.model.ObjectLoader;
import org.eclipse.leshan.core.model.ObjectModel;
import org.eclipse.leshan.core.model.ResourceModel;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.harbinger.gateway.Unusable;
import org.jspecify.annotations.Nullable;

/** The objects' models. A resource's type can differ between versions, so only that of the version that a device registered is used. */
final class Models {
    private static final LwM2mCoreObjectVersionRegistry CORE = new LwM2mCoreObjectVersionRegistry();

    private record Key(int object, String version) {
        static Key of(ObjectModel model) {
            return new Key(model.id, model.version);
        }
    }

    /** Two makers' private objects can have one id, so a key can have several. */
    private final Map<Key, List<ObjectModel>> models = new HashMap<>();

    /** {@code given} take the place of the standard's own models with their id and version. */
    Models(List<ObjectModel> given) {
        models.putAll(ObjectLoader.loadAllDefault().stream().collect(Collectors.groupingBy(Key::of)));
        models.putAll(given.stream().collect(Collectors.groupingBy(Key::of)));
    }

    static Models in(@Nullable Path folder) throws IOException {
        List<ObjectModel> given = new ArrayList<>();
        try (Stream<Path> files = folder == null ? Stream.empty() : Files.list(folder)) {
            for (Path file : files.filter(path -> path.toString().endsWith(".xml"))
                    .sorted()
                    .toList()) {
                try {
                    given.addAll(new DDFFileParser().parse(file.toFile()));
                } catch (InvalidDDFFileException why) {
                    throw new IOException(file + " is no model of an LwM2M object: " + why.getMessage(), why);
                }
            }
        }
        return new Models(given);
    }

    /** All that may describe the resource, as this device has it. */
    List<ResourceModel> of(Registration device, LwM2mPath resource) {
        return models.getOrDefault(keyOf(device, resource), List.of()).stream()
                .map(model -> model.resources.get(resource.getResourceId()))
                .filter(Objects::nonNull)
                .toList();
    }

    ResourceModel.Type typeOf(Registration device, LwM2mPath resource) throws Unusable {
        List<ResourceModel.Type> types = of(device, resource).stream()
                .map(model -> model.type)
                .distinct()
                .toList();
        if (types.size() == 1) {
            return types.getFirst();
        }
        String version = keyOf(device, resource).version;
        throw new Unusable("does not say of what type " + resource + " is"
                + (version.equals(Links.UNCLEAR_VERSION)
                        ? ", and the device's registration gives that object no clear version"
                        : types.isEmpty()
                                ? "; give the gateway the model of that object's version " + version
                                        + " with --lwm2m-models"
                                : ", and two models of version " + version + " in --lwm2m-models disagree"));
    }

    /** Whether the object has only the instance 0. */
    boolean isSingle(Registration device, LwM2mPath object) {
        List<ObjectModel> found = models.getOrDefault(keyOf(device, object), List.of());
        return !found.isEmpty() && found.stream().noneMatch(model -> model.multiple);
    }

    /** With no version given, an object of the standard's own has that of the device's LwM2M, and any other has 1.0. */
    private static Key keyOf(Registration device, LwM2mPath path) {
        int object = path.getObjectId();
        LwM2mVersion lwm2m = device.isVersion11() ? LwM2mVersion.V1_1 : LwM2mVersion.V1_0;
        return new Key(
                object,
                device.links()
                        .versionOf(object)
                        .orElse(Objects.toString(CORE.getDefaultVersion(object, lwm2m), "1.0")));
    }
}
