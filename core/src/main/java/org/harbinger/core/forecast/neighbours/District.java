package org.harbinger.core.forecast.neighbours;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.harbinger.api.Area.Circle;
import org.harbinger.core.forecast.model.Floats;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Track;
import org.harbinger.core.forecast.neighbours.Corroboration.Place;

/** A few hundred sensors that lie together, and what they share. Any thread may read its weather and its outlook. */
final class District implements Districts.Area {
    private static final float FARTHEST_RADII = 2.5f;
    /** A circle of this many usual gaps holds about six sensors. */
    private static final float NEARBY_GAPS = 3;

    private static final float MOST_UNCACHED_TURN = 0.25f;

    /** Of its sensors when it was drawn: their centre, in metres from the middle of the Earth, and their distance from it. */
    final float[] centre = new float[3];

    float radiusMeters;
    /** Sensors within this distance of one may confirm a turn for it. */
    volatile float nearbyMeters = Corroboration.TOWN_METERS;
    /** How many it had then. */
    int drawnSensors;
    /** How many of its sensors are too far from its centre to belong to it. */
    int farSensors;
    /** Whether its present sensors have been found to be scattered, which spares asking again. */
    boolean knownScattered;

    private double lat;
    private double lon;
    private float eastShrink;
    private float radiiPerDegree;

    final IntArrayList slots = new IntArrayList();
    final ResidualFilter drift = new ResidualFilter();
    final ResidualFilter spread = new ResidualFilter();
    final ChangepointHypotheses hypotheses = new ChangepointHypotheses();
    final ObservedShifts observed = new ObservedShifts();
    final Lookout lookout = new Lookout();
    volatile Outlook outlook = Outlook.CALM;
    volatile Hedge hedge = Hedge.NONE;
    volatile SeenChanges seen = SeenChanges.UNRECORDED;
    /** When another shard last told of a move nearby. See {@link Alerts}. */
    volatile long alertedMillis = Track.NEVER;

    private Outlook.Terms terms = new Outlook.Terms(Track.NEVER, 0, 1);
    /** The {@link Outlook#youngTurnShown} when its sensors' cached chances were last dropped. It is not stored. */
    private float cachedTurn;

    /** A district of some of this one's sensors, which starts from what this one knows. */
    District part(List<float[]> points) {
        ByteBuffer copy = ByteBuffer.allocate(bytes());
        write(copy);
        writeEvidence(copy);
        writeOutlook(copy, true);
        District part = read(copy.flip());
        part.readEvidence(copy);
        part.readOutlook(copy, true);
        // Older rules store these.
        for (int i = 0; i < hypotheses.all().size(); i++) {
            part.hypotheses.all().get(i).extent = hypotheses.all().get(i).extent;
        }
        part.publish(terms);
        part.alertedMillis = alertedMillis;
        part.seen = seen;
        // Whole metres add up alike in any order.
        long[] sums = new long[centre.length];
        for (int axis = 0; axis < centre.length; axis++) {
            for (float[] point : points) {
                sums[axis] += (long) point[axis];
            }
            part.centre[axis] = (float) sums[axis] / points.size();
        }
        long meters =
                points.stream().mapToLong(point -> (long) part.metersTo(point)).sum();
        part.radiusMeters = 1 + (float) meters / points.size();
        part.drawnSensors = points.size();
        part.locate();
        part.measureSpacing(points);
        return part;
    }

    /** Sets what counts as nearby: a town, or a few times the usual gap between sensors that are spread more thinly. */
    void measureSpacing(List<float[]> points) {
        nearbyMeters = Corroboration.TOWN_METERS;
        if (isOneTown() || points.size() < 2) {
            return;
        }
        float[] gaps = new float[points.size()];
        Arrays.fill(gaps, Float.MAX_VALUE);
        for (int i = 0; i < gaps.length; i++) {
            for (int j = 0; j < i; j++) {
                float meters = Districts.metersBetween(points.get(i), points.get(j));
                gaps[i] = Math.min(gaps[i], meters);
                gaps[j] = Math.min(gaps[j], meters);
            }
        }
        Arrays.sort(gaps);
        nearbyMeters = Math.max(nearbyMeters, NEARBY_GAPS * gaps[(gaps.length - 1) / 2]);
    }

    private boolean isOneTown() {
        return radiusMeters < Corroboration.TOWN_METERS / 2;
    }

    /**
     * For older rules and formats, which count the readings that bore out a turn but do not say where they were. That is enough only if
     * the whole district is nearby.
     */
    void assumeCorroboration() {
        Place place = new Place((float) lat, (float) lon, eastShrink);
        for (ChangepointHypothesis hypothesis : hypotheses.all()) {
            // The reading that suggested the turn is not in that count.
            long throughMillis = hypothesis.turnMillis() - (hypothesis.confirmations() > 1.5f ? 0 : 1);
            hypothesis.corroboration = isOneTown() && !hypothesis.isCalm()
                    ? Corroboration.assumed(place, throughMillis, hypotheses.readMillis())
                    : Corroboration.NONE;
        }
    }

