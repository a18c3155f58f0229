package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.harbinger.cluster.StateMachine;
import org.harbinger.index.shard.wire.Activate;
import org.harbinger.index.shard.wire.Adopt;
import org.harbinger.index.shard.wire.Applied;
import org.harbinger.index.shard.wire.AppliedOrBuilder;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Piece;
import org.harbinger.index.shard.wire.RowStatus;
import org.harbinger.index.shard.wire.Seal;
import org.harbinger.index.shard.wire.ShardInfo;
import org.harbinger.index.shard.wire.Successor;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A replica's side of a split, and a donor's side of a merge. Each step copies half a shard, which on the loop would hold up the reads of every group
 * there. So each copy is made in the background, and only a command that cannot wait for one makes it on the loop.
 * Either way the state is the same. For the group's loop.
 */
final class Splitting {
    private final ShardContext context;
    private final Loop loop;
    private final Consumer<ShardState> takeOver;

    /** On the parent: what it will keep. */
    private @Nullable Rebuild remainder;

    /** On the parent's leader: what the child will adopt. The sealed range does not change, so it outlasts a rebuild. */
    private @Nullable OutgoingImage handover;

    /** On the child: as much of its image as the log has given it. */
    private Piece arriving = Piece.getDefaultInstance();

    /** On the child: an image that the log has given it, and that is still being built. */
    private @Nullable ByteString adopted;

    Splitting(ShardContext context, Loop loop, Consumer<ShardState> takeOver) {
        this.context = context;
        this.loop = loop;
        this.takeOver = takeOver;
    }

    /** Call after each command. */
    void applied(Command command, AppliedOrBuilder result) {
        if (remainder != null && staysBelowTheSeal(command, result)) {
            remainder.follow(command);
        } else if (!command.hasSeal()) {
            remainder = null;
            handover = Rebuild.canFollow(command) || isNotice(command) ? handover : null;
        }
    }

    /** A write that names a sensor of the sealed range is refused here, but might not be by the remainder, which lacks that sensor. */
    private static boolean staysBelowTheSeal(Command command, AppliedOrBuilder result) {
        return command.hasContacts()
                || command.hasObserve()
                || (Registrar.takes(command)
                        && result.getRowsList().stream()
                                .noneMatch(row -> row.getStatus() == RowStatus.ROW_STATUS_WRONG_SHARD
                                        || row.getOvertakenBy() != 0));
    }

    /** Its sender repeats it until the child has had its own, so to start the image again would hold up both. */
    private static boolean isNotice(Command command) {
        return command.hasOpen() || command.getDistrust().getCautious();
    }

    /** Seals the range from a cell up. A leader gives pieces of its image once that is ready, so seal until it does. */
    void seal(ShardState parent, Seal seal, boolean leading, Applied.Builder result) {
        long atCell = seal.getAtCell();
        long toCell = parent.contents.toCell();
        long fromCell = parent.contents.fromCell();
        boolean fits = seal.getWhole()
                ? atCell == fromCell && atCell < parent.writableToCell && !parent.time.getHasUnrecordedMoves()
                : parent.writableToCell == toCell && fromCell < atCell && atCell < toCell;
        if (fits && !parent.time.hasAbsorbing()) {
            parent.setWritableToCell(atCell);
            handover = null;
            remainder = new Rebuild(context, loop, captureBelow(parent, atCell), _ -> {});
        }
        if (!leading || !isSealedAt(parent, atCell)) {
            return;
        }
        if (handover == null) {
            handover = new OutgoingImage(context, ShardImage.childOf(parent, atCell));
        }
        Piece piece = handover.piece(seal.getWanted(), context.clock().monotonicNanos());
        // A Drop that found the remainder unfinished would build it on the loop. Followers began theirs at the same
        // time.
        if (piece != null && (remainder == null || remainder.built() != null)) {
            result.setPiece(piece);
        }
    }

    /** Housekeeping. */
    void tend() {
        if (handover != null && handover.isIdle(context.clock().monotonicNanos())) {
            handover = null;
        }
    }

    /** Call when the replica begins or ceases to lead. */
    void leadershipChanged() {
        handover = null;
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

    /** Adds what {@link #activate} needs to the result of a drop. */
    static Applied.Builder tellChild(ShardState parent, Applied.Builder result) {
        result.setFeedStamp(parent.feed.clock());
        return parent.time.hasSteps() ? result.setSteps(parent.time.getSteps()) : result;
    }

    static void activate(ShardState child, Activate activate) {
        if (child.awaitsActivation) {
            child.table.publish(Math.max(child.table.change(), activate.getParentChange()));
            child.awaitsActivation = false;
            child.writableToCell = child.contents.toCell();
            child.feed.follow(activate.getFeedStamp());
            Misdating.catchUp(child, activate.getParentSteps());
        }
    }

    /** For a group that has no state yet. */
    void adopt(Adopt adopt, Applied.Builder result) {
        if (adopted != null) {
            return;
        }
        if (!adopt.hasPiece()) {
            if (!adopt.getState().isEmpty()) {
                build(adopt.getState());
            }
            return;
        }
        Piece piece = adopt.getPiece();
        ByteString held = arriving.getBytes();
        if (piece.getImage() != arriving.getImage() && piece.getOffset() == 0) {
            arriving = piece;
        } else if (piece.getImage() == arriving.getImage() && piece.getOffset() == held.size()) {
            arriving =
                    arriving.toBuilder().setBytes(held.concat(piece.getBytes())).build();
        }
        int size = arriving.getBytes().size();
        if (size > 0 && size == arriving.getImageBytes()) {
            build(arriving.getBytes());
        } else {
            result.setPiece(Piece.newBuilder().setImage(arriving.getImage()).setOffset(size));
        }
    }

    /** Of a group that has no state yet. */
    StateMachine.Snapshot snapshot() {
        if (adopted != null) {
            return adopted::writeTo;
        }
        return arriving.getBytes().isEmpty() ? _ -> {} : ShardImage.partOf(arriving)::writeTo;
    }

    /** Goes on from a {@link #snapshot} of some pieces. */
    void resume(Piece held) {
        abandon();
        arriving = held;
    }

    private void build(ByteString image) {
        arriving = Piece.getDefaultInstance();
        adopted = image;
        new Rebuild(context, loop, () -> ShardImage.of(image), done -> {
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
        arriving = Piece.getDefaultInstance();
        adopted = null;
    }

    private static boolean isSealedAt(ShardState parent, long atCell) {
        return !parent.awaitsActivation
                && !parent.time.hasAbsorbing()
                && atCell == parent.writableToCell
                && atCell < parent.contents.toCell();
    }

    private static Supplier<ShardImage> captureBelow(ShardState parent, long atCell) {
        ShardInfo range = parent.info().toBuilder().setToCell(atCell).build();
        return ShardImage.capture(parent, range, parent.contents.oldestChange());
    }

    private ShardState buildNow(ShardImage image) {
        return image.toState(context.host().newRandom(), context.clock().monotonicNanos());
    }
}
