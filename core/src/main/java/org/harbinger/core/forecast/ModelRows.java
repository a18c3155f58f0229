package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.harbinger.api.Kind;

/** The models of a shard's sensors, each with its current curve, packed in pages of bytes. */
final class ModelRows {
    private static final int PAGE_SLOTS = 256;
    private static final int DESKS = 8;
    private static final int NO_CURVE = -1;

    private static final class Page {
        final byte[] bytes;
        final ByteBuffer cursor;

        Page(int size) {
            bytes = new byte[size];
            cursor = ByteBuffer.wrap(bytes);
        }
    }

    private final Kind kind;
    private final int modelBytes;
    private final int rowBytes;
    private final Desk[] desks = new Desk[DESKS];
    private volatile Page[] pages = {};

    ModelRows(Kind kind, Scale scale) {
        this.kind = kind;
        modelBytes = SensorModel.bytes(kind);
        rowBytes = modelBytes + new Curve(kind).bytes();
        Arrays.setAll(desks, _ -> new Desk(scale));
    }

    /** Writer thread only. */
    void reserve(int slot) {
        while (slot / PAGE_SLOTS >= pages.length) {
            Page[] grown = Arrays.copyOf(pages, pages.length + 1);
            grown[pages.length] = new Page(PAGE_SLOTS * rowBytes);
            pages = grown;
        }
    }

    /** Writer thread only. It needs no lock, since readers write nothing but curves. */
    byte[] export(int slot) {
        return SensorModel.wrap(kind, pages[slot / PAGE_SLOTS].bytes, startOf(slot));
    }

    /** Loads a slot's last reading with no desk, and returns whether there is one. As for {@link #export}, writer thread only. */
    boolean peekLast(int slot, Track into) {
        ByteBuffer row = ByteBuffer.wrap(pages[slot / PAGE_SLOTS].bytes).position(startOf(slot));
        Packing.of(kind.family()).readLast(row, into);
        return !into.isEmpty();
    }

    /** As {@link #export} for every slot, put off until it is needed. */
    IntFunction<byte[]> capture() {
        byte[][] copies = Arrays.stream(pages).map(page -> page.bytes.clone()).toArray(byte[][]::new);
        return slot -> SensorModel.wrap(kind, copies[slot / PAGE_SLOTS], startOf(slot));
    }

    private int startOf(int slot) {
        return slot % PAGE_SLOTS * rowBytes;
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
        final Follower follower;

        private Desk(Scale scale) {
            model = new SensorModel(kind);
            track = model.track;
            predictor = new Predictor(model);
            curve = predictor.curve;
            follower = Follower.of(model, curve, scale);
        }

        private ByteBuffer row(int slot, int offset) {
            return pages[slot / PAGE_SLOTS].cursor.position(startOf(slot) + offset);
        }

        void load(int slot) {
            model.read(row(slot, 0));
        }

        void loadTrack(int slot, Track into) {
            model.layout.read(row(slot, 0), into);
        }

        /** Loads the last reading alone, and returns whether there is one. */
        boolean loadLast(int slot) {
            model.layout.readLast(row(slot, 0), track);
            return !track.isEmpty();
        }

        void store(int slot, SensorModel changed) {
            changed.write(row(slot, 0));
            forgetCurve(slot);
        }

        void forgetCurve(int slot) {
            row(slot, modelBytes).putInt(NO_CURVE);
        }

        /** After {@link #loadLast}, loads the curve that covers a moment, and makes it if the row holds another. */
        void loadCurve(int slot, long timeMillis, KindModel kindModel) {
            int stride = Curve.strideAt(track.ageMillis(timeMillis));
            if (row(slot, modelBytes).getInt() != stride) {
                load(slot);
                predictor.predict(kindModel, stride);
                curve.write(row(slot, modelBytes));
            }
            curve.read(row(slot, modelBytes));
        }
    }
}
