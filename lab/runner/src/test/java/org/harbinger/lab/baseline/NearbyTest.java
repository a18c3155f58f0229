package org.harbinger.lab.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;
import org.harbinger.api.Area;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Shape;

@Tag("fast")
class NearbyTest {
    @Property(tries = 200, seed = "1")
    void agreesWithAPlainScan(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Sensor> sensors = IntStream.range(0, random.nextInt(1, 600))
                .mapToObj(i ->
                        Sensor.of("s" + i, "k", "g", random.nextGaussian(51.5, 0.01), random.nextGaussian(0, 0.02)))
                .toList();
        Area circle = new Area.Circle(
                random.nextGaussian(51.5, 0.02), random.nextGaussian(0, 0.04), random.nextDouble(6_000));
        Shape shape = Shape.of(circle);
        List<Integer> expected = IntStream.range(0, sensors.size())
                .filter(i -> shape.contains(sensors.get(i).lat(), sensors.get(i).lon()))
                .boxed()
                .sorted(Comparator.comparingDouble(
                        i -> shape.measure(sensors.get(i).lat(), sensors.get(i).lon())))
                .toList();

        Nearby nearby = new Nearby(sensors);
        IntArrayList scope = new IntArrayList();
        nearby.scope(circle, scope);
        IntArrayList walked = new IntArrayList();
        nearby.walk(circle, sensor -> walked.add(sensor) && walked.size() < 20);

        assertThat(scope.intStream().sorted().boxed().toList())
                .isEqualTo(expected.stream().sorted().toList());
        assertThat(walked.intStream().boxed().toList()).isEqualTo(expected.subList(0, Math.min(20, expected.size())));
    }
}
