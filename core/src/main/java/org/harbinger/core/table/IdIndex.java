package org.harbinger.core.table;

/**
 * Finds the number of an id in an {@link IdColumn}. For one thread.
 *
 * <p>It is a hash table with linear probing that holds the numbers and a byte of each hash. Unlike a library's, its places are as
 * narrow as those numbers and its size need not be a power of two, so a shard's sensor costs five bytes and not eight.
 */
public final class IdIndex {
    public static final int NONE = -1;

    private static final byte FREE = 0;
    private static final double MOST_LOAD = 0.75;
    private static final double LOAD_AFTER_GROWING = 0.55;

    private final IdColumn ids;
    private int length;

    /** A number plus one, or 0 for a free place. */
    private NarrowColumn places;

    /** Some bits of the hash at each place, which spare nearly every look at another id's text. */
    private byte[] tags;

    private int size;

    /** Growing looks at every id again, so it starts with room for those that are expected and a few more. */
    public IdIndex(IdColumn ids, int expectedIds) {
        this.ids = ids;
        this.length = (int) (IdColumn.grown(expectedIds) / MOST_LOAD);
        this.places = new NarrowColumn(length);
        this.tags = new byte[length];
    }

    /** The number of {@code id}, or {@link #NONE}. */
    public int get(byte[] id) {
        int hash = IdColumn.hash(id, 0, id.length);
        for (int place = homeOf(hash); tags[place] != FREE; place = after(place)) {
            if (tags[place] == tagOf(hash) && ids.matches(numberAt(place), id)) {
                return numberAt(place);
            }
        }
        return NONE;
    }

    /** Takes in a number. While its id has two, either may be found. */
    public void put(int number) {
        if (++size > MOST_LOAD * length) {
            NarrowColumn old = places;
            int oldLength = length;
            length = (int) (size / LOAD_AFTER_GROWING);
            places = new NarrowColumn(length);
            tags = new byte[length];
            for (int place = 0; place < oldLength; place++) {
                if (old.get(place) != 0) {
                    insert((int) old.get(place) - 1);
                }
            }
        }
        insert(number);
    }

    private void insert(int number) {
        int hash = ids.hash(number);
        int place = homeOf(hash);
        while (tags[place] != FREE) {
            place = after(place);
        }
        tags[place] = tagOf(hash);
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
                tags[gap] = tags[place];
                gap = place;
            }
        }
        places.set(gap, 0);
        tags[gap] = FREE;
        size--;
    }

    int size() {
        return size;
    }

    private int homeOf(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * length) >>> Integer.SIZE);
    }

    private static byte tagOf(int hash) {
        return (byte) (hash | 0x80);
    }

    private int after(int place) {
        return place + 1 == length ? 0 : place + 1;
    }

    private int numberAt(int place) {
        return (int) places.get(place) - 1;
    }
}
