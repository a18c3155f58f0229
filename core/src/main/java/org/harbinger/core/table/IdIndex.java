package org.harbinger.core.table;

import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.ints.IntOpenCustomHashSet;
import java.util.Arrays;
import java.util.function.IntFunction;

/** Finds a slot by id in about 8 bytes a sensor: a set of slots that hashes and compares the ids behind them. */
final class IdIndex implements IntHash.Strategy {
    static final int NONE = -1;

    /** Members are slots plus one, since the set reserves 0. This one stands for the id being sought. */
    private static final int SOUGHT = -1;

    private final IntFunction<byte[]> idOfSlot;
    private final IntOpenCustomHashSet members = new IntOpenCustomHashSet(this);
    private byte[] sought = new byte[0];
    private int lastEqual;

    IdIndex(IntFunction<byte[]> idOfSlot) {
        this.idOfSlot = idOfSlot;
    }

    int get(byte[] id) {
        sought = id;
        return members.contains(SOUGHT) ? lastEqual - 1 : NONE;
    }

    void put(int slot) {
        members.add(slot + 1);
    }

    /** Does nothing if the slot's id belongs to another slot. */
    void remove(int slot) {
        if (get(idOfSlot.apply(slot)) == slot) {
            members.remove(slot + 1);
        }
    }

    int size() {
        return members.size();
    }

    @Override
    public int hashCode(int member) {
        return member == 0 ? 0 : Arrays.hashCode(id(member));
    }

    @Override
    public boolean equals(int a, int b) {
        if (a == 0 || b == 0) {
            return a == b;
        }
        lastEqual = Math.max(a, b);
        return Arrays.equals(id(a), id(b));
    }

    private byte[] id(int member) {
        return member == SOUGHT ? sought : idOfSlot.apply(member - 1);
    }
}
