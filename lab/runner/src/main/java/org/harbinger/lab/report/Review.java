package org.harbinger.lab.report;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;
import org.harbinger.field.gateway.ContactLog;
import org.harbinger.field.gateway.ContactLogReader;
import org.harbinger.field.gateway.OfferLog;
import org.harbinger.field.gateway.Transmission;
import org.harbinger.field.world.City;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.EvidenceFile;
import org.harbinger.lab.evidence.FaultFile;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.Witness;

/**
 * Judges a finished run from the files that its loads and fields left, or from their {@link Reduction}. Faults and writes are few and are read first.
 * Answers and contacts are streamed, merged by time over all their files.
 */
public final class Review {
    /** Contacts are read this far ahead of answers, which allows for clocks that differ between machines. */
    private static final long LOOK_AHEAD_MILLIS = 10_000;

    private record Pending(Transmission row, ContactLogReader reader) {}

    private final World world;
    private final List<Path> files;
    private final Set<Integer> lostGateways;
    private final List<Closeable> opened = new ArrayList<>();
    private final PriorityQueue<Pending> contacts = new PriorityQueue<>(
            Comparator.comparingLong(pending -> pending.row().unixMillis()));

    private Review(World world, List<Path> files, Set<Integer> lostGateways) {
        this.lostGateways = lostGateways;
        this.world = world;
        this.files = files;
    }

    /** Uses every piece of evidence at any depth under {@code folders}. */
    public static Report of(World world, List<Path> folders) throws IOException {
        return of(world, folders, Set.of());
    }

    /** Reduced answers are not held against the contact logs of {@code lostGateways}, which went with their machines. */
    public static Report of(World world, List<Path> folders, Set<Integer> lostGateways) throws IOException {
        Review review = new Review(world, filesUnder(folders), lostGateways);
        try {
            return review.judge();
        } finally {
            for (Closeable file : review.opened) {
                file.close();
            }
        }
    }

    static boolean isIn(Path file, String folder) {
        return file.resolveSibling("").endsWith(folder)
                && (file.toString().endsWith(".csv") || file.toString().endsWith(".csv.gz"));
    }

    static void playFaults(List<Path> files, Judge judge) throws IOException {
        for (Path file : files) {
            if (file.endsWith(FaultFile.NAME)) {
                FaultFile.read(file).forEach(judge::fault);
            }
        }
    }

    static List<Path> filesUnder(List<Path> folders) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path folder : folders) {
            try (Stream<Path> tree = Files.walk(folder.toRealPath())) {
                tree.filter(Files::isRegularFile).forEach(files::add);
            }
        }
        return files.stream().distinct().sorted().toList();
    }

    private Report judge() throws IOException {
        List<EvidenceFile> answerFiles = open(EvidenceFile.ANSWERS);
        List<Timeline> timelines =
                answerFiles.stream().map(EvidenceFile::timeline).distinct().toList();
        if (timelines.size() != 1) {
            throw new IOException(
                    timelines.isEmpty()
                            ? "found no *" + EvidenceFile.ANSWERS + " file from a load"
                            : "the files come from loads with different origins, so from different runs");
        }
        Judge judge = new Judge(world, timelines.getFirst());
        playFaults(files, judge);
        for (Path file : files) {
            if (file.toString().endsWith(Reduction.DIGEST)) {
                judge.add(ReportFiles.JSON.readValue(file, Reduction.Digest.class));
            } else if (isIn(file, ContactLog.FOLDER)) {
                ContactLogReader reader = new ContactLogReader(file, world.city());
                opened.add(reader);
                advance(reader);
            } else if (isIn(file, OfferLog.FOLDER)) {
                OfferLog.play(file, judge::offered);
            }
        }
        for (EvidenceFile file : open(EvidenceFile.REGISTRY)) {
            file.playAll(judge);
        }
        playAnswers(answerFiles, judge);
        playContacts(Long.MAX_VALUE, judge);
        return judge.report();
    }

    private void playAnswers(List<EvidenceFile> answerFiles, Judge judge) throws IOException {
        PriorityQueue<Load> loads = new PriorityQueue<>(Comparator.comparingLong(load -> load.reachedMillis));
        answerFiles.forEach(file -> loads.add(new Load(file, judge)));
        for (Load load = loads.poll(); load != null; load = loads.poll()) {
            if (load.file.playNext(load)) {
                loads.add(load);
            }
        }
    }

    private ReceivedPage logged(ReceivedPage page) {
        return page.withRows(row -> {
            int sensor = world.city().sensorOf(page.answer().rows().id(row));
            return sensor == City.UNKNOWN || !lostGateways.contains(world.city().gateway(sensor));
        });
    }

    private void playContacts(long untilMillis, Judge judge) throws IOException {
        while (!contacts.isEmpty() && contacts.element().row().unixMillis() <= untilMillis) {
            Pending next = contacts.remove();
            judge.contact(LoggedContact.of(next.row()));
            advance(next.reader());
        }
    }

    private void advance(ContactLogReader reader) throws IOException {
        Transmission row = reader.next();
        if (row != null) {
            contacts.add(new Pending(row, reader));
        }
    }

    private List<EvidenceFile> open(String suffix) throws IOException {
        List<EvidenceFile> found = new ArrayList<>();
        for (Path file : files) {
            if (file.toString().endsWith(suffix)) {
                found.add(new EvidenceFile(file, world.scenario()));
                opened.add(found.getLast());
            }
        }
        return found;
    }

    /** One load's answers, and how far they have been read. */
    private final class Load implements Witness {
        private final EvidenceFile file;
        private final Judge judge;
        private final boolean reduced;
        private long reachedMillis;

        Load(EvidenceFile file, Judge judge) {
            this.file = file;
            this.judge = judge;
            this.reduced =
                    files.contains(Path.of(file.path().toString().replace(EvidenceFile.ANSWERS, Reduction.DIGEST)));
        }

        @Override
        public void outcome(Outcome outcome) {
            judge.outcome(outcome);
        }

        @Override
        public void exchange(QueryRecord exchange) {
            reachedMillis = exchange.endedMillis();
            try {
                playContacts(reachedMillis + LOOK_AHEAD_MILLIS, judge);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (reduced) {
                judge.exchangeAgainstContacts(
                        lostGateways.isEmpty() ? exchange : exchange.withPages(Review.this::logged));
            } else {
                judge.exchange(exchange);
            }
        }
    }
}
