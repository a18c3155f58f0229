package org.harbinger.index.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A state that is built from an image in the background. The contacts that the shard applies meanwhile are applied to it
 * too, so it can take over unchanged. After any other command its owner must drop it. For the group's loop.
 */
final class Rebuild {
    private final List<Contacts> missed = new ArrayList<>();
    private @Nullable ShardState built;

    /** Starts the work. {@code onBuilt} runs on the loop, even if this has been dropped. */
    Rebuild(Shards shards, Loop loop, Supplier<ShardImage> image, Consumer<Rebuild> onBuilt) {
        RandomGenerator random = shards.host().newRandom();
        long nowNanos = shards.clock().monotonicNanos();
        shards.host().background().execute(() -> {
            ShardState state = image.get().toState(random, nowNanos);
            loop.execute(() -> {
                built = state;
                missed.forEach(this::follow);
                missed.clear();
                onBuilt.accept(this);
            });
        });
    }

    void follow(Contacts entry) {
        if (built == null) {
            missed.add(entry);
        } else {
            Accounts.apply(built, entry, (_, _) -> {});
        }
    }

    /** Null until it is ready. */
    @Nullable
    ShardState built() {
        return built;
    }
}
