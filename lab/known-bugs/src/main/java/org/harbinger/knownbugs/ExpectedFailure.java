package org.harbinger.knownbugs;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Holds a test to its {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        run(test::proceed, call.getExecutable().getAnnotation(KnownBug.class));
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        interceptTestMethod(test, call, context);
    }

    static void run(Executable test, KnownBug bug) {
        try {
            test.execute();
        } catch (Throwable failure) {
            String message = String.valueOf(failure.getMessage()).strip().replaceAll("\\s+", " ");
            if (Pattern.compile(bug.failsWith()).matcher(message).find()) {
                throw new TestAbortedException("A known bug: " + bug.value(), failure);
            }
            throw new AssertionError("This is not the known failure, /" + bug.failsWith() + "/: " + message, failure);
        }
        throw new AssertionError("The test passes. If its bug is fixed, remove @KnownBug and the known issue.");
    }
}
