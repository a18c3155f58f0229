package org.harbinger.index.search;

import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.Topology;

/**
 * What two counts must have in common for one to answer the other.
 *
 * @param app the work waits in its app's line, so no other app may depend on it
 * @param epoch a forced recovery ends it
 * @param closedVersion that of the last metadata which was seen to lack sensors, so that no count from before then is used after it
 * @param closed the parts of the query's area in which sensors may have yet to come back
 */
record SharedCount(String app, Query query, long epoch, long closedVersion, List<Area.Box> closed) {
    static SharedCount of(String app, Query query, Topology metadata, long closedVersion) {
        return new SharedCount(
                app,
                query,
                metadata.epoch(),
                closedVersion,
                new ClosedParts(metadata).missingFrom(query.kind(), query.area()));
    }
}
