package org.harbinger.wire;

import java.io.IOException;

/** The bytes that a server sent are no answer. */
public final class MalformedAnswerException extends IOException {
    private static final long serialVersionUID = 1;

    MalformedAnswerException(String why) {
        super("cannot read the answer: " + why);
    }

    MalformedAnswerException(String why, Throwable cause) {
        super("cannot read the answer: " + why, cause);
    }
}
