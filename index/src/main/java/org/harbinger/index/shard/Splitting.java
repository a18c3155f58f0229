package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.ShardInfo;
import org.harbinger.index.shard.wire.Successor;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A replica's side of a split. Each step copies half a shard, which on the loop would hold up the reads of every group
 * there. So each copy is made in the background, and only a command that cannot wait for one makes it on the loop.
 * Either way the state is the same. For the group's loop.
 */
final class Splitting {
    private final Shards shards;
    private final Loop loop;
    private final Consumer<ShardState> takeOver;

    /** On the parent: what it will keep. */
    private @Nullable Rebuild remainder;

    /** On the parent's leader: what the child will adopt. */
    private @Nullable CompletableFuture<ByteString> handover;

    /** On the child: an image that the log has given it, and that is still being built. */
    private @Nullable ByteString adopted;

    Splitting(Shards shards, Loop loop, Consumer<ShardState> takeOver) {
        this.shards = shards;
        this.loop = loop;
        this.takeOver = takeOver;
    }

    /** Call after each command. */
    void applied(Command command) {
        if (remainder != null && command.hasContacts()) {
            remainder.follow(command.getContacts());
        } else if (!command.hasSeal()) {
            remainder = null;
        }
    }

    /** Seals the range from {@code atCell} up. A leader gives its image once that is ready, so seal until it does. */
    ByteString seal(ShardState parent, long atCell, boolean leading) {
        long toCell = parent.contents.toCell();
        if (parent.writableToCell == toCell && parent.contents.fromCell() < atCell && atCell < toCell) {
            parent.writableToCell = atCell;
            remainder = new Rebuild(shards, loop, captureBelow(parent, atCell), _ -> {});
        }
        if (!leading || !isSealedAt(parent, atCell)) {
            return ByteString.EMPTY;
        }
        if (handover == null) {
            Supplier<ShardImage> child = ShardImage.childOf(parent, atCell);
            CompletableFuture<ByteString> making = new CompletableFuture<>();
            shards.host().background().execute(() -> making.complete(child.get().toBytes()));
            handover = making;
        }
        ByteString image = handover.getNow(ByteString.EMPTY);
        handover = image.isEmpty() ? handover : null;
        return image;
    }

    void drop(ShardState parent, Successor successor) {
        long atCell = successor.getFromCell();
        if (isSealedAt(parent, atCell)) {
            ShardState kept = remainder == null ? null : remainder.built();
            if (kept == null) {
                kept = buildNow(captureBelow(parent, atCell).get());
            }
            kept.addSuccessor(successor);
            takeOver.accept(kept);
        }
    }

    void adopt(ByteString image) {
        adopted = image;
        new Rebuild(shards, loop, () -> ShardImage.of(image), done -> {
            ShardState built = done.built();
            if (adopted != null && built != null) {
                takeOver.accept(built);
            }
        });
    }

    /** Call before anything that depends on the state that the log has led to. */
    void finishAdopting() {
        if (adopted != null) {
            takeOver.accept(buildNow(ShardImage.of(adopted)));
        }
    }

    /** The replica has another state now, or is closed. */
    void abandon() {
        remainder = null;
        handover = null;
        adopted = null;
    }

    private static boolean isSealedAt(ShardState parent, long atCell) {
        return !parent.awaitsActivation && atCell == parent.writableToCell && atCell < parent.contents.toCell();
    }

    private static Supplier<ShardImage> captureBelow(ShardState parent, long atCell) {
        ShardInfo range = parent.info().toBuilder().setToCell(atCell).build();
        return ShardImage.capture(parent, range, parent.contents.oldestChange());
    }

    private ShardState buildNow(ShardImage image) {
        return image.toState(shards.host().newRandom(), shards.clock().monotonicNanos());
    }
}
