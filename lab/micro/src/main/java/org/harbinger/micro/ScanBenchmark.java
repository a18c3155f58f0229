package org.harbinger.micro;

import java.util.concurrent.TimeUnit;
import org.harbinger.api.Mode;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** One shard's share of a query, at a new place each time. Each stage includes those before it. */
@State(Scope.Thread)
@BenchmarkMode(org.openjdk.jmh.annotations.Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
public class ScanBenchmark {
    private final Town town = new Town(1);
    private final Town point = new Town(0);

    @Benchmark
    public int find() {
        town.search.findUnmeasured(town.nextQuery(Mode.RELIABLE).area(), town.scope);
        return town.scope.size();
    }

    @Benchmark
    public int forecast() {
        town.search.scope(town.nextQuery(Mode.RELIABLE), Town.NOW_MILLIS, town.scope);
        return town.scope.size();
    }

    @Benchmark
    public int label() {
        Rows rows = town.rows(town.nextQuery(Mode.RELIABLE));
        int size = rows.size();
        SpareRows.giveBack(rows);
        return size;
    }

    @Benchmark
    public Rows top() {
        return town.rows(town.nextQuery(Mode.TOP).withLimit(5));
    }

    @Benchmark
    public Rows topAtOnePoint() {
        return point.rows(point.nextQuery(Mode.TOP).withLimit(5));
    }
}
