package org.harbinger.micro;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.harbinger.api.Answer;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.harbinger.api.WireNames;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.search.LeaderTimestamp;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.Wants;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;
import org.harbinger.wire.AnswerEncoder;
import org.harbinger.wire.Bytes;
import org.harbinger.wire.Format;
import org.harbinger.wire.Gzip;

/**
 * Times what a query pays for its rows, stage by stage, with the working set of a real server: a scenario's whole city, its traffic,
 * and the readings that the planners ask for. It is one thread on a virtual clock, so every run does the same work, and a checksum shows
 * whether two builds give the same answers. HTTP, coordination and the log are left out.
 *
 * <p>Arguments: the absolute paths of a scenario and of a folder of traces,
 * a format or {@code gzip}, and then spells such as {@code 4000:10}, each with one server's
 * queries a second and its length in seconds.
 */
public final class CityBenchmark {
    private static final long SHARED_COUNT_MILLIS = 400;
    private static final int PIECE_BYTES = 288 << 10;

    private enum Stage {
        FIND,
        TOP,
        FORECAST,
        PLAN,
        LABEL,
        ENCODE,
        GZIP,
        COPY
    }

    private final WholeCity city;
    private final Format format;
    private final boolean gzip;
    private final Scope scope = new Scope();
    private final Wants wants = new Wants();
    private final Bytes piece = new Bytes();
    private final Bytes packed = new Bytes();
    private final ByteBuffer direct = ByteBuffer.allocateDirect(4 * PIECE_BYTES);

    /** Each answer is copied here, untimed, which evicts from the processor's caches what a socket's buffers would. */
    private final ByteBuffer socket = ByteBuffer.allocateDirect(8 * PIECE_BYTES);

    private final CRC32C checksum = new CRC32C();
    private final long[] nanos = new long[Stage.values().length];
    private long markNanos;
    private long countedMillis;
    private long rowCount;
    private long byteCount;

    private CityBenchmark(WholeCity city, String form) {
        this.city = city;
        gzip = form.equals("gzip");
        format = gzip ? Format.JSON : WireNames.parse(Format.class, "format", form);
    }

    public static void main(String[] args) {
        Scenario scenario = Scenario.read(Path.of(args[0]));
        World world = World.load(scenario, Path.of(args[1]));
        CityBenchmark benchmark = new CityBenchmark(new WholeCity(world), args[2]);
        long fromMillis = 0;
        for (String spell : List.of(args).subList(3, args.length)) {
            int colon = spell.indexOf(':');
            Scenario atRate = Traffic.atRate(scenario, Double.parseDouble(spell.substring(0, colon)));
            long toMillis = fromMillis + 1000 * Long.parseLong(spell.substring(colon + 1));
            benchmark.run(spell, new Traffic(atRate, world.city(), fromMillis, toMillis, 0, Slot.ONLY));
            fromMillis = toMillis;
        }
    }

