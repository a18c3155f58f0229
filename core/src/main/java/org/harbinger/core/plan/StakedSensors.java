package org.harbinger.core.plan;

import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.harbinger.core.plan.wire.FoundStakes;
import org.harbinger.core.search.Scope;
import org.harbinger.core.table.SensorTable;

/** The sensors of one sampled query with their {@link Stakes}, as a search found them or as the leader told them. It is used again and again. */
final class StakedSensors {
    /** More than this would cost a follower as much to look up as to find. */
    private static final int MOST_TOLD = 64;

    /** A stake below this part of a whole one is not worth telling. */
    private static final float LEAST_TOLD = 0.001f;

    private final IntArrayList slots = new IntArrayList();
    private final FloatArrayList stakes = new FloatArrayList();
    private float whole;
    private boolean patient;

    void take(Scope scope, Stakes inScope, float wholeStake, boolean waits) {
        begin(wholeStake, waits);
        for (int i = 0; i < scope.size(); i++) {
            slots.add(scope.slots()[i]);
            stakes.add(inScope.next());
        }
    }

    /** Leaves out any sensor that this replica lacks. */
    void take(FoundStakes told, SensorTable table) {
        begin(told.getWhole(), told.getPatient());
        for (int i = 0; i < told.getIdsCount(); i++) {
            int slot = table.slotOf(told.getIds(i).toByteArray());
            if (slot != SensorTable.NO_SLOT) {
                slots.add(slot);
                stakes.add(told.getStakes(i));
            }
        }
    }

    private void begin(float wholeStake, boolean waits) {
        slots.clear();
        stakes.clear();
        whole = wholeStake;
        patient = waits;
    }

    /** Whether they are few enough to tell. */
    boolean areFew() {
        int told = 0;
        for (int i = 0; i < size(); i++) {
            told += isWorthTelling(i) ? 1 : 0;
        }
        return told <= MOST_TOLD;
    }

    FoundStakes toMessage(SensorTable table) {
        FoundStakes.Builder message = FoundStakes.newBuilder().setWhole(whole).setPatient(patient);
        for (int i = 0; i < size(); i++) {
            if (isWorthTelling(i)) {
                message.addIds(UnsafeByteOperations.unsafeWrap(table.idUtf8(slots.getInt(i))))
                        .addStakes(stake(i));
            }
        }
        return message.build();
    }

    private boolean isWorthTelling(int i) {
        return stake(i) >= LEAST_TOLD * whole;
    }

    int size() {
        return slots.size();
    }

    /** It may be longer than {@link #size}. */
    int[] slots() {
        return slots.elements();
    }

    float stake(int i) {
        return stakes.getFloat(i);
    }

    /** See {@link Stakes#whole}. */
    float whole() {
        return whole;
    }

    /** Whether the query would wait for a sensor that it was quite unsure of. */
    boolean isPatient() {
        return patient;
    }
}
