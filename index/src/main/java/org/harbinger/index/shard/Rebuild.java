package org.harbinger.index.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.harbinger.index.shard.old.Comparison;
import org.harbinger.index.shard.old.ModelComparison;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A state that is built from an image in the background. The commands that the shard applies meanwhile are applied to it
 * too, so it can take over unchanged. After one that it {@linkplain #canFollow cannot follow}, its owner must drop it. For the group's loop.
 */
final class Rebuild {
    private final List<Command> missed = new ArrayList<>();
    private final Clock clock;
    private @Nullable ShardState built;
    private CompletableFuture<Void> primed = new CompletableFuture<>();

    /** Starts the work. {@code onBuilt} runs on the loop, even if this has been dropped. */
    Rebuild(ShardContext context, Loop loop, Supplier<ShardImage> image, Consumer<Rebuild> onBuilt) {
        clock = context.clock();
        RandomGenerator random = context.host().newRandom();
        long nowNanos = clock.monotonicNanos();
        context.host().background().execute(() -> {
            ShardState state = image.get().toState(random, nowNanos);
            loop.execute(() -> {
                built = state;
                missed.forEach(this::follow);
                missed.clear();
                primed = ForecastPriming.start(context, state);
                onBuilt.accept(this);
            });
        });
    }

    static boolean canFollow(Command command) {
        return command.hasContacts() || command.hasObserve() || command.hasCompare() || Registrar.takes(command);
    }

    void follow(Command command) {
        if (built == null) {
            missed.add(command);
        } else if (command.hasContacts()) {
            Accounts.apply(built, command.getContacts(), (_, _) -> {});
        } else if (command.hasObserve()) {
            Pushes.apply(built, command.getObserve());
        } else if (command.hasCompare()) {
            Comparison.take(built, command.getCompare());
            ModelComparison.take(built, command.getCompare());
        } else {
            new Registrar(built, clock.monotonicNanos()).apply(command);
        }
    }

    /** Completes, on any thread, when searches will find the state warm. Ask once it is built. */
    CompletableFuture<Void> primed() {
        return primed;
    }

    /** Null until it is ready. */
    @Nullable
    ShardState built() {
        return built;
    }
}
