package org.harbinger.cli;

import org.harbinger.client.Operator;
import org.harbinger.wire.Json;
import org.harbinger.wire.RestoreBasis;

/** Keeps a backup or an export from passing off a part of the sensors as all of them. */
record Wholeness(Operator operator, RestoreBasis basis) {
    /** Call it before the sensors are read. */
    static Wholeness require(Operator operator) {
        RestoreBasis basis = basisOf(operator);
        if (basis.incomplete()) {
            throw new IllegalArgumentException(
                    "the cluster lacks sensors, or is being restored or recovered; nothing was saved, see status");
        }
        return new Wholeness(operator, basis);
    }

    static RestoreBasis basisOf(Operator operator) {
        return Json.MAPPER.treeToValue(
                operator.call("GET", "/v1/restores/basis", null).join(), RestoreBasis.class);
    }

    /** Call it once they have been read. */
    void requireStill() {
        RestoreBasis now = require(operator).basis;
        if (now.epoch() != basis.epoch() || !now.cluster().equals(basis.cluster())) {
            throw new IllegalArgumentException(
                    "the cluster was recovered meanwhile; nothing was saved, so run it again");
        }
    }
}
