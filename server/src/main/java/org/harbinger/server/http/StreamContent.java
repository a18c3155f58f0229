package org.harbinger.server.http;

/** A body whose pieces come over time, and which may never end. Its first piece is there from the start. */
public interface StreamContent extends Content {
    /** Whether {@link #nextPiece} may be called now. */
    boolean hasPiece();

    /** Sets the task that runs once, on the connection's loop, when there is a piece again. */
    void onPiece(Runnable task);

    /** The exchange is over, whether or not the body had ended. */
    void close();
}
