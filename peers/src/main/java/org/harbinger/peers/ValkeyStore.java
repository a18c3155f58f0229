package org.harbinger.peers;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.harbinger.api.Area;
import org.harbinger.api.Range;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.Protocol;

/**
 * A Valkey server that holds one kind. The members of its geo set are whole entries, so one GEOSEARCH returns the rows
 * with no further look-up. A hash finds the member that an update replaces, and a set sorted by value gives counts.
 */
final class ValkeyStore implements Store {
    private static final byte[] PLACES = utf8("places");
    private static final byte[] VALUES = utf8("values");
    private static final List<byte[]> KEYS = List.of(PLACES, VALUES, utf8("members"));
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

    private final Supplier<Jedis> connection;
    private final byte[] putDigest;

    ValkeyStore(String hostPort, String password) {
        JedisClientConfig config = DefaultJedisClientConfig.builder()
                .password(password)
                .timeoutMillis(TIMEOUT_MILLIS)
                .build();
        connection = ThreadLocal.withInitial(() -> new Jedis(HostAndPort.from(hostPort), config))::get;
        putDigest = connection.get().scriptLoad(PUT);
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
            connection.get().evalsha(putDigest, KEYS, arguments);
        }
    }

    @Override
    public void near(Area.Circle circle, Hits hits) {
        // A raw command, because the typed one makes an object for each member.
        List<?> members = (List<?>) connection
                .get()
                .sendCommand(
                        Protocol.Command.GEOSEARCH,
                        PLACES,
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
        connection.get().zrange(PLACES, from, to - 1L).forEach(hits::addPacked);
    }

    @Override
    public int count(Range range) {
        return (int) connection.get().zcount(VALUES, range.min(), range.max());
    }

    private static byte[] utf8(Object value) {
        return value.toString().getBytes(StandardCharsets.UTF_8);
    }
}
