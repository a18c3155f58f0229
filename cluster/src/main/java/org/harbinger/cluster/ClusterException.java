package org.harbinger.cluster;

import java.util.concurrent.CompletionException;

/** Why a call, a proposal or a read did not succeed. These are routine, so they carry no stack trace. */
public final class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** What went wrong. The order is part of the wire format: add at the end. */
    public enum Reason {
        /** This replica does not lead its group. Nothing was changed. */
        NOT_LEADER,
        /** The server cannot be reached, or the group has no leader. A command may or may not take effect. */
        UNAVAILABLE,
        /** No answer came in time. A command may or may not take effect. */
        TIMEOUT,
        /** Too much work is queued. Nothing was changed. */
        BUSY,
        /** The disk takes no more writes. Nothing was changed. */
        DISK_FULL,
        /** The request is wrong or its handler failed, so repeating it will not help. */
        FAILED,
        /** The group waits for a server to return, or for the operator. A command may yet take effect. */
        NO_MAJORITY
    }

    private final Reason reason;

    public ClusterException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public Reason reason() {
        return reason;
    }

    /** Unwraps the failure of a future. Anything that is not a {@code ClusterException} becomes {@code FAILED}. */
    public static ClusterException of(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return cause instanceof ClusterException known ? known : new ClusterException(Reason.FAILED, cause.toString());
    }
}
