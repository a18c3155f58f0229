package org.harbinger.knownbugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test is reported as skipped if it fails in the very way that is stated here.
 * It fails if it goes wrong in any other way, as when its set-up breaks, and also if it passes.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** Why the bug is open, or its page in the journal. */
    String value();

    /** A regular expression that is found in the failure's message, in which any white space counts as one space. */
    String failsWith();
}
