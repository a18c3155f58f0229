package org.harbinger.lab.check;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Kind;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReadBack;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.evidence.WatchRecord;
import org.harbinger.lab.evidence.Write;

/**
 * Checks the five promises, and the labels, on a stream of evidence. Not thread-safe.
 *
 * <p>Give it each contact before any answer that shows its reading, each write (through the roster) before any
 * exchange that ends after the write began, and exchanges in the order in which they ended.
 */
public final class Checker {
    private final Roster roster;
    private final ReadingBook readings;
    private final Freshness freshness;
    private final Completeness completeness;
    private final Budget budget;
    private final Durability durability = new Durability();
    private final Monotonic monotonic;
    private final Labels labels;
    private final SavedPushes pushes;
    private final WatchCheck watches;

    /**
     * Makes a checker for one run.
     *
     * @param recent receives every contact that the checker is given
     * @param kinds as they were declared to a cluster with the default {@code quality_poll_s}
     * @param historyEndMillis no model's history goes past it; within three weeks of all the evidence
     */
    public Checker(
            Roster roster,
            RecentContacts recent,
            FaultLog faults,
            List<Kind> kinds,
            long historyEndMillis,
            SentUplinks uplinks) {
        this.roster = roster;
        readings = new ReadingBook(roster.sensors().count(), uplinks);
        freshness = new Freshness(readings);
        completeness = new Completeness(roster);
        budget = new Budget(roster.sensors(), recent);
        monotonic = new Monotonic(roster.sensors(), readings, historyEndMillis);
        labels = new Labels(roster, readings, faults, kinds, historyEndMillis);
        pushes = new SavedPushes(roster, labels);
        watches = new WatchCheck(roster, faults, labels, monotonic);
    }

    public void contact(LoggedContact contact) {
        readings.add(contact);
        budget.check(contact);
        monotonic.check(contact);
    }

    /** A push has been acknowledged. Times are Unix times. */
    public void pushed(int sensor, double value, long takenMillis, long sentMillis, long acknowledgedMillis) {
        pushes.add(sensor, value, takenMillis, sentMillis, acknowledgedMillis);
    }

    /** A push that waits behind a read has been looked up. */
    public void waiting(int sensor, double pushedValue, double heldValue) {
        pushes.checkWaiting(sensor, pushedValue, heldValue);
    }

    public void exchange(QueryRecord exchange) {
        againstContacts(exchange);
        byItself(exchange);
    }

    /** The checks that join an answer's rows to the contact log. They may be given only some of the rows. */
    public void againstContacts(QueryRecord exchange) {
        for (ReceivedPage page : exchange.pages()) {
            int[] indexes = roster.resolve(page.answer().rows());
            freshness.check(exchange.request().query(), page, indexes);
            monotonic.checkReadings(page, indexes);
            labels.checkEvidence(exchange.request().query(), page, indexes);
        }
    }

    /** The checks that need only the writes, and the client's other answers. */
    public void byItself(QueryRecord exchange) {
        labels.checkTime(exchange.request().query(), exchange.pages());
        List<int[]> sensors = new ArrayList<>();
        for (ReceivedPage page : exchange.pages()) {
            sensors.add(roster.resolve(page.answer().rows()));
            labels.checkClaims(exchange.request().query(), page, sensors.getLast());
            pushes.check(page, sensors.getLast());
            watches.noteShown(page, sensors.getLast());
            if (exchange.request().sampled()) {
                monotonic.checkOrder(exchange.request().client(), page, sensors.getLast());
            }
        }
        completeness.check(exchange, sensors);
    }

    public void watched(WatchRecord event) {
        watches.check(event);
    }

    /** From now on, answers may show earlier readings under new numbers, and sensors that were removed. */
    public void restoreBegins() {
        readings.noteRestore();
        pushes.noteRestore(Write.NEVER);
        roster.noteRestore(Write.NEVER);
    }

    /** The restore of a rescue gives readings new numbers. It has every write, and so brings back nothing that was removed. */
    public void rescueIsRestored() {
        readings.noteRestore();
    }

    /** What is removed from now on must stay so. */
    public void restoreEnds(long nowMillis) {
        roster.noteRestore(nowMillis);
        pushes.noteRestore(nowMillis);
    }

    /** Servers kept a wrong time in this stretch, and may have had no way to tell. */
    public void clocksWrong(long fromMillis, long toMillis) {
        labels.noteWrongClocks(fromMillis, toMillis);
    }

    public void readBack(ReadBack readBack) {
        durability.check(readBack);
    }

    public Promises promises() {
        return new Promises(
                freshness.verdict().plus(watches.freshness()),
                completeness.verdict().plus(watches.completeness()),
                budget.verdict(),
                durability.verdict().plus(pushes.verdict()),
                monotonic.verdict().plus(watches.monotonic()),
                labels.verdict(),
                freshness.lateArrivals(),
                budget.mostInAnyHour(),
                budget.pressedSensors());
    }
}
