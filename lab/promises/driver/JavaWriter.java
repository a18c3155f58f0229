import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.client.HarbingerClient;

/**
 * Writes a few sensors through the Java client until it is killed, gives some of the writes up, and records how each
 * ended. Arguments: the run's folder, and the servers.
 */
public class JavaWriter {
    public static void main(String[] args) throws IOException, InterruptedException {
        Random random = new Random();
        HarbingerClient client = HarbingerClient.to(args[1].split(",")).build();
        PrintStream log = new PrintStream(Files.newOutputStream(Path.of(args[0], "record", "java-writes.jsonl")));
        for (int serial = 0; ; serial++) {
            String id = "java-" + random.nextInt(8);
            String name = "write-" + serial;
            Sensor sensor = new Sensor(id, "uplink", "http", 51.5, -0.12, name, 0, 0, false, false, false, Map.of(), "");
            String token = Files.readString(Path.of(args[0], "token-in-force"));
            long t0 = System.currentTimeMillis();
            CompletableFuture<?> write = client.operator(token).putSensor(sensor);
            if (random.nextInt(3) == 0) {
                write.orTimeout(1L << random.nextInt(2, 12), TimeUnit.MILLISECONDS);
            }
            write.whenComplete((_, failure) -> log.printf(
                    Locale.ROOT,
                    "{\"op\":\"java write\",\"name\":\"%s\",\"outcome\":\"%s\",\"t0\":%d,\"t1\":%d}%n",
                    name, outcome(failure), t0, System.currentTimeMillis()));
            Thread.sleep(400);
        }
    }

    private static String outcome(Throwable failure) {
        return switch (failure) {
            case null -> "saved";
            case CompletionException wrapper -> outcome(wrapper.getCause());
            case TimeoutException _ -> "given up";
            case Refusal refusal -> refusal.code().name();
            default -> failure.getClass().getName();
        };
    }
}
