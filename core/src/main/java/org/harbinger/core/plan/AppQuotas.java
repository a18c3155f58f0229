package org.harbinger.core.plan;

import it.unimi.dsi.fastutil.floats.FloatList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.harbinger.core.plan.wire.AppDebts;
import org.harbinger.core.plan.wire.Debts;
import org.harbinger.core.softstate.SoftState;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the reads that each app's ordinary queries cause in each of the {@link Wards}. Writer thread only.
 *
 * <p>An app owes for the reads that its queries wait for, and for those made ahead of its demand. The debt is repaid at
 * a fixed number of reads a sensor-hour. Up to {@link #SAVINGS_READS} it changes nothing. Beyond that the app's queries
 * count for exponentially less in that ward, so the debt settles where they buy just what is repaid, and those reads
 * are its best ones. No other app's queries are ever discounted.
 *
 * <p>The leader keeps the debts and tells the followers, who need them to learn the same demand, and to take over.
 */
final class AppQuotas {
    /** For each sensor. It is an hour's legal budget, so no storm or herd is cut short in its first hour. */
    private static final double SAVINGS_READS = 30;
    /** This much more debt divides an app's weight by e. Less would overshoot, since demand follows with a lag. */
    private static final double FADE_READS = 2;
    /** A small shard may lie wholly under one busy place, so it has the quota of this many sensors. */
    private static final int FEWEST_SENSORS = 500;

    /** Smaller debts are not worth telling. Few apps can owe more, since all together get at most the legal budget. */
    private static final double TOLD_READS = 1;
    /** A stake takes over a sensor's bill with the chance that it has among this many seconds' stakes. */
    private static final float PAYER_SECONDS = 900;
    /** Steps of the golden ratio spread one draw evenly over a scope. */
    private static final double LUCK_STEP = 0.6180339887498949;
    /** Wards are drawn again once one in this many sensors has come or gone. */
    private static final int DRIFT = 32;

    private final SensorTable table;
    /** By app and ward, in reads for each sensor, so that the figures hold when wards are drawn again. */
    private final Map<String, double[]> owedReads = new TreeMap<>();
    /** Who pays for each sensor's reads ahead: one of the apps that ask about it, drawn by their stakes. */
    private @Nullable String[] payers = new String[0];

    private double readsPerHour = Planner.DEFAULT_APP_READS_PER_HOUR;
    private Wards wards = Wards.ONE;
    private int changesWhenDrawn;

    AppQuotas(SensorTable table) {
        this.table = table;
    }

    void setReadsPerHour(double readsPerHour) {
        this.readsPerHour = readsPerHour;
    }

    /** Whether an app is past its savings in any ward. */
    boolean isRationed(String app) {
        double[] owed = owedReads.get(app);
        return owed != null && most(owed) > SAVINGS_READS;
    }

    List<String> rationedApps() {
        return owedReads.keySet().stream().filter(this::isRationed).toList();
    }

    /** How much an app's interest in a sensor counts: 1, unless it is past its savings there. */
    float weight(String app, int slot) {
        double[] owed = owedReads.get(app);
        // Finding the ward takes 100 ns, and most apps are rationed in none.
        return owed == null || most(owed) <= SAVINGS_READS
                ? 1
                : (float) StrictMath.exp(Math.min(0, SAVINGS_READS - owed[wardOf(slot)]) / FADE_READS);
    }

    /** {@code stakesPerSecond} is from all apps, and {@code luck} is uniform from 0 to 1. */
    void noteStake(String app, int slot, float stake, float stakesPerSecond, float luck) {
        if (slot >= payers.length) {
            payers = Arrays.copyOf(payers, table.slots() + table.slots() / 16);
        }
        double draw = luck + slot * LUCK_STEP;
        if (payers[slot] == null || (draw - Math.floor(draw)) * (stake + PAYER_SECONDS * stakesPerSecond) < stake) {
            payers[slot] = app;
        }
    }

    void charge(String app, int slot) {
        double sensors = Math.max(FEWEST_SENSORS, table.size() / wards.count());
        owedReads.computeIfAbsent(app, _ -> new double[wards.count()])[wardOf(slot)] += 1 / sensors;
    }

    /** A new leader charges nobody for a sensor until it has been asked about. */
    void chargeAhead(int slot) {
        String payer = slot < payers.length ? payers[slot] : null;
        if (payer != null) {
            charge(payer, slot);
        }
    }

    /** On the leader: lets some time pass. */
    void repay(double seconds) {
        if (Math.abs(changes() - changesWhenDrawn) > table.size() / DRIFT && table.size() > 0) {
            redraw();
        }
        double repaid = readsPerHour * seconds / 3600;
        for (double[] owed : owedReads.values()) {
            Arrays.setAll(owed, ward -> Math.max(0, owed[ward] - repaid));
        }
        owedReads.values().removeIf(owed -> most(owed) == 0);
    }

    /** Each new ward takes the debts of the old one that holds its middle sensor. */
    private void redraw() {
        int[] live =
                Arrays.stream(table.slotsInCellOrder()).filter(table::isLive).toArray();
        Wards old = wards;
        wards = Wards.draw(table, live);
        changesWhenDrawn = changes();
        int[] from = new int[wards.count()];
        Arrays.setAll(from, ward -> old.holding(table.cell(live[(int) ((ward + 0.5) * live.length / from.length)])));
        owedReads.replaceAll(
                (_, owed) -> Arrays.stream(from).mapToDouble(ward -> owed[ward]).toArray());
    }

    /** The sensors ever added, and those removed. */
    private int changes() {
        return 2 * table.slots() - table.size();
    }

    private int wardOf(int slot) {
        return wards.holding(table.cell(slot));
    }

    private static double most(double[] owed) {
        double most = 0;
        for (double reads : owed) {
            most = reads > most ? reads : most;
        }
        return most;
    }

    /** Those that are worth telling the followers. */
    Debts debts() {
        return debts(TOLD_READS);
    }

    /** For a planner that takes this one's place. That may happen so often that no debt is ever worth telling. */
    Debts allDebts() {
        return debts(0);
    }

    private Debts debts(double leastReads) {
        Debts.Builder debts = Debts.newBuilder();
        owedReads.forEach((app, owed) -> {
            if (most(owed) >= leastReads) {
                AppDebts.Builder entry = AppDebts.newBuilder().setApp(app);
                Arrays.stream(owed).forEach(reads -> entry.addOwedReads((float) reads));
                debts.addApps(entry);
            }
        });
        return (debts.getAppsCount() == 0 ? debts : debts.addAllFirstCells(wards.firstCells())).build();
    }

    /** The debts of {@code lower} below a cell, and those of {@code upper} from there on. */
    static Debts joined(Debts lower, Debts upper, long atCell) {
        List<Long> firstCells = Stream.of(
                        Stream.of(0L, atCell),
                        lower.getFirstCellsList().stream().skip(1).filter(cell -> cell < atCell),
                        upper.getFirstCellsList().stream().skip(1).filter(cell -> cell > atCell))
                .flatMap(cells -> cells)
                .sorted()
                .toList();
        Map<String, float[]> owed = new TreeMap<>();
        for (int ward = 0; ward < firstCells.size(); ward++) {
            Debts half = firstCells.get(ward) < atCell ? lower : upper;
            int old = Wards.of(half.getFirstCellsList()).holding(firstCells.get(ward));
            for (AppDebts entry : half.getAppsList()) {
                owed.computeIfAbsent(entry.getApp(), _ -> new float[firstCells.size()])[ward] = entry.getOwedReads(old);
            }
        }
        Debts.Builder debts = Debts.newBuilder().addAllFirstCells(firstCells);
        owed.forEach((app, reads) -> debts.addAppsBuilder().setApp(app).addAllOwedReads(FloatList.of(reads)));
        return debts.build();
    }

    void adopt(Debts debts) {
        debts.getAppsList().forEach(app -> app.getOwedReadsList().forEach(SoftState::requireFinite));
        wards = Wards.of(debts.getFirstCellsList());
        changesWhenDrawn = 0;
        owedReads.clear();
        for (AppDebts entry : debts.getAppsList()) {
            double[] owed = new double[wards.count()];
            Arrays.setAll(owed, entry::getOwedReads);
            owedReads.put(entry.getApp(), owed);
        }
    }
}
