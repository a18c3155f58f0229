package org.harbinger.field.world;

import java.util.SplittableRandom;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.ContactOutcome.Outcome;

/** The radio between gateways and sensors. It has no state: a contact's fate depends on the seed, sensor and time. */
public final class RadioModel {
    private static final double Z_99 = 2.326347874;
    private static final int LONGEST_DELAY_MILLIS = 10_000;
    private static final double LATE_SHARE = 0.002;
    private static final double GARBLED_SHARE = 0.001;
    private static final double RESTART_SHARE = 0.0005;

    private final Scenario.RadioSpec spec;
    private final Truth truth;
    private final Luck luck;
    private final double sigma;
    private final int timeoutMillis;

    public RadioModel(Scenario scenario, Truth truth) {
        this.spec = scenario.radio();
        this.truth = truth;
        this.luck = new Luck(scenario.seed()).about("radio");
        this.sigma = StrictMath.log(spec.p99Millis() / spec.medianMillis()) / Z_99;
        this.timeoutMillis = (int) Math.clamp(2 * spec.p99Millis(), 1, LONGEST_DELAY_MILLIS);
    }

    /** Transmits to a sensor. It takes its reading when the request arrives, even if the reply is then held up. */
    public ContactOutcome contact(int sensor, long timeMillis) {
        return draw(sensor, timeMillis, 0.5, luck.stream(sensor, timeMillis));
    }

    /** The fate of a reading that a sensor takes, and sends by itself. */
    ContactOutcome uplink(int sensor, long timeMillis) {
        return draw(sensor, timeMillis, 0, luck.stream(Long.MIN_VALUE + sensor, timeMillis));
    }

    /** The reading is taken when {@code sampledAt} of the delay has passed. */
    private ContactOutcome draw(int sensor, long timeMillis, double sampledAt, SplittableRandom random) {
        double latency = spec.medianMillis() * StrictMath.exp(sigma * random.nextGaussian());
        int delayMillis = (int) Math.clamp(latency, 1, LONGEST_DELAY_MILLIS);
        double value = truth.value(sensor, timeMillis + (int) (sampledAt * delayMillis));
        if (Double.isNaN(value)) {
            return new ContactOutcome(Outcome.SILENT, value, timeoutMillis);
        }
        if (random.nextDouble() < spec.loss()) {
            Outcome lost = random.nextBoolean() ? Outcome.REQUEST_LOST : Outcome.REPLY_LOST;
            return new ContactOutcome(lost, Double.NaN, timeoutMillis);
        }
        if (random.nextDouble() < LATE_SHARE) {
            delayMillis = Math.max(delayMillis, random.nextInt(4_500, 8_000));
        }
        if (random.nextDouble() < GARBLED_SHARE) {
            return new ContactOutcome(Outcome.GARBLED, ContactOutcome.GARBLED_VALUE, delayMillis);
        }
        return new ContactOutcome(
                random.nextDouble() < RESTART_SHARE ? Outcome.RESTARTED : Outcome.READING, value, delayMillis);
    }
}
