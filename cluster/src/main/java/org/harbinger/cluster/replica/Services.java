package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.ClusterException.Reason;

/** Replication's own {@link Rpc} services. */
final class Services {
    static final int BATCH = 1;
    static final int LEADER = 2;
    static final int CREATE = 3;
    static final int RECOVER = 4;
    static final int CHUNK = 5;
    static final int READS = 6;

    private Services() {}

    static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException malformed) {
            throw new ClusterException(Reason.FAILED, "malformed message: " + malformed.getMessage());
        }
    }
}
