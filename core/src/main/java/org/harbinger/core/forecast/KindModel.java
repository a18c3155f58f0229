package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import org.harbinger.api.Kind;

/** What all sensors of a kind share: the network, and whether it was trained on history. */
record KindModel(Network network, boolean trained) {
    private static final float LARGEST_WEIGHT = 1000;

    static KindModel untrained(Kind kind) {
        return new KindModel(Predictor.untrained(kind, 0), false);
    }

    /** Refuses bytes that are damaged, or are no model of this kind. */
    static KindModel decode(Kind kind, byte[] bytes) {
        Envelope envelope = Envelope.KIND_MODEL;
        ByteBuffer in = envelope.open(kind.family(), bytes);
        Network network = new Network(Predictor.widths(kind));
        envelope.require(in.remaining() == 1 + network.bytes(), "has the wrong length");
        boolean trained = in.get() != 0;
        envelope.require(network.read(in) <= LARGEST_WEIGHT, "holds an impossible number");
        return new KindModel(network, trained);
    }

    byte[] encode(Kind kind) {
        ByteBuffer out = Envelope.KIND_MODEL.begin(kind.family(), 1 + network.bytes());
        network.write(out.put((byte) (trained ? 1 : 0)));
        return Envelope.seal(out);
    }
}
