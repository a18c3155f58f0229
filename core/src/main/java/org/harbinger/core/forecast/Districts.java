package org.harbinger.core.forecast;

import static org.harbinger.core.forecast.Profile.DOWN;
import static org.harbinger.core.forecast.Profile.UP;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.harbinger.core.forecast.Onset.Warning;
import org.harbinger.core.table.NarrowColumn;
import org.jspecify.annotations.Nullable;

/**
 * A shard's districts, and the warnings that pass between them. A confirmed front raises the odds of one in the
 * districts around it. The shard as a whole is watched too, which finds a wide storm over districts that are each read
 * too seldom to notice. Writer thread only, apart from {@link #of}.
 */
final class Districts {
    private static final long SWEEP_MILLIS = 1000;
    /** How many districts away a front warns. */
    private static final int REACH = 2;
    /** The share of the shard's readings that a wide storm is taken to cover. */
    private static final float WIDE_SHARE = 0.3f;

    private static final float WIDE_STORMS_PER_HOUR = 1e-3f;

    private static final float WIDE_UNRESTS_PER_HOUR = 0.1f;

    /** The warning that about four neighbours give. */
    private static final float OVERTAKING_ODDS = 2;

    /** At the edge of a shard or of a city, the districts that are missing count as calm up to this number. */
    private static final int FEWEST_NEIGHBOURS = 5;

    private final ShiftStudy[] studies;
    private final Int2ObjectLinkedOpenHashMap<District> byKey = new Int2ObjectLinkedOpenHashMap<>();
    private final Evidence wide = new Evidence();
    /** By direction, what the whole shard suggests about arrivals and about departures, as of the last sweep. */
    private final Warning[] wideArrivals = {Warning.NONE, Warning.NONE};

    private final Warning[] wideDepartures = {Warning.NONE, Warning.NONE};
    /** The districts with a storm, suspected or confirmed. */
    private List<District> stormy = new ArrayList<>();

    /** Each slot's place in {@link #numbered}, which takes a byte where a reference would take four. */
    private final NarrowColumn numberBySlot = new NarrowColumn(0);

    private volatile District[] numbered = new District[16];
    private int numbers;
    private final List<District> alarms = new ArrayList<>();
    private float wideUnrestChance;
    private long sweptMillis;
    private boolean fringed;

    Districts(ShiftStudy[] studies) {
        this.studies = studies;
    }

    /** Passes on each slot whose cached forecasts a new storm has made wrong since the last call. */
    void drainAlarms(IntConsumer forget) {
        alarms.forEach(district -> district.members.forEach(forget));
        alarms.clear();
    }

    District of(int slot) {
        int number = (int) numberBySlot.get(slot);
        return numbered[number];
    }

    /** Some may have turned calm within the last second. */
    List<District> stormy() {
        return stormy;
    }

    /** When the last reading was weighed, to within a second. */
    long sweptMillis() {
        return sweptMillis;
    }

    void add(int slot, double lat, double lon) {
        District district = byKey.computeIfAbsent(District.keyOf(lat, lon), District::new);
        if (district.members.isEmpty()) {
            District[] grown = numbers < numbered.length ? numbered : Arrays.copyOf(numbered, 2 * numbers);
            grown[numbers] = district;
            numbered = grown;
            numberBySlot.set(slot, numbers++);
        } else {
            numberBySlot.set(slot, numberBySlot.get(district.members.getInt(0)));
        }
        district.members.add(slot);
    }

    void remove(int slot) {
        District district = of(slot);
        if (district.members.rem(slot) && district.members.isEmpty()) {
            byKey.remove(district.key);
        }
    }

    /** Counts a calm district's evidence toward a wide storm. */
    void vote(long earlierMillis, long laterMillis, float upRatio, float downRatio) {
        wide.add(earlierMillis, laterMillis, 1 + WIDE_SHARE * (upRatio - 1), 1 + WIDE_SHARE * (downRatio - 1));
    }

    /** Weighs a district's new evidence, and once a second all that may have been warned. */
    void assess(District district, long nowMillis) {
        weigh(district, nowMillis);
        if (district.storm != null && !stormy.contains(district)) {
            stormy.add(district);
        }
        if (Math.abs(nowMillis - sweptMillis) >= SWEEP_MILLIS) {
            sweep(nowMillis);
        }
    }

