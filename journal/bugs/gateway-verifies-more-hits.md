# A cached reply verifies if its report is spelt another way

**How it showed.** An independent check of the connectors put a proxy before a device. With `X-CacheStatus: HIT`, `X_Cache_Status: HIT`, `X-Cache-Info: cached`, or a hit in brackets after a miss, the stored value became a verified match (P89). `adb4a9b2:lab/bugs/connectors/gateway_verifies_more_hits.py` shows it.

**Cause.** `HeaderAge` knew a header's name only with hyphens, and found a hit only between spaces.

**Fix.** A name may have underscores or nothing for its hyphens. Comparing letters alone failed, since `X-Arduino-Cache` then ends like `X-No-Cache`. A hit counts beside any punctuation that cannot be part of a host's name. `X-Cache-Info` is free text, so only `cached` counts there.

**Cost.** None known. A cache that says nothing, or reports under a name without "cache", still cannot be told from the device.

**Test.** `HeaderAgeTest`.
