package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushSender;

/** The leader's last look at the keys and tokens of pushes, which may have been on their way to it for any time. */
final class PushSenders {
    private PushSenders() {}

    /**
     * Gives the command to log. A push whose secret has ended becomes one for no sensor. Its server is then told to try again, and
     * judges it anew. Metadata that is no newer than the sender's says nothing, since it may lack a new key.
     */
    static ByteString withoutRevoked(ByteString bytes, Topology metadata) {
        if (!bytes.startsWith(Pushes.OBSERVE_TAG)) {
            return bytes;
        }
        Observe.Builder observe = Futures.parse(Command.parser(), bytes).getObserve().toBuilder();
        int from = 0;
        for (PushSender sender : observe.getSendersList()) {
            if (metadata.version() > observe.getJudgedByVersion() && hasEnded(sender.getSecretHash(), metadata)) {
                for (int i = from; i < from + sender.getPushes(); i++) {
                    observe.setPushes(i, Push.getDefaultInstance());
                }
            }
            from += sender.getPushes();
        }
        return Command.newBuilder()
                .setObserve(observe.clearSenders().clearJudgedByVersion())
                .build()
                .toByteString();
    }

    private static boolean hasEnded(String secretHash, Topology metadata) {
        return !secretHash.isEmpty()
                && !secretHash.equals(metadata.operatorTokenHash())
                && metadata.keyWithHash(secretHash) == null;
    }
}
