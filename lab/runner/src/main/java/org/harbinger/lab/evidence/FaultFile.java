package org.harbinger.lab.evidence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** The fault log on disk. It is plain CSV, so that whoever harms a cluster by other means can write it too. */
public final class FaultFile {
    public static final String NAME = "faults.csv";
    private static final String HEADER = "action,target,from_ms,to_ms";

    private FaultFile() {}

    /** Writes a whole file, which appears at once. */
    public static void write(Path file, List<FaultLog.Entry> faults) throws IOException {
        Path draft = Files.writeString(file.resolveSibling(NAME + ".part"), HEADER + "\n");
        for (FaultLog.Entry fault : faults) {
            append(draft, fault);
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    static void append(Path file, FaultLog.Entry fault) throws IOException {
        String row = fault.action() + "," + fault.target() + "," + fault.fromMillis() + "," + fault.toMillis() + "\n";
        String text = Files.exists(file) ? row : HEADER + "\n" + row;
        Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    public static List<FaultLog.Entry> read(Path file) throws IOException {
        List<FaultLog.Entry> faults = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            if (line.matches("[^,]*,[^,]*,\\d{1,18},\\d{1,18}")) {
                String[] fields = line.split(",", -1);
                faults.add(
                        new FaultLog.Entry(fields[0], fields[1], Long.parseLong(fields[2]), Long.parseLong(fields[3])));
            } else if (!line.equals(HEADER) && !line.isBlank()) {
                throw new IOException(file + " has a row that is not " + HEADER + ": " + line);
            }
        }
        return faults;
    }
}
