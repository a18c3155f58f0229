package org.harbinger.api;

import org.jspecify.annotations.Nullable;

/** How a server writes a draft under {@code same_gateway}: it is refused if its id belongs to another gateway's sensor. */
public record SameGateway(SensorDraft draft) implements SensorWrite {
    public static final String PARAMETER = "same_gateway";

    @Override
    public String id() {
        return draft.id();
    }

    @Override
    public String kind() {
        return draft.kind();
    }

    @Override
    public String gateway() {
        return draft.gateway();
    }

    @Override
    public @Nullable String device() {
        return draft.device();
    }

    @Override
    public Sensor over(@Nullable Sensor registered) {
        if (registered != null && !registered.gateway().equals(gateway())) {
            throw new Refusal(Refusal.Code.CONFLICT, PARAMETER, "id belongs to a sensor of another gateway");
        }
        return draft.over(registered);
    }
}