    /** The circle of so many radii around it. */
    Circle circle(float radii) {
        return new Circle(lat, lon, (double) radii * radiusMeters);
    }

    float eastOf(double lon) {
        return Maths.limit((float) (lon - this.lon) * radiiPerDegree * eastShrink, FARTHEST_RADII);
    }

    /** A degree of longitude over one of latitude, at its centre. */
    float eastShrink() {
        return eastShrink;
    }

    float northOf(double lat) {
        return Maths.limit((float) (lat - this.lat) * radiiPerDegree, FARTHEST_RADII);
    }

    private void locate() {
        double fromAxis = StrictMath.hypot(centre[0], centre[1]);
        lat = Math.toDegrees(StrictMath.atan2(centre[2], fromAxis));
        lon = Math.toDegrees(StrictMath.atan2(centre[1], centre[0]));
        eastShrink = (float) StrictMath.cos(Math.toRadians(lat));
        radiiPerDegree = drawnSensors == 0 ? 0 : (float) Math.toRadians(Districts.EARTH_METERS) / radiusMeters;
    }

    /** How far another district is, in their two radii. */
    float apartFrom(District other) {
        return metersTo(other.centre) / (radiusMeters + other.radiusMeters);
    }

    float metersTo(float[] point) {
        return Districts.metersBetween(point, centre);
    }

    Outlook.Terms terms() {
        return terms;
    }

    /** Lets forecasts see the hypotheses as they are now. */
    void publish(Outlook.Terms on) {
        terms = on;
        outlook = on.nowMillis() == Track.NEVER ? Outlook.CALM : Outlook.of(hypotheses, on);
    }

    /**
     * As {@link #publish}, and says whether its sensors' cached chances must be dropped. A turn goes from unlikely to confirmed within a
     * few readings, which is sooner than even a short line ends.
     */
    boolean publishOutdatesCache(Outlook.Terms on) {
        boolean wasChanging = outlook.isChanging(on.nowMillis());
        publish(on);
        float shown = outlook.youngTurnShown(on.nowMillis());
        boolean outdated = (!wasChanging && outlook.isChanging(on.nowMillis()))
                || Math.abs(shown - cachedTurn) > MOST_UNCACHED_TURN;
        cachedTurn = outdated ? shown : cachedTurn;
        return outdated;
    }

    int bytes() {
        int fixed = Integer.BYTES + 7 * Float.BYTES + 2 * ResidualFilter.BYTES + Outlook.Terms.BYTES;
        int places = hypotheses.all().stream()
                .mapToInt(hypothesis -> Math.max(Extent.BYTES, hypothesis.corroboration.bytes()))
                .sum();
        return fixed + hypotheses.bytes() + places + evidenceBytes() + seen.bytes();
    }

    int evidenceBytes() {
        return observed.bytes();
    }

    void write(ByteBuffer out) {
        Floats.write(out.putInt(drawnSensors).putFloat(radiusMeters), centre);
        drift.write(out);
        spread.write(out);
        hypotheses.write(out);
    }

    /** What it knows of moves besides its hypotheses. */
    void writeEvidence(ByteBuffer out) {
        observed.write(out);
    }

    void readEvidence(ByteBuffer in) {
        observed.read(in);
    }

    /** What a copy needs in order to give the same forecasts before its first reading. */
    void writeOutlook(ByteBuffer out, boolean withCorroboration) {
        if (withCorroboration) {
            out.putFloat(nearbyMeters);
            hypotheses.all().forEach(hypothesis -> hypothesis.corroboration.write(out));
        } else {
            hypotheses.all().forEach(hypothesis -> hypothesis.extent.write(out));
        }
        out.putLong(terms.nowMillis())
                .putFloat(terms.noise())
                .putFloat(terms.clarity())
                .putLong(terms.periodMillis())
                .put((byte) terms.punctuality());
        out.putFloat(hedge.nearness()).putFloat(hedge.distance());
    }

    void readOutlook(ByteBuffer in, boolean withCorroboration) {
        if (withCorroboration) {
            nearbyMeters = in.getFloat();
            hypotheses.all().forEach(hypothesis -> hypothesis.corroboration = Corroboration.read(in));
        } else {
            hypotheses.all().forEach(hypothesis -> hypothesis.extent = Extent.read(in));
        }
        publish(new Outlook.Terms(in.getLong(), in.getFloat(), in.getFloat(), in.getLong(), in.get()));
        hedge = new Hedge(in.getFloat(), in.getFloat());
    }

    /** It has no outlook until {@link #readOutlook} or {@link #publish}. */
    static District read(ByteBuffer in) {
        District district = new District();
        district.drawnSensors = in.getInt();
        district.radiusMeters = in.getFloat();
        Floats.read(in, district.centre);
        district.locate();
        district.drift.read(in);
        district.spread.read(in);
        district.hypotheses.read(in);
        return district;
    }
}
