package org.harbinger.index.placement;

import com.google.protobuf.ByteString;
import org.harbinger.index.metadata.wire.GroupEntry;

/** What a Raft group holds. The order is stored in each replica's descriptor: add at the end. */
public enum GroupRole {
    MAP,
    DIRECTORY,
    SHARD;

    public static GroupRole of(GroupEntry group) {
        return switch (group.getHoldsCase()) {
            case SHARD -> SHARD;
            case DIRECTORY_PARTITION -> DIRECTORY;
            case HOLDS_NOT_SET -> MAP;
        };
    }

    public static GroupRole fromDescriptor(ByteString descriptor) {
        return values()[descriptor.byteAt(0)];
    }

    public ByteString descriptor() {
        return ByteString.copyFrom(new byte[] {(byte) ordinal()});
    }
}
