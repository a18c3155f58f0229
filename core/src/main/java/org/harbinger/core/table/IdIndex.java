package org.harbinger.core.table;

/**
 * Finds the number of an id in an {@link IdColumn}. For one thread.
 *
 * <p>It is a hash table with linear probing that holds nothing but the numbers. Unlike a library's, its places are as
 * narrow as those numbers and its size need not be a power of two, so a shard's sensor costs three bytes and not eight.
 */
public final class IdIndex {
    public static final int NONE = -1;

    private static final double MOST_LOAD = 0.75;
    private static final double LOAD_AFTER_GROWING = 0.55;

    private final IdColumn ids;
    private int length = 16;

    /** A number plus one, or 0 for a free place. */
    private NarrowColumn places = new NarrowColumn(length);

    private int size;

    public IdIndex(IdColumn ids) {
        this.ids = ids;
    }

    /** The number of {@code id}, or {@link #NONE}. */
    public int get(byte[] id) {
        int place = homeOf(IdColumn.hash(id, 0, id.length));
        while (numberAt(place) != NONE && !ids.matches(numberAt(place), id)) {
            place = after(place);
        }
        return numberAt(place);
    }

    /** Takes in a number. While its id has two, either may be found. */
    public void put(int number) {
        if (++size > MOST_LOAD * length) {
            NarrowColumn old = places;
            int oldLength = length;
            length = (int) (size / LOAD_AFTER_GROWING);
            places = new NarrowColumn(length);
            for (int place = 0; place < oldLength; place++) {
                if (old.get(place) != 0) {
                    insert((int) old.get(place) - 1);
                }
            }
        }
        insert(number);
    }

    private void insert(int number) {
        int place = homeOf(ids.hash(number));
        while (numberAt(place) != NONE) {
            place = after(place);
        }
        places.set(place, number + 1L);
    }

    /** Does nothing if the number is not in the index, as when its id now has another. */
    void remove(int number) {
        int gap = homeOf(ids.hash(number));
        for (; numberAt(gap) != number; gap = after(gap)) {
            if (numberAt(gap) == NONE) {
                return;
            }
        }
        // Each later number of the run moves back into the gap, unless that would put it before its home.
        for (int place = after(gap); numberAt(place) != NONE; place = after(place)) {
            int home = homeOf(ids.hash(numberAt(place)));
            if (Math.floorMod(place - home, length) >= Math.floorMod(place - gap, length)) {
                places.set(gap, places.get(place));
                gap = place;
            }
        }
        places.set(gap, 0);
        size--;
    }

    int size() {
        return size;
    }

    private int homeOf(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * length) >>> Integer.SIZE);
    }

    private int after(int place) {
        return place + 1 == length ? 0 : place + 1;
    }

    private int numberAt(int place) {
        return (int) places.get(place) - 1;
    }
}
