package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.harbinger.cluster.wire.Batch;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.Standing;

/**
 * What a server says to another cluster that has a server of its name at its address: that it has none of that cluster's
 * replicas. The folder that had them has been replaced, so they go on as after a lost disk, and do not wait for it.
 */
public final class Strangers {
    private Strangers() {}

    /** The message to send back for the same service; empty for none. */
    public static ByteString answer(int service, ByteString message) {
        Batch.Builder answers = Batch.newBuilder();
        for (Envelope in : service == Services.BATCH ? envelopes(message) : List.<Envelope>of()) {
            if (in.getSurvey() != 0) {
                answers.addEnvelopes(
                        Messages.replyTo(in).setStanding(Standing.newBuilder().setNonce(in.getSurvey())));
            }
        }
        return answers.build().toByteString();
    }

    private static List<Envelope> envelopes(ByteString message) {
        try {
            return Batch.parseFrom(message).getEnvelopesList();
        } catch (InvalidProtocolBufferException malformed) {
            return List.of();
        }
    }
}
