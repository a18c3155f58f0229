package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import org.harbinger.api.Kind;

/** What all sensors of a kind share: the network, the rhythm, and whether they were learnt from history. */
record KindModel(NeuralNet network, Rhythm rhythm, boolean trained) {
    private static final float LARGEST_WEIGHT = 1000;

    // The bits of its first byte.
    private static final int TRAINED = 1;
    private static final int LEARNT = 2;

    static KindModel untrained(Kind kind) {
        return new KindModel(Predictor.untrained(kind, 0), Rhythm.NONE, false);
    }

    /** Refuses bytes that are damaged, or are no model of this kind. */
    static KindModel decode(Kind kind, byte[] bytes) {
        Envelope envelope = Envelope.KIND_MODEL;
        ByteBuffer in = envelope.open(kind.family(), bytes);
        NeuralNet network = new NeuralNet(Predictor.widths(kind));
        envelope.require(in.remaining() == 1 + network.bytes() + Rhythm.BYTES, "has the wrong length");
        boolean trained = (in.get() & ~LEARNT) != 0;
        envelope.require(network.read(in) <= LARGEST_WEIGHT, "holds an impossible number");
        return new KindModel(network, Rhythm.read(in, envelope), trained);
    }

    /** Whether some bytes claim to be from {@link #encodeLearnt}. */
    static boolean isLearnt(byte[] bytes) {
        return bytes.length > Envelope.HEADER_BYTES && (bytes[Envelope.HEADER_BYTES] & LEARNT) != 0;
    }

    byte[] encode(Kind kind) {
        return encode(kind, 0);
    }

    /** Marked as one that a shard has learnt from its readings alone. */
    byte[] encodeLearnt(Kind kind) {
        return encode(kind, LEARNT);
    }

    private byte[] encode(Kind kind, int bits) {
        ByteBuffer out = Envelope.KIND_MODEL.begin(kind.family(), 1 + network.bytes() + Rhythm.BYTES);
        network.write(out.put((byte) (bits | (trained ? TRAINED : 0))));
        rhythm.write(out);
        return Envelope.seal(out);
    }
}
