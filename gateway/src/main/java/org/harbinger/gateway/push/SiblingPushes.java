package org.harbinger.gateway.push;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pushes the values that a device's reply holds for its other sensors. They are a gift, so nothing that goes wrong with them may stop
 * the gateway from reading devices. Thread-safe, and it never blocks.
 */
public final class SiblingPushes implements Consumer<PushedReading> {
    private static final Logger LOG = LoggerFactory.getLogger(SiblingPushes.class);

    private final AtomicBoolean warned = new AtomicBoolean();
    private volatile @Nullable PushQueue queue;

    /** Call it once, if the gateway has a key. */
    public void start(Uploader uploader) {
        PushQueue made = new PushQueue(uploader);
        queue = made;
        Thread.ofPlatform().daemon().name("pushes").start(() -> drain(made));
    }

    @Override
    public void accept(PushedReading reading) {
        PushQueue open = queue;
        if (open != null) {
            open.add(new Uploader.Entry(reading, "A value in a shared reply"));
        } else if (!warned.getAndSet(true)) {
            LOG.warn(
                    "A reply's values for other sensors, such as {}, are not used. Set HARBINGER_API_KEY to a key that was made with --push",
                    reading.id());
        }
    }

    private void drain(PushQueue open) {
        try {
            open.run();
        } catch (Refusal | InterruptedException why) {
            queue = null;
            LOG.warn("Stopped pushing: {}", why.getMessage());
        }
    }
}
