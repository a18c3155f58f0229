package org.harbinger.peers;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Range;
import org.jspecify.annotations.Nullable;

/**
 * An unlogged PostGIS table in spatial order, with a GiST index. No index holds a column that changes, and each page
 * has room to spare, so updates are heap-only. Statements are prepared once for each thread's connection, and return
 * their rows as one binary value.
 */
final class PostgisStore implements Store {
    private static final int LOAD_BATCH = 20_000;
    /** Shared by the kinds, which are in one database. The driver keeps each connection's prepared statements. */
    private static final ThreadLocal<@Nullable Connection> CONNECTION = new ThreadLocal<>();

    private final String url;
    private final String password;
    private final String table;

    PostgisStore(String hostPort, String password, int kind) {
        this.url = "jdbc:postgresql://" + hostPort + "/postgres?prepareThreshold=-1&sslmode=disable";
        this.password = password;
        this.table = "kind" + kind;
    }

    @Override
    public void load(List<Entry> entries) throws SQLException {
        execute("CREATE EXTENSION IF NOT EXISTS postgis");
        execute("CREATE UNLOGGED TABLE " + table
                + " (position serial, sensor int, value float8, place geometry(Point), entry bytea)"
                + " WITH (fillfactor = 80)");
        for (int from = 0; from < entries.size(); from += LOAD_BATCH) {
            List<Entry> batch = entries.subList(from, Math.min(entries.size(), from + LOAD_BATCH));
            execute(
                    "INSERT INTO " + table + " (sensor, value, entry, place)"
                            + " SELECT s, v, e, ST_Point(x, y) FROM unnest(?, ?, ?, ?, ?) AS u(s, v, e, x, y)",
                    batch.stream().mapToInt(Entry::sensor).toArray(),
                    batch.stream().mapToDouble(Entry::value).toArray(),
                    batch.stream().map(Entry::packed).toArray(byte[][]::new),
                    batch.stream().mapToDouble(Entry::lon).toArray(),
                    batch.stream().mapToDouble(Entry::lat).toArray());
        }
        execute("CREATE UNIQUE INDEX ON " + table + " (sensor)");
        execute("CREATE UNIQUE INDEX ON " + table + " (position)");
        execute("CREATE INDEX ON " + table + " USING gist (place)");
        execute("VACUUM (FREEZE, ANALYZE) " + table);
    }

    @Override
    public void update(List<Entry> entries) throws SQLException {
        execute(
                "UPDATE " + table + " SET value = v, entry = e FROM unnest(?, ?, ?) AS u(s, v, e) WHERE sensor = s",
                entries.stream().mapToInt(Entry::sensor).toArray(),
                entries.stream().mapToDouble(Entry::value).toArray(),
                entries.stream().map(Entry::packed).toArray(byte[][]::new));
    }

    @Override
    public void near(Area.Circle circle, Hits hits) throws SQLException {
        Area.Box box = Store.boxAround(circle);
        // The subquery makes the box once. A generic plan would otherwise be free to make it for each row.
        find(
                hits,
                "place && (SELECT ST_MakeEnvelope(?, ?, ?, ?)) AND value BETWEEN ? AND ?",
                box.west(),
                box.south(),
                box.east(),
                box.north(),
                hits.wanted().min(),
                hits.wanted().max());
    }

    @Override
    public void slice(int from, int to, Hits hits) throws SQLException {
        find(hits, "position > ? AND position <= ?", from, to);
    }

    @Override
    public int count(Range range) throws SQLException {
        String sql = "SELECT count(*) FROM " + table + " WHERE value BETWEEN ? AND ?";
        try (PreparedStatement statement = prepare(sql, range.min(), range.max());
                ResultSet result = statement.executeQuery()) {
            result.next();
            return result.getInt(1);
        }
    }

    private void find(Hits hits, String condition, Object... arguments) throws SQLException {
        String sql = "SELECT coalesce(string_agg(entry, ''), '') FROM " + table + " WHERE " + condition;
        try (PreparedStatement statement = prepare(sql, arguments);
                ResultSet result = statement.executeQuery()) {
            result.next();
            hits.addPacked(result.getBytes(1));
        }
    }

    private void execute(String sql, Object... arguments) throws SQLException {
        try (PreparedStatement statement = prepare(sql, arguments)) {
            statement.execute();
        }
    }

    private PreparedStatement prepare(String sql, Object... arguments) throws SQLException {
        Connection connection = CONNECTION.get();
        if (connection == null) {
            connection = DriverManager.getConnection(url, "peers", password);
            CONNECTION.set(connection);
        }
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int i = 0; i < arguments.length; i++) {
            statement.setObject(i + 1, arguments[i]);
        }
        return statement;
    }
}
