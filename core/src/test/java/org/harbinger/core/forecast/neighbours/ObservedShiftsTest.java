package org.harbinger.core.forecast.neighbours;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;
import static org.harbinger.core.forecast.Town.START;

import java.nio.ByteBuffer;
import org.harbinger.api.Family;
import org.harbinger.core.forecast.model.Track;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Sensors that usually swing by 1. */
@Tag("fast")
class ObservedShiftsTest {
    private static final long CALM = START - MINUTE;

    private final Scale scale = new Scale();
    private ObservedShifts shifts = new ObservedShifts();
    private long now = START;

    ObservedShiftsTest() {
        scale.learn(20, 1, true);
    }

    private void read(int sensors, long lastMillis, double from, double to) {
        Track track = new Track(Family.CONTINUOUS);
        track.lastMillis = lastMillis;
        track.value = from;
        for (int sensor = 0; sensor < sensors; sensor++) {
            now += 1000;
            shifts.learn(track, to, now, now, scale);
        }
    }

    @Test
    void sixSensorsInARowShowAShiftThatOnlyOlderReadingsFollow() {
        read(5, CALM, 20, 60);
        read(1, CALM, 20, 21);
        read(5, CALM, 20, 60);
        assertThat(shifts.since(CALM, scale)).isZero();

        read(1, CALM, 20, 60);
        assertThat(shifts.since(CALM, scale)).isEqualTo(40);
        assertThat(shifts.since(now, scale)).isZero();
    }

    @Test
    void oneSensorThatIsReadAgainAndAgainShowsNoShift() {
        for (int read = 0; read < 20; read++) {
            read(1, now, 20 * read, 20 * read + 20);
        }
        assertThat(shifts.since(CALM, scale)).isZero();
    }

    @Test
    void aShiftEndsWhenItIsUndoneOrRefutedOrOld() {
        read(6, CALM, 20, 60);
        long stormy = now += MINUTE;
        read(6, stormy, 60, 20);
        assertThat(shifts.since(CALM, scale)).isZero();
        assertThat(shifts.since(stormy, scale)).isEqualTo(-40);

        read(6, stormy, 60, 59);
        assertThat(shifts.since(stormy, scale)).isZero();

        read(6, CALM, 20, 60);
        now += 2 * HOUR;
        read(1, now, 60, 60);
        assertThat(shifts.since(CALM, scale)).isZero();
    }

    @Test
    void aRiseThatHasBeenUndoneIsNotTakenForALostOne() {
        ChangepointHypotheses belief = new ChangepointHypotheses();
        belief.adopt(new ChangepointHypothesis(1)
                .then(Move.step(START, 40, 1), 1)
                .then(Move.step(START + 10 * MINUTE, -40, 1), 1));
        now += 11 * MINUTE;
        Outlook outlook = Outlook.of(belief, new Outlook.Terms(now, 1, 1));

        assertThat(outlook.chanceOfGoing(40, now)).isEqualTo(1);
        assertThat(outlook.chanceOfGoing(100, now)).isZero();
    }

    @Test
    void aCopyCarriesOnInTheMiddleOfARun() {
        read(4, CALM, 20, 60);
        ByteBuffer stored = ByteBuffer.allocate(shifts.bytes());
        shifts.write(stored);
        shifts = new ObservedShifts();
        shifts.read(stored.flip());

        read(2, CALM, 20, 60);
        assertThat(shifts.since(CALM, scale)).isEqualTo(40);
    }
}
