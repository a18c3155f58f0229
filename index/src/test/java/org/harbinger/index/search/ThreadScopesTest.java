package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.core.search.Scope;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ThreadScopesTest {
    private final ThreadScopes scopes = new ThreadScopes();

    @Test
    void scopesThatAreHeldAtOnceDifferAndServeAgain() {
        List<Scope> first = holdAndGiveBack(12, 25_000);

        assertThat(first).doesNotHaveDuplicates();
        assertThat(holdAndGiveBack(12, 25_000)).containsExactlyInAnyOrderElementsOf(first);
    }

    @Test
    void givingBackAScopeThatWasNeverKeptDoesNotLendItTwice() {
        scopes.giveBack(scopes.current());

        assertThat(holdAndGiveBack(3, 1)).doesNotHaveDuplicates();
    }

    @Test
    void itKeepsOnlyAFewMegabytes() {
        List<Scope> first = holdAndGiveBack(12, 200_000);

        assertThat(holdAndGiveBack(12, 1)).filteredOn(first::contains).hasSize(2);
    }

    private List<Scope> holdAndGiveBack(int count, int sensors) {
        List<Scope> held = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            held.add(scopes.current());
            scopes.current().addAll(new int[sensors], 0, sensors);
            scopes.keep();
        }
        assertThat(held).doesNotContain(scopes.current());
        held.forEach(scopes::giveBack);
        return held;
    }
}
