package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.core.search.Scope;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.search.wire.Remarks;

/**
 * Finds the attributes that a query names and that no sensor in its area has. A misspelt key is no error, and yet gives an answer that
 * looks like "nothing matches". Each shard says which keys it has seen, and the coordinator warns of the rest.
 */
final class UnknownKeys {
    private final List<String> keys;
    private final BitSet seen = new BitSet();
    private boolean anySensor;

    UnknownKeys(List<String> keys) {
        this.keys = keys;
    }

    /** On a shard. It says whether the scope has them all, as its first sensor nearly always does. */
    static boolean describe(Scope scope, SensorTable table, Query query, Remarks.Builder remarks) {
        List<String> keys = query.attributeKeys();
        BitSet seen = new BitSet();
        for (int key = 0; key < keys.size(); key++) {
            byte[] utf8 = keys.get(key).getBytes(StandardCharsets.UTF_8);
            for (int i = 0; i < scope.size() && !seen.get(key); i++) {
                seen.set(key, table.attributes(scope.slots()[i]).valueUtf8(utf8) != null);
            }
        }
        remarks.setHasSensors(scope.size() > 0).setKeysSeen(ByteString.copyFrom(seen.toByteArray()));
        return seen.cardinality() == keys.size();
    }

    void add(ShardPart part) {
        anySensor |= part.remarks().getHasSensors();
        seen.or(BitSet.valueOf(part.remarks().getKeysSeen().toByteArray()));
    }

    /** An area with no sensors, or with a part missing, shows nothing about a key. */
    Answer warn(Answer answer) {
        if (!anySensor || !answer.complete()) {
            return answer;
        }
        return answer.withExtras(answer.extras()
                .withWarnings(IntStream.range(0, keys.size())
                        .filter(key -> !seen.get(key))
                        .mapToObj(
                                key -> "no sensor of this kind in this area has the attribute '" + keys.get(key) + "'")
                        .toList()));
    }
}
