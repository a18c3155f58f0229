package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Kind;

/** What all sensors of a kind share: the network, the rhythm, and whether they were learnt from history. */
public record KindModel(NeuralNet network, Rhythm rhythm, boolean trained) {
    private static final float LARGEST_WEIGHT = 1000;

    // The bits of its first byte.
    private static final int TRAINED = 1;
    private static final int LEARNT = 2;

    static KindModel untrained(Kind kind) {
        return new KindModel(Predictor.untrained(kind, 0), Rhythm.NONE, false);
    }

    /** Refuses bytes that are damaged, or are no model of this kind. */
    public static KindModel decode(Kind kind, byte[] bytes) {
        if (!Envelope.CORRECTED_KIND_MODEL.frames(bytes)) {
            return decodePlain(kind, bytes);
        }
        ByteBuffer in = Envelope.CORRECTED_KIND_MODEL.open(kind.family(), bytes);
        decodePlain(kind, next(in, in.remaining() / 2));
        return decodePlain(kind, next(in, in.remaining()));
    }

    /** Some valid bytes without what {@link #encodeAsCorrectionOf} added to them. */
    public static byte[] asUploaded(byte[] bytes) {
        Envelope envelope = Envelope.CORRECTED_KIND_MODEL;
        if (!envelope.frames(bytes)) {
            return bytes;
        }
        ByteBuffer in = envelope.open(envelope.familyOf(bytes), bytes);
        return next(in, in.remaining() / 2);
    }

    private static byte[] next(ByteBuffer in, int length) {
        byte[] bytes = new byte[length];
        in.get(bytes);
        return bytes;
    }

    private static KindModel decodePlain(Kind kind, byte[] bytes) {
        Envelope envelope = Envelope.KIND_MODEL;
        ByteBuffer in = envelope.open(kind.family(), bytes);
        NeuralNet network = new NeuralNet(Predictor.widths(kind));
        envelope.require(in.remaining() == 1 + network.bytes() + Rhythm.BYTES, "has the wrong length");
        boolean trained = (in.get() & ~LEARNT) != 0;
        envelope.require(network.read(in) <= LARGEST_WEIGHT, "holds an impossible number");
        return new KindModel(network, Rhythm.read(in, envelope), trained);
    }

    /** Whether some bytes claim to be from {@link #encodeLearnt}. */
    public static boolean isLearnt(byte[] bytes) {
        return Envelope.KIND_MODEL.frames(bytes) && (bytes[Envelope.HEADER_BYTES] & LEARNT) != 0;
    }

    byte[] encode(Kind kind) {
        return encode(kind, 0);
    }

    /** Marked as one that a shard has learnt from its readings alone. */
    public byte[] encodeLearnt(Kind kind) {
        return encode(kind, LEARNT);
    }

    /** Together with the model that it grew from, or only that if they are the same. */
    public byte[] encodeAsCorrectionOf(Kind kind, byte[] origin) {
        byte[] uploaded = asUploaded(origin);
        byte[] own = encode(kind);
        if (Arrays.equals(own, decode(kind, uploaded).encode(kind))) {
            return uploaded;
        }
        return Envelope.seal(Envelope.CORRECTED_KIND_MODEL
                .begin(kind.family(), uploaded.length + own.length)
                .put(uploaded)
                .put(own));
    }

    private byte[] encode(Kind kind, int bits) {
        ByteBuffer out = Envelope.KIND_MODEL.begin(kind.family(), 1 + network.bytes() + Rhythm.BYTES);
        network.write(out.put((byte) (bits | (trained ? TRAINED : 0))));
        rhythm.write(out);
        return Envelope.seal(out);
    }
}
