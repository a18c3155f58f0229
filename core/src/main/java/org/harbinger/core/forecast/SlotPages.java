package org.harbinger.core.forecast;

import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * An array of words for each page of {@link ModelRows}, made when it is first needed. So a cache takes memory only where it is asked,
 * and keeps what it has when its shard grows. Any thread may read. A page is written and replaced only under its slots' lock.
 */
final class SlotPages {
    static final int SLOTS = ModelRows.PAGE_SLOTS;

    private static final long[] NO_WORDS = {};

    private final BooleanSupplier mayGrow;
    private volatile long[][] pages = {};
    private volatile long heapBytes;

    SlotPages(BooleanSupplier mayGrow) {
        this.mayGrow = mayGrow;
    }

    static int indexInPage(int slot) {
        return slot & (SLOTS - 1);
    }

    /** The pages so far, for {@link #of(long[][], int)}. */
    long[][] all() {
        return pages;
    }

    /** A slot's page, which is empty if it has not been made. */
    long[] of(int slot) {
        return of(pages, slot);
    }

    static long[] of(long[][] all, int slot) {
        int number = slot >>> Integer.numberOfTrailingZeros(SLOTS);
        return number < all.length ? all[number] : NO_WORDS;
    }

    /** A slot's page, lengthened to so many words unless there is no room for that. Hold the slot's lock. */
    long[] reserve(int slot, int words) {
        long[] page = of(slot);
        return page.length < words && mayGrow.getAsBoolean() ? lengthen(slot / SLOTS, page, words) : page;
    }

    private synchronized long[] lengthen(int number, long[] page, int words) {
        long[][] all = Arrays.copyOf(pages, Math.max(pages.length, number + 1));
        Arrays.fill(all, pages.length, all.length, NO_WORDS);
        all[number] = Arrays.copyOf(page, words);
        pages = all;
        heapBytes += (long) Long.BYTES * (words - page.length);
        return all[number];
    }

    long heapBytes() {
        return heapBytes;
    }
}
