import java.util.Locale;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.client.HarbingerClient;

/**
 * Searches all over the city on a fixed schedule, and prints how many answers were complete and came within a second of
 * their turn. Arguments: the servers, the searches a second, and the seconds. The rate first rises for half a minute.
 */
public class JavaPeak {
    private static final int RISE_SECONDS = 30;
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final Random RANDOM = new Random();

    public static void main(String[] args) throws InterruptedException {
        int peak = Integer.parseInt(args[1]);
        AtomicInteger whole = new AtomicInteger();
        try (HarbingerClient client = HarbingerClient.to(args[0].split(","))
                .apiKey(System.getenv("HARBINGER_API_KEY"))
                .build()) {
            long peakNanos = System.nanoTime() + RISE_SECONDS * SECOND_NANOS;
            for (int second = -RISE_SECONDS; second < Integer.parseInt(args[2]); second++) {
                int rate = peak + peak * Math.min(second, 0) / RISE_SECONDS;
                AtomicInteger count = second < 0 ? new AtomicInteger() : whole;
                for (int n = 0; n < rate; n++) {
                    search(client, peakNanos + second * SECOND_NANOS + n * SECOND_NANOS / rate, count);
                }
            }
            Thread.sleep(1000);
        }
        System.out.printf(Locale.ROOT, "%d%n", whole.get());
    }

    private static void search(HarbingerClient client, long dueNanos, AtomicInteger whole) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
        Area circle = new Area.Circle(RANDOM.nextDouble(51.455, 51.545), RANDOM.nextDouble(-0.192, -0.048), 500);
        Query query = Query.of("bike-dock", circle, Range.atLeast(5), Mode.RELIABLE);
        client.newSession().search(query.withWaitMillis(0)).thenAccept(answer -> {
            if (answer.complete() && System.nanoTime() - dueNanos < SECOND_NANOS) {
                whole.incrementAndGet();
            }
        });
    }
}