    private void run(String spell, Traffic traffic) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long cpuNanos = threads.getCurrentThreadCpuTime();
        long wallNanos = System.nanoTime();
        long readings = city.readings();
        Arrays.fill(nanos, 0);
        rowCount = 0;
        byteCount = 0;
        int queries = 0;
        for (; traffic.hasNext(); queries++) {
            city.advanceTo(traffic.nextNanos() / 1_000_000);
            answer(traffic.next().query());
        }
        // A stage is too short to time by the thread's own clock, so each is scaled by the share of the time that the
        // thread ran.
        double scale = (double) (threads.getCurrentThreadCpuTime() - cpuNanos)
                / (System.nanoTime() - wallNanos)
                / 1e3
                / queries;
        StringBuilder line = new StringBuilder(spell);
        for (Stage stage : Stage.values()) {
            line.append(" %s %.1f".formatted(WireNames.of(stage), nanos[stage.ordinal()] * scale));
        }
        System.out.printf(
                "%s sum %.1f us; %d rows, %d bytes; %d readings; checksum %08x%n",
                line,
                Arrays.stream(nanos).sum() * scale,
                rowCount / queries,
                byteCount / queries,
                city.readings() - readings,
                checksum.getValue());
    }

    private void answer(Query query) {
        if (query.area().isEverywhere()) {
            count(query);
            return;
        }
        Rows rows = new Rows(0);
        List<CityShard> shards = city.shardsOf(query);
        markNanos = System.nanoTime();
        double expected = 0;
        for (CityShard shard : shards) {
            Rows part = search(shard, query, 1f / shards.size());
            expected += scope.expectedMatches();
            Rows smaller = part.size() > rows.size() ? rows : part;
            rows = part.size() > rows.size() ? part : rows;
            if (query.mode() != Mode.TOP && smaller.size() > 0) {
                rows.addAll(smaller);
                SpareRows.giveBack(smaller);
            }
            end(Stage.LABEL);
        }
        encode(query, new Answer(rows.counts(), expected, rows, true, List.of(), null, 0));
    }

    /** A server shares a count of the whole city among the queries of 400 ms. A listing of it is too rare to time. */
    private void count(Query query) {
        if (query.mode() == Mode.COUNT && city.nowMillis() - countedMillis >= SHARED_COUNT_MILLIS) {
            countedMillis = city.nowMillis();
            for (CityShard shard : city.shardsOf(query)) {
                markNanos = System.nanoTime();
                shard.search.findUnmeasured(query.area(), scope);
                end(Stage.FIND);
                shard.search.forecast(query.range(), ForecastTime.now(countedMillis), scope, 0, scope.size());
                end(Stage.FORECAST);
                plan(shard, query, 0.1f);
                shard.search.count(query, scope, timestamp(), 0);
                end(Stage.LABEL);
            }
        }
    }

    private LeaderTimestamp timestamp() {
        return new LeaderTimestamp(city.tickAt(city.nowMillis()), 1, 0);
    }

    private Rows search(CityShard shard, Query query, float share) {
        if (query.mode() == Mode.TOP) {
            shard.search.scope(query, city.nowMillis(), timestamp(), scope);
            end(Stage.TOP);
        } else {
            shard.search.find(query.area(), 1, scope);
            end(Stage.FIND);
            shard.search.forecast(query.range(), ForecastTime.now(city.nowMillis()), scope, 0, scope.size());
            end(Stage.FORECAST);
        }
        plan(shard, query, share);
        return shard.search.label(query, scope, timestamp());
    }

    /** The reads are asked for, but no query waits for them. */
    private void plan(CityShard shard, Query query, float share) {
        wants.clear();
        shard.planner.choose(query, scope, city.nowMillis(), query.waitMillis(), wants);
        shard.planner.noteQuery(query, "", scope, share, city.nowMillis());
        end(Stage.PLAN);
        for (int i = 0; i < wants.size(); i++) {
            shard.planner.request(wants.slot(i), wants.value(i), wants.purpose(i), city.nowMillis(), shard);
        }
        markNanos = System.nanoTime();
    }

    private void encode(Query query, Answer answer) {
        AnswerEncoder encoder = new AnswerEncoder(format, query, answer, 0);
        Gzip stream = gzip ? encoder.gzip() : null;
        for (boolean last = false; !last; ) {
            last = !encoder.nextPiece(piece, PIECE_BYTES);
            if (last) {
                encoder.appendTail(piece, () -> 0, city::nowMillis);
            }
            end(Stage.ENCODE);
            if (stream != null) {
                stream.compress(piece, last, packed);
                end(Stage.GZIP);
            }
            Bytes sent = gzip ? packed : piece;
            direct.put(sent.array(), 0, sent.size());
            end(Stage.COPY);
            send();
        }
        rowCount += answer.rows().size();
        SpareRows.giveBack(answer.rows());
    }

    private void send() {
        byteCount += direct.position();
        (socket.remaining() < direct.position() ? socket.clear() : socket).put(direct.flip());
        checksum.update(direct.flip());
        direct.clear();
        markNanos = System.nanoTime();
    }

    private void end(Stage stage) {
        long now = System.nanoTime();
        nanos[stage.ordinal()] += now - markNanos;
        markNanos = now;
    }
}
