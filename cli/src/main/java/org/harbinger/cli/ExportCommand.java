package org.harbinger.cli;

import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.transfer.Export;
import org.harbinger.transfer.Progress;
import org.harbinger.transfer.RemoteRegistry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = "Writes the registered sensors in a form that imports back unchanged.",
        footer = "  harbinger export --out sensors.csv")
final class ExportCommand implements Callable<Integer> {
    private static final String GZIP = ".GZ";

    /** These are links to whatever the shell opened, which must not be replaced or emptied. */
    private static final Set<String> STANDARD_OUTPUT = Set.of("/dev/stdout", "/dev/fd/1", "/proc/self/fd/1");

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--out",
            paramLabel = "FILE",
            description = "Replaced only by a whole export, and gzipped if it ends in .gz; otherwise standard output.")
    @Nullable
    Path file;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, jsonl, geojson or gbfs; otherwise by the file's ending, or jsonl.")
    Export.@Nullable Format format;

    @Option(names = "--kind", paramLabel = "KIND", description = "Only sensors of this kind.")
    @Nullable
    String kind;

    @Option(names = "--gateway", paramLabel = "ID", description = "Only sensors behind this gateway.")
    @Nullable
    String gateway;

    @Override
    public Integer call() throws IOException {
        if (file == null || STANDARD_OUTPUT.contains(file.toString())) {
            writeTo(new FileOutputStream(FileDescriptor.out)); // System.out would hide a full disk.
        } else if (Files.exists(file) && !Files.isRegularFile(file)) {
            writeTo(Files.newOutputStream(file));
        } else {
            long count = WholeFile.replace(file, this::writeTo);
            System.out.printf(Locale.ROOT, "Wrote %,d sensors to %s%n", count, file);
        }
        return 0;
    }

    private long writeTo(OutputStream bytes) throws IOException {
        Writer exact = new OutputStreamWriter(
                name().endsWith(GZIP) ? new GZIPOutputStream(bytes) : bytes, StandardCharsets.UTF_8);
        boolean shown = Terminal.mayBeOne(file == null ? Path.of("/dev/stdout") : file);
        try (Writer out = new BufferedWriter(shown ? Terminal.guarded(exact) : exact);
                ProgressBar bar = new ProgressBar()) {
            Progress progress = file == null ? (_, _, _) -> {} : bar;
            return cluster.asOperator(operator -> {
                Refusal.require(
                        kind == null
                                || operator.kinds().join().stream()
                                        .anyMatch(known -> known.name().equals(kind)),
                        "--kind",
                        "is not a kind that the cluster knows");
                Refusal.require(
                        gateway == null
                                || operator.gateways().join().stream()
                                        .anyMatch(known -> known.id().equals(gateway)),
                        "--gateway",
                        "is not a gateway that the cluster knows");
                Wholeness whole = Wholeness.require(operator);
                try {
                    long count =
                            new Export(chosenFormat(), out).run(new RemoteRegistry(operator), this::isWanted, progress);
                    whole.requireStill();
                    return count;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    private boolean isWanted(Sensor sensor) {
        return (kind == null || kind.equals(sensor.kind())) && (gateway == null || gateway.equals(sensor.gateway()));
    }

    private String name() {
        return String.valueOf(file).toUpperCase(Locale.ROOT);
    }

    private Export.Format chosenFormat() {
        return format != null
                ? format
                : Stream.of(Export.Format.values())
                        .filter(known -> name().endsWith("." + known) || name().endsWith("." + known + GZIP))
                        .findFirst()
                        .orElse(Export.Format.JSONL);
    }
}
