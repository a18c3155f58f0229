package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushSender;
import org.harbinger.index.shard.wire.UploadKindModel;
import org.harbinger.index.shard.wire.UploadModels;
import org.harbinger.index.shard.wire.Uploader;
import org.jspecify.annotations.Nullable;

/**
 * The leader's last look at the keys and tokens of pushes and models, which may have been on their way to it for any time.
 *
 * @param metadata the copy of the leader's server
 * @param leastVersion a secret may have ended in this version of the metadata, so no older copy can vouch for one
 */
record Senders(Topology metadata, long leastVersion) {
    private static final List<ByteString> UPLOAD_TAGS = Stream.of(
                    Command.newBuilder().setUploadModels(UploadModels.getDefaultInstance()),
                    Command.newBuilder().setUploadKindModel(UploadKindModel.getDefaultInstance()))
            .map(command -> command.build().toByteString().substring(0, 1))
            .toList();

    /** Gives the command to log, or null. Whatever is left out is tried again by its server, which judges it anew. */
    @Nullable
    ByteString withoutRevoked(ByteString bytes) {
        if (bytes.startsWith(Pushes.OBSERVE_TAG)) {
            return withoutRevoked(Futures.parse(Command.parser(), bytes).getObserve().toBuilder());
        }
        if (UPLOAD_TAGS.stream().noneMatch(bytes::startsWith)) {
            return bytes;
        }
        Command upload = Futures.parse(Command.parser(), bytes);
        Uploader uploader = upload.getUploader();
        return mayHaveEnded(uploader.getTokenHash(), uploader.getJudgedByVersion())
                ? null
                : upload.toBuilder().clearUploader().build().toByteString();
    }

    /** An entry has the pushes of many senders, so one that is left out becomes a push for no sensor. */
    private ByteString withoutRevoked(Observe.Builder observe) {
        int from = 0;
        for (PushSender sender : observe.getSendersList()) {
            if (mayHaveEnded(sender.getSecretHash(), observe.getJudgedByVersion())) {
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

    /** Metadata that is no newer than the sender's says nothing, since it may lack a new key. */
    private boolean mayHaveEnded(String secretHash, long judgedByVersion) {
        if (secretHash.isEmpty()) {
            return false;
        }
        if (Math.max(metadata.version(), judgedByVersion) < leastVersion) {
            return true;
        }
        return metadata.version() > judgedByVersion
                && !secretHash.equals(metadata.operatorTokenHash())
                && metadata.keyWithHash(secretHash) == null;
    }
}
