package org.harbinger.server;

import com.sun.management.OperatingSystemMXBean;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.harbinger.api.WireNames;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Session;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.http.HttpFront;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Route;
import org.harbinger.server.routes.SearchRoute;
import org.harbinger.wire.AnswerDecoder;
import org.harbinger.wire.AnswerEncoder;
import org.harbinger.wire.Bytes;
import org.harbinger.wire.Format;

/**
 * Times the HTTP layer and the client alone, over one fixed answer. Its arguments are one of:
 *
 * <ul>
 *   <li>{@code codecs}
 *   <li>{@code serve PORT LOOPS MICROS_OF_WORK_A_QUERY}
 *   <li>{@code load binary|json QUERIES_A_SECOND SECONDS THREADS URL...}
 * </ul>
 */
final class HttpBenchmark {
    private static final int ROWS = 500;
    private static final Query QUERY = Query.of(
                    "bike-dock", new Area.Circle(51.5, -0.12, 2000), Range.atLeast(5), Mode.RELIABLE)
            .withWaitMillis(0);
    private static final Answer ANSWER = answer();

    private HttpBenchmark() {}

    static void main(String[] args) throws Exception {
        switch (args[0]) {
            case "codecs" -> codecs();
            case "serve" -> serve(Integer.parseInt(args[1]), Integer.parseInt(args[2]), Integer.parseInt(args[3]));
            case "load" ->
                load(
                        sender(args[1], Integer.parseInt(args[4]), List.of(args).subList(5, args.length)),
                        Integer.parseInt(args[2]),
                        Integer.parseInt(args[3]));
            default -> throw new IllegalArgumentException("codecs, serve or load");
        }
    }

    /** Two rows in three are candidates with a reading. */
    private static Answer answer() {
        SplittableRandom random = new SplittableRandom(1);
        Rows rows = new Rows(ROWS);
        for (int i = 0; i < ROWS; i++) {
            byte[] id = ("d" + random.nextInt(1_000_000, 2_000_000)).getBytes(StandardCharsets.UTF_8);
            int row = rows.add(id, random.nextInt(3) == 0 ? Label.REJECTED : Label.PREDICTED_MATCH, random.nextFloat());
            rows.setPlace(row, random.nextDouble(51, 52), random.nextDouble(-1, 1), random.nextDouble(2000));
            rows.setReading(row, random.nextInt(30), random.nextInt(1, 9999), 1_798_000_000_000L + random.nextInt());
        }
        return new Answer(rows.counts(), 300, rows, true, List.of(), null, 0);
    }

    private static void codecs() throws Exception {
        Bytes out = new Bytes();
        for (Format format : Format.values()) {
            time("encode " + format, () -> {
                AnswerEncoder encoder = new AnswerEncoder(format, QUERY, ANSWER, 0);
                encoder.nextPiece(out, Integer.MAX_VALUE);
                encoder.appendTail(out, () -> 0, () -> 0);
                return out.size();
            });
            if (format != Format.GEOJSON) {
                time(
                        "decode " + format,
                        () -> AnswerDecoder.decode(format, out.array(), out.size(), 0)
                                        .complete()
                                ? out.size()
                                : 0);
            }
        }
    }

    private static void time(String name, Callable<Integer> work) throws Exception {
        double[] nanosPerRow = new double[9];
        long bytes = 0;
        for (int round = 0; round < nanosPerRow.length; round++) {
            long startNanos = System.nanoTime();
            for (int i = 0; i < 2000; i++) {
                bytes = work.call();
            }
            nanosPerRow[round] = (System.nanoTime() - startNanos) / 2000.0 / ROWS;
        }
        Arrays.sort(nanosPerRow);
        System.out.printf("%-26s %4.0f ns a row (median of 9), %3d bytes a row%n", name, nanosPerRow[4], bytes / ROWS);
    }

    private static void serve(int port, int loops, int workMicros) throws Exception {
        Path folder = Files.createTempDirectory("harbinger-benchmark");
        Credentials.create(folder);
        RealHost host = RealHost.startWithoutDisk(loops, Credentials.load(folder, Role.SERVER));
        SearchRoute.Index index = (_, _, loop) -> CompletableFuture.supplyAsync(() -> work(workMicros), loop);
        Route health = Route.onLoop(
                "GET /healthz",
                Route.Access.ANYONE,
                _ -> CompletableFuture.completedFuture(Reply.json(HttpResponseStatus.OK, "ok")));
        new HttpFront(
                        host,
                        List.of(new SearchRoute(index, _ -> List.of(), host.clock()).route(), health),
                        (_, _) -> "",
                        new Metrics())
                .listen(new HostPort("127.0.0.1", port), null);
        Thread.currentThread().join();
    }

    private static Answer work(int micros) {
        for (long endNanos = System.nanoTime() + micros * 1000L; System.nanoTime() < endNanos; ) {
            Thread.onSpinWait();
        }
        Rows rows = SpareRows.take(ROWS);
        rows.addAll(ANSWER.rows());
        return new Answer(ANSWER.counts(), ANSWER.expectedMatches(), rows, true, List.of(), null, 0);
    }

    private static IntFunction<CompletableFuture<?>> sender(String how, int threads, List<String> urls) {
        HarbingerClient client = HarbingerClient.to(urls)
                .format(WireNames.parse(Format.class, "format", how))
                .threads(threads)
                .build();
        List<Session> sessions =
                Stream.generate(client::newSession).limit(20_000).toList();
        return i -> sessions.get(i % sessions.size()).search(QUERY);
    }

    /** Open loop: a query's time counts from when it was due. The first 10 seconds ramp up, and are not reported. */
    private static void load(IntFunction<CompletableFuture<?>> sender, int perSecond, int seconds) throws Exception {
        for (int step = 1; step <= 10; step++) {
            run(sender, perSecond * step / 10, 1);
        }
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long cpuNanos = system.getProcessCpuTime();
        long[] nanos = run(sender, perSecond, seconds);
        double cpuMicros = (system.getProcessCpuTime() - cpuNanos) / 1e3 / nanos.length;
        long[] answered =
                Arrays.stream(nanos).filter(took -> took >= 0).sorted().toArray();
        System.out.printf(
                "%d answered a second, %d failed; p50 %.1f, p99 %.1f, max %.1f ms; %.0f us of client CPU a query%n",
                answered.length / seconds,
                nanos.length - answered.length,
                answered[answered.length / 2] / 1e6,
                answered[(int) (answered.length * 0.99)] / 1e6,
                answered[answered.length - 1] / 1e6,
                cpuMicros);
        System.exit(0);
    }

    private static long[] run(IntFunction<CompletableFuture<?>> sender, int perSecond, int seconds)
            throws InterruptedException {
        long[] nanos = new long[perSecond * seconds];
        CountDownLatch done = new CountDownLatch(nanos.length);
        long startNanos = System.nanoTime();
        for (int i = 0; i < nanos.length; i++) {
            int query = i;
            long dueNanos = startNanos + i * 1_000_000_000L / perSecond;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            sender.apply(i).whenComplete((_, failure) -> {
                nanos[query] = failure == null ? Math.max(0, System.nanoTime() - dueNanos) : -1;
                done.countDown();
            });
        }
        done.await();
        return nanos;
    }
}
