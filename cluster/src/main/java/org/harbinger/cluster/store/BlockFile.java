package org.harbinger.cluster.store;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that grows by one durable block at a time. For one thread at a time. */
final class BlockFile {
    private static final Logger LOG = LoggerFactory.getLogger(BlockFile.class);

    private final Disk disk;
    private final String name;
    private final long segment;
    private long durableBytes;
    private @Nullable AppendFile file;

    BlockFile(Disk disk, String name, long segment, long durableBytes) {
        this.disk = disk;
        this.name = name;
        this.segment = segment;
        this.durableBytes = durableBytes;
    }

    long durableBytes() {
        return durableBytes;
    }

    /** Writes and syncs a block. After a failure, {@link #close} and call this again, which writes over what was left. */
    CompletableFuture<Void> append(MessageLite block) throws IOException {
        if (file == null) {
            file = disk.append(name);
            file.truncate(durableBytes);
        }
        file.write(Blocks.encode(block, segment, durableBytes));
        return file.sync();
    }

    void noteDurable(MessageLite block) {
        durableBytes += Blocks.HEADER_BYTES + block.getSerializedSize();
    }

    void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException failure) {
            LOG.warn("{} did not close cleanly: {}", name, failure.toString());
        }
        file = null;
    }
}
