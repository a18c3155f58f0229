package org.harbinger.index.shard;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.index.shard.old.HeldArm;

/** Makes a replica look as one of an earlier release does when it is first opened. */
public final class OldReplicas {
    private OldReplicas() {}

    /** Restores it from a snapshot of itself that has only the fields of aa481e6. */
    public static void reloadAsReleased(ShardMachine shard) {
        try {
            ByteArrayOutputStream saved = new ByteArrayOutputStream();
            shard.snapshot().writeTo(saved);
            ShardImage image = ShardImage.read(new ByteArrayInputStream(saved.toByteArray()));
            var header = image.header().toBuilder()
                    .clearRulesVersion()
                    .clearCompared()
                    .clearFenceRows()
                    .addAllFences(image.fences());
            shard.restore(new ShardImage(header.build(), image.rows(), List.of())
                    .toBytes()
                    .newInput());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The arms that a replica of 0.4.0 in its place would know of. */
    public static List<HeldArm> arms(ShardMachine shard) throws IOException {
        ByteArrayOutputStream saved = new ByteArrayOutputStream();
        shard.snapshot().writeTo(saved);
        ShardState state =
                ShardImage.read(new ByteArrayInputStream(saved.toByteArray())).toState(new SplittableRandom(1), 0);
        return IntStream.range(0, state.table.slots())
                .filter(state.table::isLive)
                .mapToObj(state.arms::get)
                .filter(Objects::nonNull)
                .toList();
    }
}
