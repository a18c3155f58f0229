package org.harbinger.lab.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The CPU time of a run's machines. Each keeps a file {@code ROLE.cpu.csv}, whose rows hold a Unix time in milliseconds,
 * and running totals in hundredths of a second: of its program, of all work on the machine, and of all its cores' time.
 */
public final class CpuLogs {
    static final String SUFFIX = ".cpu.csv";

    /**
     * What one role's machines used over some time.
     *
     * @param cores of their programs together
     * @param busiest the highest share of a machine that was in use, by anything
     */
    public record Use(double cores, double meanBusy, double busiest) {}

    private record Row(long unixMillis, long program, long busy, long all) {}

    private record Machine(String role, List<Row> rows) {}

    private final List<Machine> machines = new ArrayList<>();

    CpuLogs(List<Path> files) throws IOException {
        for (Path file : files) {
            String name = file.getFileName().toString();
            if (name.endsWith(SUFFIX)) {
                List<Row> rows = Files.readAllLines(file).stream()
                        .filter(line -> line.matches("\\d+(,\\d+){3}")) // The last may be cut short.
                        .map(line -> line.split(",", -1))
                        .map(row -> new Row(
                                Long.parseLong(row[0]),
                                Long.parseLong(row[1]),
                                Long.parseLong(row[2]),
                                Long.parseLong(row[3])))
                        .toList();
                machines.add(new Machine(name.replace(SUFFIX, ""), rows));
            }
        }
    }

    Use use(String role, long fromMillis, long toMillis) {
        double cores = 0;
        DoubleSummaryStatistics busy = new DoubleSummaryStatistics();
        for (Machine machine : machines) {
            List<Row> rows = machine.rows().stream()
                    .filter(row -> fromMillis <= row.unixMillis() && row.unixMillis() <= toMillis)
                    .toList();
            if (machine.role().equals(role) && rows.size() > 1) {
                cores += 10 * growth(rows, Row::program) / growth(rows, Row::unixMillis);
                busy.accept(growth(rows, Row::busy) / Math.max(1, growth(rows, Row::all)));
            }
        }
        return new Use(cores, busy.getAverage(), Math.max(0, busy.getMax()));
    }

    /** A program that restarts counts from zero again. */
    private static double growth(List<Row> rows, ToDoubleFunction<Row> total) {
        double sum = 0;
        for (int i = 1; i < rows.size(); i++) {
            sum += Math.max(0, total.applyAsDouble(rows.get(i)) - total.applyAsDouble(rows.get(i - 1)));
        }
        return sum;
    }
}
