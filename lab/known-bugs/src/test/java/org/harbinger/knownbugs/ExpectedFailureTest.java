package org.harbinger.knownbugs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

@Tag("fast")
class ExpectedFailureTest {
    @Test
    void theStatedFailureSkipsTheTest() {
        assertThatThrownBy(() -> run(ExpectedFailureTest::showsABug)).isInstanceOf(TestAbortedException.class);
    }

    @Test
    void anotherFailureFailsIt() {
        assertThatThrownBy(() -> run(() -> assertThat(0).as("servers").isPositive()))
                .isInstanceOf(AssertionError.class)
                .hasMessageContainingAll("not the known failure", "[servers]");
    }

    @Test
    void soDoesPassing() {
        assertThatThrownBy(() -> run(() -> {}))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("passes");
    }

    @KnownBug(value = "an example", failsWith = "contacts. Expecting actual: 31")
    static void showsABug() {
        assertThat(31).as("contacts").isLessThanOrEqualTo(30);
    }

    private static void run(Executable test) throws NoSuchMethodException {
        ExpectedFailure.run(
                test, ExpectedFailureTest.class.getDeclaredMethod("showsABug").getAnnotation(KnownBug.class));
    }
}
