package org.harbinger.gateway.lwm2m;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.leshan.core.LwM2m.LwM2mVersion;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.eclipse.leshan.core.request.ContentFormat;
import org.eclipse.leshan.core.request.DownlinkRequest;
import org.eclipse.leshan.core.request.ReadCompositeRequest;
import org.eclipse.leshan.core.request.ReadRequest;
import org.eclipse.leshan.server.registration.Registration;

/** The ways to ask a device for resources in one request, the best first. A device that refuses one is asked in the next from then on. */
enum Way {
    /** Read-Composite, which is optional since LwM2M 1.1, for the resources of all its sensors. */
    COMPOSITE,
    /** A Read of the one resource, instance or object that holds those of all its sensors. */
    ENCLOSING,
    /** The same, for one sensor's alone. */
    OWN;

    /** The first way from this one on that can ask this device. */
    Way orLater(Registration registration, List<LwM2mPath> resources) {
        if (this == COMPOSITE
                && resources.size() > 1
                && !registration.getLwM2mVersion().olderThan(LwM2mVersion.V1_1)) {
            return COMPOSITE;
        }
        return this != OWN && enclosing(resources).isPresent() ? ENCLOSING : OWN;
    }

    Way next() {
        return this == COMPOSITE ? ENCLOSING : OWN;
    }

    /** Empty if they are in several objects, which only a composite read can span. */
    Optional<DownlinkRequest<?>> request(Registration registration, List<LwM2mPath> resources) {
        // SenML says of what type each value is. The older formats need the object's model.
        Optional<ContentFormat> senml = Stream.of(ContentFormat.SENML_CBOR, ContentFormat.SENML_JSON)
                .filter(registration.getSupportedContentFormats()::contains)
                .findFirst();
        if (this == COMPOSITE) {
            ContentFormat format = senml.orElse(ContentFormat.SENML_CBOR);
            return Optional.of(new ReadCompositeRequest(resources, format, format, null));
        }
        return enclosing(resources).map(path -> new ReadRequest(senml.orElse(null), path.toString()));
    }

    private static Optional<LwM2mPath> enclosing(List<LwM2mPath> resources) {
        LwM2mPath first = resources.getFirst();
        // Version 1.0 cannot read one instance of a resource.
        return Stream.of(first.toResourcePath(), first.toObjectInstancePath(), first.toObjectPath())
                .filter(path -> resources.stream().allMatch(resource -> resource.startWith(path)))
                .findFirst();
    }
}
