package org.harbinger.lab.check;

import org.harbinger.api.Sensor;
import org.harbinger.lab.evidence.ReadBack;
import org.jspecify.annotations.Nullable;

/** Every acknowledged registration, removal and model upload is still in force, in every field. */
final class Durability {
    /** About a centimetre: the index may round a place to seven decimals. */
    private static final double ROUNDING_DEGREES = 1e-7;

    private final Findings findings = new Findings();

    void check(ReadBack readBack) {
        findings.countCase();
        if (!same(readBack.acknowledged(), readBack.found())) {
            findings.violation(
                    () -> readBack.id() + " was saved as " + readBack.acknowledged() + " and is " + readBack.found());
        }
        if (readBack.modelsAcknowledged() > 0) {
            findings.countCase();
            if (readBack.modelVersion() < readBack.modelsAcknowledged()) {
                findings.violation(() -> readBack.id() + " has model version " + readBack.modelVersion() + " after "
                        + readBack.modelsAcknowledged() + " acknowledged uploads");
            }
        }
    }

    private static boolean same(@Nullable Sensor saved, @Nullable Sensor found) {
        if (saved == null || found == null) {
            return saved == null && found == null;
        }
        return saved.kind().equals(found.kind())
                && saved.gateway().equals(found.gateway())
                && saved.name().equals(found.name())
                && saved.capacity() == found.capacity()
                && saved.readsPerHour() == found.readsPerHour()
                && saved.paused() == found.paused()
                && saved.outOfService() == found.outOfService()
                && saved.reports() == found.reports()
                && saved.heartbeatSeconds() == found.heartbeatSeconds()
                && saved.reach() == found.reach()
                && saved.readsPerDay() == found.readsPerDay()
                && saved.attributes().equals(found.attributes())
                && Math.abs(saved.lat() - found.lat()) <= ROUNDING_DEGREES
                && Math.abs(saved.lon() - found.lon()) <= ROUNDING_DEGREES;
    }

    Verdict verdict() {
        return findings.verdict();
    }
}
