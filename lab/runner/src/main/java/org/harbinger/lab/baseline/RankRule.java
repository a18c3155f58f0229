package org.harbinger.lab.baseline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.harbinger.api.Range;

/**
 * Sensor Ranking and Dyser: ranks sensors by the share of their history in range at this hour, and reads them in falling
 * order down to a cut-off. Those below it are taken not to match.
 *
 * <p>Two changes favour it. As published it reads for every query and would spend its budget in minutes, so here a read
 * serves for 121 s. And it would stop at any k matches, so for the nearest k it ranks only the sensors up to the k-th.
 */
final class RankRule extends Rule {
    private final Past past;
    private final float cutOff;

    RankRule(Reader reader, Past past, double cutOff) {
        super(reader);
        this.past = past;
        this.cutOff = (float) cutOff;
    }

    @Override
    void readFor(Need need) {
        float[] shares = past.hourlyShares(need.query().range());
        int hour = past.hourOf(nowMillis());
        long dueMillis = nowMillis() - Reader.PACE_MILLIS;
        IntArrayList due = new IntArrayList();
        for (int i = 0; i < need.sensors().size(); i++) {
            int sensor = need.sensors().getInt(i);
            if (reader.triedAtMillis(sensor) <= dueMillis && shares[sensor * Past.HOURS + hour] >= cutOff) {
                due.add(sensor);
            }
        }
        due.sort((a, b) -> Float.compare(shares[b * Past.HOURS + hour], shares[a * Past.HOURS + hour]));
        due.forEach(sensor -> reader.readPaced(sensor));
    }

    @Override
    float probability(int sensor, Range range) {
        boolean fresh = nowMillis() - reader.readAtMillis(sensor) < 2 * Reader.PACE_MILLIS;
        float share = past.hourlyShares(range)[sensor * Past.HOURS + past.hourOf(nowMillis())];
        return fresh || share >= cutOff ? super.probability(sensor, range) : share;
    }
}