    private void weigh(District district, long nowMillis) {
        Storm before = district.storm;
        Storm storm = district.confirmed();
        if (storm == null) {
            district.watchForArrival(nowMillis, wideUnrestChance, direction -> arrivalWarning(district, direction));
        } else if (isOvertaken(district, storm)) {
            district.end(storm.lasting(), nowMillis);
        } else {
            int direction = storm.direction();
            Warning departures = warning(district, direction, Storm::departure, wideDepartures[direction]);
            district.follow(
                    storm, nowMillis, studies[direction].shift(), arrivalWarning(district, direction), departures);
        }
        boolean justConfirmed = storm == null && district.confirmed() != null;
        if (justConfirmed || (!shapesForecasts(before) && shapesForecasts(district.storm))) {
            alarms.add(district);
        }
    }

    /** An old local shift must not hide a new front that has reached the districts all around it. */
    private boolean isOvertaken(District district, Storm storm) {
        return sweptMillis - storm.arrival().middleMillis() > 2 * Onset.WINDOW_MILLIS
                && Math.max(
                                arrivalWarning(district, UP).odds(),
                                arrivalWarning(district, DOWN).odds())
                        > OVERTAKING_ODDS;
    }

    private static boolean shapesForecasts(@Nullable Storm storm) {
        return storm != null && storm.arrival().chance() >= Outlook.LEAST_CHANCE;
    }

    private Warning arrivalWarning(District district, int direction) {
        return warning(district, direction, Storm::arrival, wideArrivals[direction]);
    }

    /** The odds grow faster than the count of neighbours: a district that they surround is surely hit. */
    private Warning warning(District district, int direction, Function<Storm, Front> which, Warning fromShard) {
        float count = 0;
        float sumMillis = 0;
        for (int at = 0; !stormy.isEmpty() && at < (2 * REACH + 1) * (2 * REACH + 1); at++) {
            int north = at / (2 * REACH + 1) - REACH;
            int east = at % (2 * REACH + 1) - REACH;
            District other = north == 0 && east == 0 ? null : byKey.get(district.neighbourKey(north, east));
            Storm storm = other == null || other.members.isEmpty() ? null : other.confirmed();
            Front front = storm == null || storm.direction() != direction ? Front.NONE : which.apply(storm);
            if (front.confirmed() && sweptMillis - front.middleMillis() < Onset.WINDOW_MILLIS) {
                float weight = Math.max(Math.abs(north), Math.abs(east)) == 1 ? 1 : 0.25f;
                count += weight;
                sumMillis += weight * (float) (front.middleMillis() - sweptMillis);
            }
        }
        float odds = fromShard.odds() + 0.05f * count + 0.1f * count * count;
        return count == 0 ? fromShard : new Warning(odds, sweptMillis + (long) (sumMillis / count));
    }

    private void sweep(long nowMillis) {
        sweptMillis = nowMillis;
        wideUnrestChance = wide.unrestChance(nowMillis, WIDE_UNRESTS_PER_HOUR);
        stormy.removeIf(district -> district.storm == null);
        boolean alert = false;
        for (int direction = UP; direction <= DOWN; direction++) {
            alert |= reviewShard(direction, nowMillis);
        }
        List<District> due = new ArrayList<>(alert ? byKey.values() : stormy);
        due.removeIf(district -> district.members.isEmpty());
        due.sort(Comparator.comparingInt(district -> district.key));
        due.forEach(district -> weigh(district, nowMillis));
        due.removeIf(district -> district.storm == null);
        stormy = due;
        if (fringed || due.stream().anyMatch(district -> district.confirmed() != null)) {
            fringed = false;
            for (District district : byKey.values()) {
                lendTo(district, nowMillis);
                fringed |= district.fringe != null;
            }
        }
    }

