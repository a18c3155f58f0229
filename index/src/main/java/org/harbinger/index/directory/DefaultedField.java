package org.harbinger.index.directory;

import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.harbinger.api.SameGateway;
import org.harbinger.api.SensorDraft;
import org.harbinger.api.SensorWrite;
import org.jspecify.annotations.Nullable;

/** The fields that a write may leave out. The directory stores sets of them as bits, so their order is fixed. */
enum DefaultedField {
    NAME,
    CAPACITY,
    READS_PER_HOUR,
    PAUSED,
    OUT_OF_SERVICE,
    REPORTS,
    ATTRIBUTES,
    DEVICE,
    HEARTBEAT_S,
    REACH,
    READS_PER_DAY;

    static final int ALL = setOf(_ -> true);
    static final int BITS = Integer.bitCount(ALL);

    /** Release 0.4.0 has room for no others. */
    static final int BEFORE_VERSION_10 = setOf(field -> field.compareTo(DEVICE) <= 0);

    int bit() {
        return 1 << ordinal();
    }

    static int givenBy(SensorWrite write) {
        return write instanceof SensorDraft draft ? setOf(field -> field.in(draft) != null) : ALL;
    }

    /** Whether it takes any field, or any attribute, from what is registered or from the defaults. */
    static boolean anyLeftOutBy(SensorWrite write) {
        return write instanceof SameGateway
                || givenBy(write) != ALL
                || (write instanceof SensorDraft draft && draft.attributes() == null);
    }

    /** By their names in the API. */
    static int named(Collection<String> names) {
        return setOf(field -> names.contains(field.name().toLowerCase(Locale.ROOT)));
    }

    private static int setOf(Predicate<DefaultedField> test) {
        return Arrays.stream(values())
                .filter(test)
                .mapToInt(DefaultedField::bit)
                .sum();
    }

    /** Adding some attributes leaves the rest open. Removing one must not be undone. */
    private @Nullable Object in(SensorDraft draft) {
        Map<String, String> changes = draft.attributeChanges();
        return switch (this) {
            case NAME -> draft.name();
            case CAPACITY -> draft.capacity();
            case READS_PER_HOUR -> draft.readsPerHour();
            case PAUSED -> draft.paused();
            case OUT_OF_SERVICE -> draft.outOfService();
            case REPORTS -> draft.reports();
            case ATTRIBUTES -> changes != null && changes.containsValue("") ? changes : draft.attributes();
            case DEVICE -> draft.device();
            case HEARTBEAT_S -> draft.heartbeatSeconds();
            case REACH -> draft.reach();
            case READS_PER_DAY -> draft.readsPerDay();
        };
    }
}
