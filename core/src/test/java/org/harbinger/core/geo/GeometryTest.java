package org.harbinger.core.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.geometry.S2LatLng;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.api.Area;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class GeometryTest {
    private static final double[] AWKWARD_LATS = {0, 51.5, -37.8, 89.999, -90, 90, 35.264};
    private static final double[] AWKWARD_LONS = {0, 180, -180, 179.9999, 45, -135};

    @Property(seed = "1", tries = 300)
    void aCircleAgreesWithS2AndItsFootprintHoldsEveryPointInside(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        double lat = AWKWARD_LATS[random.nextInt(AWKWARD_LATS.length)];
        double lon = AWKWARD_LONS[random.nextInt(AWKWARD_LONS.length)];
        Area.Circle circle = new Area.Circle(lat, lon, Math.pow(10, random.nextDouble(0, 7.4)));
        Shape shape = Shape.of(circle);
        Cells.Footprint footprint = new Cells.Footprint(circle);
        double spread = Math.min(180, circle.radiusMeters() / 60_000);
        for (int i = 0; i < 50; i++) {
            double pointLat = Math.clamp(lat + random.nextDouble(-spread, spread), -90, 90);
            double pointLon = Math.IEEEremainder(lon + random.nextDouble(-spread, spread) * (i % 5 == 0 ? 50 : 1), 360);
            double expected = Area.EARTH_RADIUS_METERS
                    * S2LatLng.fromDegrees(lat, lon)
                            .getDistance(S2LatLng.fromDegrees(pointLat, pointLon))
                            .radians();
            if (expected > circle.radiusMeters()) {
                assertThat(shape.contains(pointLat, pointLon)).isFalse();
                assertThat(shape.measureNearby(pointLat, pointLon)).isNegative();
                assertThat(shape.covers(pointLat, pointLat, pointLon, pointLon)).isFalse();
            } else {
                assertThat(shape.measure(pointLat, pointLon)).isCloseTo(expected, within(1e-6 + expected * 1e-8));
                assertHolds(footprint, pointLat, pointLon);
                Shape justLargeEnough = Shape.of(new Area.Circle(lat, lon, shape.measure(pointLat, pointLon)));
                assertThat(justLargeEnough.mayOverlap(pointLat, pointLat, pointLon, pointLon))
                        .isTrue();
            }
        }
    }

    @Property(seed = "2", tries = 300)
    void aBoxsFootprintHoldsItsCornersAndEveryPointInside(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        double south = AWKWARD_LATS[random.nextInt(AWKWARD_LATS.length)];
        double west = AWKWARD_LONS[random.nextInt(AWKWARD_LONS.length)];
        double north = Math.min(90, south + Math.pow(10, random.nextDouble(-7, 2.3)));
        double width = Math.pow(10, random.nextDouble(-7, 2.55));
        Area.Box box = new Area.Box(west, south, Math.IEEEremainder(west + width, 360), north);
        Cells.Footprint footprint = new Cells.Footprint(box);
        assertHolds(footprint, south, box.east());
        assertHolds(footprint, north, west);
        for (int i = 0; i < 20; i++) {
            assertHolds(
                    footprint,
                    south + (north - south) * random.nextDouble(),
                    Math.IEEEremainder(west + random.nextDouble(width), 360));
        }
    }

    @Test
    void aBoxMayCrossTheAntimeridian() {
        Area.Box box = new Area.Box(179, -10, -179, 10);
        Shape shape = Shape.of(box);
        for (double lon : new double[] {179, 180, -180, -179}) {
            assertThat(shape.contains(10, lon)).isTrue();
            assertHolds(new Cells.Footprint(box), 10, lon);
        }
        assertThat(shape.contains(0, 0)).isFalse();
        assertThat(shape.contains(10.001, 180)).isFalse();
    }

    @Test
    void aBoxMayBeNoWiderThanTheAntimeridian() {
        for (double west : new double[] {180, -180}) {
            for (double east : new double[] {180, -180}) {
                Area.Box box = new Area.Box(west, -10, east, 10);
                assertThat(Shape.of(box).contains(5, west)).isTrue();
                assertHolds(new Cells.Footprint(box), 5, west);
            }
        }
    }

    @Test
    void aSmallAreaTouchesNoDistantRange() {
        long far = Cells.of(51.55, -0.12);
        assertThat(new Cells.Footprint(new Area.Circle(51.5, -0.12, 2000)).touches(far, far + 1000))
                .isFalse();
    }

    @Test
    void theBoundsOfARangeHoldItsPointsAndLittleElse() {
        long cell = Cells.of(48.85, 2.35);
        Shape bounds = Shape.of(Cells.bounds(Area.EVERYWHERE, cell - 12_345_678, cell + 987_654_321));
        assertThat(bounds.contains(48.85, 2.35)).isTrue();
        assertThat(bounds.contains(48.95, 2.35)).isFalse();
    }

    private static void assertHolds(Cells.Footprint footprint, double lat, double lon) {
        long cell = Cells.of(lat, lon);
        assertThat(cell).isBetween(footprint.firstCell(), footprint.lastCell());
        assertThat(footprint.touches(cell, cell + 1)).isTrue();
    }
}
