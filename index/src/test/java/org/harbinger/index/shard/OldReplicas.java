package org.harbinger.index.shard;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Makes a replica look as one of an earlier release does when it is first opened. */
public final class OldReplicas {
    private OldReplicas() {}

    /** Restores it from a snapshot of itself that has only the fields of aa481e6. */
    public static void reloadAsReleased(ShardMachine shard) {
        try {
            ByteArrayOutputStream saved = new ByteArrayOutputStream();
            shard.snapshot().writeTo(saved);
            ShardImage image = ShardImage.read(new ByteArrayInputStream(saved.toByteArray()));
            var header =
                    image.header().toBuilder().clearCompared().clearFenceRows().addAllFences(image.fences());
            shard.restore(new ShardImage(header.build(), image.rows(), List.of())
                    .toBytes()
                    .newInput());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
