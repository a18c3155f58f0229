package org.harbinger.lab.baseline;

/**
 * Polls each sensor at its own rate. One that crosses the asked edge d times a second, under a demand of m, is wrong for
 * about m d T / 2 answers a second when polled every T, and costs price / T. The sum is least at T = sqrt(2 price / (m d)),
 * the square-root law of crawl scheduling.
 */
final class DemandPollRule extends Rule {
    private final Past past;
    private final double price;
    private final RecentRates crossingDemand;

    DemandPollRule(Reader reader, Past past, double price) {
        super(reader);
        this.past = past;
        this.price = price;
        this.crossingDemand = new RecentRates(reader.world());
        Sweep.start(reader.world(), this::pollIfDue);
    }

    @Override
    boolean readsForQueries() {
        return false;
    }

    @Override
    void noteDemand(Need need) {
        crossingDemand.add(need, past.crossingsPerSecond(need.query().range()));
    }

    private void pollIfDue(int sensor) {
        double ageSeconds = (double) (nowMillis() - reader.readAtMillis(sensor)) / 1000;
        double periodSeconds = Math.sqrt(2 * price / crossingDemand.perSecond(sensor));
        if (ageSeconds < periodSeconds) {
            return;
        }
        // A sweep comes by only every ten seconds, which is too coarse for a sensor polled at the legal limit.
        long earlyMillis = reader.triedAtMillis(sensor) + Reader.PACE_MILLIS - nowMillis();
        if (earlyMillis <= 0) {
            reader.readPaced(sensor);
        } else if (earlyMillis < Sweep.PERIOD_MILLIS) {
            reader.world().after(earlyMillis, () -> reader.readPaced(sensor));
        }
    }
}
