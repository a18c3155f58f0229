package org.harbinger.lab.burn;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.search.TileCache;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TileVersions;
import org.harbinger.lab.burn.BuggyBuild.Replaces;
import org.jspecify.annotations.Nullable;

/**
 * A simulated task runs whole, so a search never meets half of a write. These builds put that in. At every write to a table, one search
 * takes the tile just before it and another in the middle of it, and the first stores its tile only once the write is over.
 */
public final class TileRaces {
    private static final IdentityHashMap<TileVersions, Object> TILES = new IdentityHashMap<>();
    private static @Nullable Object takenBefore;
    private static long writes;

    private TileRaces() {}

    /** No bug: the product must keep its promises. */
    public static final class Preempted {
        @Replaces(call = "ShardSearch.keepTilesIn", in = "index.shard")
        public static void watch(ShardSearch search, TileCache cache) throws ReflectiveOperationException {
            TileRaces.watch(search, cache);
        }

        @Replaces(call = "TileVersions.beginWrite", in = "core")
        public static void begin(TileVersions versions, int slot) throws ReflectiveOperationException {
            takenBefore = take(versions, slot);
            versions.beginWrite(slot);
            take(versions, slot);
        }

        @Replaces(call = "TileVersions.endWrite", in = "core")
        public static void end(TileVersions versions, int slot) throws ReflectiveOperationException {
            versions.endWrite(slot);
            // Only every other time, since it overwrites whatever the second search stored.
            if (takenBefore != null && writes++ % 2 == 0) {
                call(field(TILES.get(versions), "shelf"), "keep", takenBefore);
            }
        }

        private Preempted() {}
    }

    /** A bug that only preemption shows: a tile gets its new version before the write, and not after it. */
    public static final class VersionRaisedTooSoon {
        @Replaces(call = "ShardSearch.keepTilesIn", in = "index.shard")
        public static void watch(ShardSearch search, TileCache cache) throws ReflectiveOperationException {
            TileRaces.watch(search, cache);
        }

        @Replaces(call = "TileVersions.beginWrite", in = "core")
        public static void begin(TileVersions versions, int slot) throws ReflectiveOperationException {
            versions.beginWrite(slot);
            versions.endWrite(slot);
            take(versions, slot);
        }

        @Replaces(call = "TileVersions.endWrite", in = "core")
        public static void end(TileVersions versions, int slot) {}

        private VersionRaisedTooSoon() {}
    }

    /** A bug: a kept tile is used whatever has been written since. */
    public static final class StaleTile {
        @Replaces(call = "TileVersions.of", in = "core.search.Tiles")
        public static long version(TileVersions versions, int tile) {
            return 0;
        }

        private StaleTile() {}
    }

    private static void watch(ShardSearch search, TileCache cache) throws ReflectiveOperationException {
        search.keepTilesIn(cache);
        TILES.put(((SensorTable) field(search, "table")).tileVersions(), field(search, "tiles"));
    }

    /** Does what a search would for a slot's tile. Null if no search can find the slot yet. */
    private static @Nullable Object take(TileVersions versions, int slot) throws ReflectiveOperationException {
        Object tiles = TILES.get(versions);
        int published = tiles == null ? 0 : ((SensorTable) field(tiles, "table")).publishedSlots();
        return slot < published ? call(tiles, "current", TileVersions.tileOf(slot), published) : null;
    }

    private static Object call(Object owner, String name, Object... arguments) throws ReflectiveOperationException {
        Method method = Arrays.stream(owner.getClass().getDeclaredMethods())
                .filter(each -> each.getName().equals(name))
                .findFirst()
                .orElseThrow();
        method.setAccessible(true);
        return method.invoke(owner, arguments);
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
