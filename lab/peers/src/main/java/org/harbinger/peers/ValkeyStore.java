package org.harbinger.peers;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.harbinger.api.Area;
import org.harbinger.api.Range;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.Protocol;

/**
 * Valkey servers that each hold a full copy, since one runs its commands on one core. The members of a geo set are whole
 * entries, so one GEOSEARCH returns the rows with no further look-up. A hash finds the member that an update replaces,
 * and a set sorted by value gives counts.
 */
final class ValkeyStore implements Store {
    /** Short, since the server runs nothing else meanwhile. */
    private static final int BATCH = 100;

    private static final int TIMEOUT_MILLIS = 10_000;
    /** Valkey's Earth is 0.03% larger than ours, and it rounds places by up to 0.6 m. */
    private static final double RADIUS_FACTOR = 1.0003;

    private static final byte[] PUT = utf8("""
            for i = 1, #ARGV, 5 do
              local id, member = ARGV[i], ARGV[i + 1]
              local old = redis.call('HGET', KEYS[3], id)
              if old then redis.call('ZREM', KEYS[1], old) end
              redis.call('GEOADD', KEYS[1], ARGV[i + 2], ARGV[i + 3], member)
              redis.call('ZADD', KEYS[2], ARGV[i + 4], id)
              redis.call('HSET', KEYS[3], id, member)
            end
            """);

    private final List<Jedis> writers;

    @SuppressWarnings("ThreadLocalUsage") // There is one store for each kind, for the life of the process.
    private final ThreadLocal<Jedis> reader;

    private final byte[] places;
    private final byte[] values;
    private final List<byte[]> keys;

    ValkeyStore(List<String> hostPorts, String password, int kind) {
        JedisClientConfig config = DefaultJedisClientConfig.builder()
                .password(password)
                .timeoutMillis(TIMEOUT_MILLIS)
                .build();
        List<HostAndPort> servers = hostPorts.stream().map(HostAndPort::from).toList();
        AtomicInteger turn = new AtomicInteger();
        writers = servers.stream().map(server -> new Jedis(server, config)).toList();
        reader = ThreadLocal.withInitial(() -> new Jedis(servers.get(turn.getAndIncrement() % servers.size()), config));
        places = utf8("places" + kind);
        values = utf8("values" + kind);
        keys = List.of(places, values, utf8("members" + kind));
    }

    @Override
    public void load(List<Entry> entries) {
        update(entries);
    }

    @Override
    public void update(List<Entry> entries) {
        for (int from = 0; from < entries.size(); from += BATCH) {
            List<byte[]> arguments = new ArrayList<>();
            for (Entry entry : entries.subList(from, Math.min(entries.size(), from + BATCH))) {
                Collections.addAll(
                        arguments,
                        utf8(entry.id()),
                        entry.packed(),
                        utf8(entry.lon()),
                        utf8(entry.lat()),
                        utf8(entry.value()));
            }
            writers.forEach(writer -> writer.eval(PUT, keys, arguments));
        }
    }

    @Override
    public void near(Area.Circle circle, Hits hits) {
        // A raw command, because the typed one makes an object for each member.
        List<?> members = (List<?>) reader.get()
                .sendCommand(
                        Protocol.Command.GEOSEARCH,
                        places,
                        utf8("FROMLONLAT"),
                        utf8(circle.lon()),
                        utf8(circle.lat()),
                        utf8("BYRADIUS"),
                        utf8(circle.radiusMeters() * RADIUS_FACTOR + 1),
                        utf8("m"));
        members.forEach(member -> hits.addPacked((byte[]) member));
    }

    @Override
    public void slice(int from, int to, Hits hits) {
        reader.get().zrange(places, from, to - 1L).forEach(hits::addPacked);
    }

    @Override
    public int count(Range range) {
        return (int) reader.get().zcount(values, range.min(), range.max());
    }

    private static byte[] utf8(Object value) {
        return value.toString().getBytes(StandardCharsets.UTF_8);
    }
}
