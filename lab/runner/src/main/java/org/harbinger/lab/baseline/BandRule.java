package org.harbinger.lab.baseline;

import it.unimi.dsi.fastutil.floats.FloatArrays;
import java.util.function.Function;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.table.SensorTable;

/**
 * The product's forecasts without its planner: reads whatever a query finds uncertain, first come first served, at least
 * 121 s apart. A sensor is uncertain if its probability is further than {@code doubt} from both 0 and 1.
 */
final class BandRule extends Rule {
    private final Forecaster forecaster;
    private final float doubt;
    private final int[] one = new int[1];
    private final float[] oneProbability = new float[1];
    private float[] probabilities = FloatArrays.EMPTY_ARRAY;

    BandRule(Reader reader, byte[] kindModel, Function<Sensor, byte[]> models, double doubt) {
        super(reader);
        this.doubt = (float) doubt;
        SensorTable table = new SensorTable(reader.sensors());
        forecaster = new Forecaster(reader.world().kind(), table);
        forecaster.uploadKindModel(kindModel);
        for (Sensor sensor : reader.world().sensors()) {
            int slot = table.add(sensor, 1);
            forecaster.add(slot);
            forecaster.uploadModel(slot, models.apply(sensor));
        }
        table.publish();
    }

    @Override
    boolean heedsQueries() {
        return doubt < 0.5f;
    }

    @Override
    void readFor(Need need) {
        if (!heedsQueries()) {
            return;
        }
        int[] sensors = need.sensors().elements();
        int size = need.sensors().size();
        probabilities = FloatArrays.grow(probabilities, size, 0);
        forecaster.probabilities(sensors, 0, size, need.query().range(), ForecastTime.now(nowMillis()), probabilities);
        for (int i = 0; i < size; i++) {
            boolean certain = probabilities[i] <= doubt || probabilities[i] >= 1 - doubt;
            if (!certain) {
                reader.readPaced(sensors[i]);
            }
        }
    }

    @Override
    float probability(int sensor, Range range) {
        one[0] = sensor;
        forecaster.probabilities(one, 0, 1, range, ForecastTime.now(nowMillis()), oneProbability);
        return oneProbability[0];
    }

    @Override
    void onOutcome(int sensor, double value) {
        if (!Double.isNaN(value)) {
            forecaster.learn(sensor, value, reader.triedAtMillis(sensor));
        }
    }

    @Override
    void onUplink(int sensor, double value, long takenMillis) {
        forecaster.learn(sensor, value, takenMillis);
    }

    /** The baseline that never reads keeps to that. */
    @Override
    boolean outrunsMaxAge(long maxAgeMillis) {
        return !heedsQueries();
    }
}