    /** Gives a district with no storm of its own that of the largest district beside it that has one. */
    private void lendTo(District district, long nowMillis) {
        if (district.confirmed() != null || district.members.isEmpty()) {
            return;
        }
        District lender = null;
        Storm lent = null;
        int neighbours = 0;
        int hit = 0;
        for (int at = 0; at < 9; at++) {
            District other = byKey.get(district.neighbourKey(at / 3 - 1, at % 3 - 1));
            if (other != null && other != district && !other.members.isEmpty()) {
                Storm storm = other.confirmed();
                neighbours++;
                hit += storm == null ? 0 : 1;
                boolean better = storm != null
                        && district.mayBorrow(storm, nowMillis)
                        && (lender == null || other.members.size() > lender.members.size());
                lender = better ? other : lender;
                lent = better ? storm : lent;
            }
        }
        if (lent == null) {
            district.stopBorrowing(nowMillis);
        } else if (district.borrow(lent, (float) hit / Math.max(neighbours, FEWEST_NEIGHBOURS))) {
            alarms.add(district);
        }
    }

    /** Renews the shift and the shard's own warnings in one direction. Returns whether calm districts are warned. */
    private boolean reviewShard(int direction, long nowMillis) {
        int likely = 0;
        int confirmed = 0;
        int departed = 0;
        long sinceDepartureMillis = 0;
        boolean fresh = false;
        for (District district : stormy) {
            Storm storm = district.storm;
            if (storm != null && storm.direction() == direction && !district.members.isEmpty()) {
                likely += storm.arrival().chance() > 0.5f ? 1 : 0;
                confirmed += storm.arrival().confirmed() ? 1 : 0;
                fresh |= storm.arrival().confirmed()
                        && nowMillis - storm.arrival().middleMillis() < Onset.WINDOW_MILLIS;
                departed += storm.departure().confirmed() ? 1 : 0;
                sinceDepartureMillis += storm.departure().confirmed()
                        ? nowMillis - storm.departure().middleMillis()
                        : 0;
            }
        }
        studies[direction].review(likely > 0);
        wideDepartures[direction] = departed == 0
                ? Warning.NONE
                : new Warning(0.05f + (float) departed / confirmed, nowMillis - sinceDepartureMillis / departed);
        Front front = wide.of(direction)
                .posterior(nowMillis, WIDE_STORMS_PER_HOUR, Warning.NONE)
                .against(wide.rivalLogOdds(nowMillis, WIDE_UNRESTS_PER_HOUR));
        wideArrivals[direction] =
                front.chance() < 0.1f ? Warning.NONE : new Warning(0.05f * front.chance(), front.middleMillis());
        return fresh || wideArrivals[direction].odds() > 0;
    }

    private List<District> inhabited() {
        return byKey.values().stream()
                .filter(district -> !district.members.isEmpty())
                .sorted(Comparator.comparingInt(district -> district.key))
                .toList();
    }

    int bytes() {
        int warningBytes = 4 * (Float.BYTES + Long.BYTES);
        return Long.BYTES
                + Float.BYTES
                + Evidence.BYTES
                + warningBytes
                + Integer.BYTES
                + inhabited().size() * (Integer.BYTES + District.BYTES);
    }

    void write(ByteBuffer out) {
        wide.write(out.putLong(sweptMillis).putFloat(wideUnrestChance));
        for (int direction = UP; direction <= DOWN; direction++) {
            for (Warning warning : List.of(wideArrivals[direction], wideDepartures[direction])) {
                out.putFloat(warning.odds()).putLong(warning.aboutMillis());
            }
        }
        List<District> inhabited = inhabited();
        out.putInt(inhabited.size());
        inhabited.forEach(district -> district.write(out.putInt(district.key)));
    }

    /** Sensors may be added before or after. */
    void read(ByteBuffer in, int version) {
        sweptMillis = in.getLong();
        wideUnrestChance = in.getFloat();
        wide.read(in);
        for (int direction = UP; direction <= DOWN; direction++) {
            wideArrivals[direction] = new Warning(in.getFloat(), in.getLong());
            wideDepartures[direction] = new Warning(in.getFloat(), in.getLong());
        }
        stormy = new ArrayList<>();
        fringed = false;
        for (int count = in.getInt(); count > 0; count--) {
            District district = byKey.computeIfAbsent(in.getInt(), District::new);
            district.read(in, version);
            fringed |= district.fringe != null;
            if (district.storm != null) {
                stormy.add(district);
            }
        }
    }
}
