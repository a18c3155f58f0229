package org.harbinger.client;

import java.net.ConnectException;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the tries of one write, which go one at a time. Its lane writes this, and any thread reads it. A
 * refusal says only that its own try changed nothing, so it is final only if every other try is known to have failed too.
 */
final class Tries {
    private volatile boolean anyUnanswered;

    /** A 5xx may come from a proxy that lost the reply, or from a server that gave up waiting for its commit. */
    void refused(int status) {
        if (status >= 500) {
            anyUnanswered = true;
        }
    }

    /** A try got no reply, or none that could be read. */
    void lost(Throwable cause) {
        if (!neverLeft(cause)) {
            anyUnanswered = true;
        }
    }

    /** Whether a try may have been saved without the client's hearing of it. */
    boolean anyUnanswered() {
        return anyUnanswered;
    }

    private static boolean neverLeft(@Nullable Throwable cause) {
        return cause != null
                && (cause instanceof ConnectException
                        || cause instanceof UnknownHostException
                        || cause instanceof CertificateException
                        || neverLeft(cause.getCause()));
    }
}
