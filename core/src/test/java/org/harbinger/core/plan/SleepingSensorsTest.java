package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Mode;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Test;

/** No price can help a sensor that sleeps, so its errors must not drain the batteries of those that do not. */
class SleepingSensorsTest {
    private static final int BAYS = 200;
    private static final int HOUR = 3600;

    @Test
    void sleepersThatNeverWakeCostTheOthersNothing() {
        assertThat(readsOfTheAwake(Integer.MAX_VALUE)).isLessThan(1.25 * readsOfTheAwake(0));
    }

    /** The poller could not read them either, so the aim is looser. */
    @Test
    void sleepersThatSeldomWakeSpareTheOthers() {
        assertThat(readsOfTheAwake(600)).isLessThan(0.9 * readsOfTheAwake(0));
    }

    /** Of the even bays, in the last three hours of six. The odd ones wake this often, or for 0 are always awake. */
    private static double readsOfTheAwake(int wakeSeconds) {
        Town town = new Town(BAYS);
        town.poll(6 * HOUR);
        town.leader.lead(town.nowMillis);
        town.leader.setQualityPollSeconds(300);
        for (int bay = 1; bay < BAYS; bay += 2) {
            town.table.setFlag(bay, SensorTable.ON_WAKE, wakeSeconds > 0);
        }
        long fromMillis = town.nowMillis + 3 * HOUR * 1000L;
        for (int second = 0; second < 6 * HOUR; second++) {
            for (int bay = 1; wakeSeconds > 0 && bay < BAYS; bay += 2) {
                if ((second + 3 * bay) % wakeSeconds == 0) {
                    town.leader.onWake(bay, town.nowMillis, town);
                }
            }
            town.pass(1, Town.near(second * 37 % BAYS, Mode.RELIABLE));
        }
        return (double) town.contacts.stream()
                .filter(contact -> contact.slot() % 2 == 0 && contact.atMillis() > fromMillis)
                .count();
    }
}
