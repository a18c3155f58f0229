package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Kind;

/** The models of a shard's sensors, each with its current curve, packed in pages of bytes. */
final class ModelRows {
    private static final int PAGE_SLOTS = 256;
    private static final int DESKS = 8;
    private static final int NO_CURVE = -1;

    private final int rowBytes;
    private final Desk[] desks = new Desk[DESKS];
    private volatile ByteBuffer[] pages = {};

    ModelRows(Kind kind) {
        rowBytes = SensorModel.BYTES + new Curve(kind).bytes();
        Arrays.setAll(desks, _ -> new Desk(kind));
    }

    /** Writer thread only. */
    void reserve(int slot) {
        while (slot / PAGE_SLOTS >= pages.length) {
            ByteBuffer[] grown = Arrays.copyOf(pages, pages.length + 1);
            grown[pages.length] = ByteBuffer.allocate(PAGE_SLOTS * rowBytes);
            pages = grown;
        }
    }

    /** Where a slot's row is unpacked. Hold its monitor while using it: that is the lock of the slot's page. */
    Desk deskOf(int slot) {
        return desks[slot / PAGE_SLOTS % DESKS];
    }

    /** Working copies of one model and one curve. */
    final class Desk {
        final SensorModel model;
        final Track track;
        final Predictor predictor;
        final Curve curve;
        final Outlook outlook;

        private Desk(Kind kind) {
            model = new SensorModel(kind);
            track = model.track;
            predictor = new Predictor(model);
            curve = predictor.curve;
            outlook = new Outlook(model, curve);
        }

        private ByteBuffer row(int slot, int offset) {
            return pages[slot / PAGE_SLOTS].position(slot % PAGE_SLOTS * rowBytes + offset);
        }

        void load(int slot) {
            model.read(row(slot, 0));
        }

        void loadTrack(int slot, Track into) {
            into.read(row(slot, 0));
        }

        /** Loads the last reading alone, and returns whether there is one. */
        boolean loadLast(int slot) {
            track.readLast(row(slot, 0));
            return !track.isEmpty();
        }

        void store(int slot, SensorModel changed) {
            changed.write(row(slot, 0));
            forgetCurve(slot);
        }

        void forgetCurve(int slot) {
            row(slot, SensorModel.BYTES).putInt(NO_CURVE);
        }

        /**
         * After {@link #loadLast}, loads the curve that covers a moment. It is kept for next time unless the row holds
         * a later one: a look at the past must not cost the present its curve.
         */
        void loadCurve(int slot, long timeMillis, Network network) {
            int stride = Curve.strideAt(track.ageMillis(timeMillis));
            int kept = row(slot, SensorModel.BYTES).getInt();
            if (kept != stride) {
                load(slot);
                predictor.predict(network, stride);
                if (kept > stride) {
                    return;
                }
                curve.write(row(slot, SensorModel.BYTES));
            }
            curve.read(row(slot, SensorModel.BYTES));
        }
    }
}
