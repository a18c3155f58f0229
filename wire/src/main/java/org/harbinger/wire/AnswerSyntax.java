package org.harbinger.wire;

import java.util.OptionalLong;
import org.harbinger.api.Answer;
import org.harbinger.api.Rows;
import org.jspecify.annotations.Nullable;

/**
 * How one {@link Format} spells the parts of an answer. {@link AnswerEncoder} decides their order: {@link #open}, the
 * rejected rows, {@link #openCandidates}, the candidates, {@link #close}.
 */
interface AnswerSyntax {
    void open(Bytes out, int rowCount);

    /**
     * Writes some of the rows that a part of {@code order} names, and returns the index of the first that it left. It writes at least
     * one, unless {@code out} has {@code untilBytes}, and stops when it has.
     */
    int rejected(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes);

    void openCandidates(Bytes out);

    /** As {@link #rejected}. A verified row's life counts from {@code arrivedNanos}. */
    int candidates(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes, long arrivedNanos);

    /** Writes so many of the first groups, which can no longer change, or stops at {@code untilBytes}. {@link #close} writes the rest. */
    default void settledGroups(Bytes out, Answer answer, int count, int untilBytes) {}

    /** {@code countedForMillis} is how long the verified matches last that no row gives a time for, if there are any. */
    void close(Bytes out, Answer answer, OptionalLong countedForMillis);

    /** Until it is given null, it may compress the rows that it writes into a block of the same piece. */
    default void compressInto(@Nullable DeflateBlock block) {}

    /** Told of each piece but the last, before it is sent. */
    default void sent(Bytes piece) {}
}
