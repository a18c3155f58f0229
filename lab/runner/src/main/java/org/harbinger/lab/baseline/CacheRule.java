package org.harbinger.lab.baseline;

/** Reads a sensor when a query needs it and its value has outlived a fixed lifetime, at least 121 s apart. */
final class CacheRule extends Rule {
    private final long lifetimeMillis;

    CacheRule(Reader reader, double lifetimeSeconds) {
        super(reader);
        lifetimeMillis = (long) (lifetimeSeconds * 1000);
    }

    @Override
    void readFor(Need need) {
        long expiredMillis = nowMillis() - lifetimeMillis;
        for (int i = 0; i < need.sensors().size(); i++) {
            int sensor = need.sensors().getInt(i);
            if (reader.readAtMillis(sensor) <= expiredMillis) {
                reader.readPaced(sensor);
            }
        }
    }
}
