package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.junit.jupiter.api.Test;

/** An app asks for the five nearest free bays once a second, and will walk a little farther to spare reads. */
class SlackTest {
    private static final Query NEAREST = Town.near(50, Mode.TOP);

    @Test
    void moreSlackSparesMoreReads() {
        int exact = reads(NEAREST);
        int little = reads(NEAREST.withSlackMeters(25));
        int much = reads(NEAREST.withSlackMeters(200));

        assertThat(10 * little).isLessThan(9 * exact);
        assertThat(much).isPositive().isLessThan(little);
    }

    @Test
    void slackSparesNothingWhileTooFewMatch() {
        List<Town.Contact> exact = Town.still(100, 600).pass(1800, NEAREST);

        assertThat(Town.still(100, 600).pass(1800, NEAREST.withSlackMeters(200)))
                .isNotEmpty()
                .isEqualTo(exact);
    }

    @Test
    void slackIsRefusedWhereItHasNoMeaning() {
        for (Query query : List.of(Town.near(50, Mode.RELIABLE), NEAREST.withArea(Area.EVERYWHERE))) {
            assertThatThrownBy(() -> query.withSlackMeters(10))
                    .isInstanceOf(Refusal.class)
                    .hasMessageContaining("mode=top");
        }
        assertThatThrownBy(() -> NEAREST.withSlackMeters(-1)).isInstanceOf(Refusal.class);
    }

    private static int reads(Query query) {
        Town town = new Town(100);
        town.poll(4 * 3600);
        return town.pass(4 * 3600, query).size();
    }
}
