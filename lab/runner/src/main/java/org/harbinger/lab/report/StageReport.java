package org.harbinger.lab.report;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.harbinger.lab.report.StageBook.Sheet;

/** Pools the {@link StageBook}s of a run's loads, and sets the machines' CPU time beside them. */
public final class StageReport {
    /**
     * One stage, over all loads.
     *
     * @param perCoreS the queries answered whole for each second of the servers' CPU time; 0 if that was not logged
     */
    public record Row(
            int servers,
            String client,
            double sentPerS,
            double whole,
            long failed,
            long incomplete,
            Latency noWait,
            double perCoreS,
            CpuLogs.Use serversUse,
            CpuLogs.Use loadsUse) {}

    private final List<Row> rows;

    public StageReport(List<Path> folders) throws IOException {
        List<Path> files = Review.filesUnder(folders);
        Map<Long, List<Sheet>> byStart = new TreeMap<>();
        for (Path file : files) {
            if (file.toString().endsWith(StageBook.SUFFIX)) {
                for (Sheet sheet : ReportFiles.JSON.readValue(file, Sheet[].class)) {
                    byStart.computeIfAbsent(sheet.fromMillis(), _ -> new ArrayList<>())
                            .add(sheet);
                }
            }
        }
        CpuLogs cpu = new CpuLogs(files);
        rows = byStart.values().stream().map(sheets -> pool(sheets, cpu)).toList();
    }

    public List<Row> rows() {
        return rows;
    }

    public void addTo(ReportFiles files) {
        if (!rows.isEmpty()) {
            files.put("stages", rows)
                    .remark(
                            "Stages",
                            "the scenario, and what followed it\n"
                                    + "servers client    sent/s   whole  p50, ms  p99, ms  /core-s  cores  servers busy, most  loads, most\n"
                                    + rows.stream().map(StageReport::describe).collect(Collectors.joining("\n")));
        }
    }

    private static Row pool(List<Sheet> sheets, CpuLogs cpu) {
        Sheet first = sheets.getFirst();
        Histogram noWait = Latency.newHistogram();
        sheets.forEach(sheet -> noWait.add(sheet.noWait()));
        double seconds = (first.toMillis() - first.fromMillis()) / 1e3;
        long sent = sum(sheets, Sheet::sent);
        long failed = sum(sheets, Sheet::failed);
        long incomplete = sum(sheets, Sheet::incomplete);
        double whole = (double) (sent - failed - incomplete);
        CpuLogs.Use servers = cpu.use("server", first.fromMillis(), first.toMillis());
        return new Row(
                first.servers(),
                first.client(),
                sent / seconds,
                whole / Math.max(1, sent),
                failed,
                incomplete,
                Latency.ofMicros(noWait),
                servers.cores() > 0 ? whole / seconds / servers.cores() : 0,
                servers,
                cpu.use("load", first.fromMillis(), first.toMillis()));
    }

    private static long sum(List<Sheet> sheets, ToLongFunction<Sheet> count) {
        return sheets.stream().mapToLong(count).sum();
    }

    private static String describe(Row row) {
        return String.format(
                Locale.ROOT,
                "%7d %-6s %,9.0f %6.2f%% %8.1f %8.1f %,8.0f %6.1f %12.0f%% %4.0f%% %11.0f%%",
                row.servers(),
                row.client(),
                row.sentPerS(),
                100 * row.whole(),
                row.noWait().p50(),
                row.noWait().p99(),
                row.perCoreS(),
                row.serversUse().cores(),
                100 * row.serversUse().meanBusy(),
                100 * row.serversUse().busiest(),
                100 * row.loadsUse().busiest());
    }
}
