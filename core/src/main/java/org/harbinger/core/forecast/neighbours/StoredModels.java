package org.harbinger.core.forecast.neighbours;

import java.util.function.Consumer;
import org.harbinger.core.forecast.model.SensorModel;
import org.harbinger.core.forecast.model.Track;

/** The models of a shard's sensors, for the few times that {@link Neighbours} needs more than the one in hand. Writer thread only. */
public interface StoredModels {
    /** Loads a slot's last reading, and returns whether there is one. */
    boolean peekLast(int slot, Track into);

    /** A copy of a slot's whole track. */
    Track peek(int slot);

    /** Loads a slot's model, and stores it again once the action has run. A sensor that was never read is passed over. */
    void change(int slot, Consumer<SensorModel> action);
}
