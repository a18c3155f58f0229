package org.harbinger.cli;

import java.util.List;
import org.harbinger.client.Operator;
import org.harbinger.wire.Json;
import org.jspecify.annotations.Nullable;

/** A cluster's keys, its operator's token and the secrets that have ended in it, as hashes. A server before 0.5.0 gives only the keys. */
record SecretHashes(
        List<BackupFile.Key> keys,
        @Nullable String tokenHash,
        @Nullable List<String> endedHashes) {
    static SecretHashes of(Operator operator) {
        return Json.MAPPER.treeToValue(
                operator.call("GET", "/v1/keys?hashes=true", null).join(), SecretHashes.class);
    }
}
