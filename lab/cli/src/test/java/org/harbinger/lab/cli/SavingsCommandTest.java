package org.harbinger.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntBinaryOperator;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Twenty docks with a sample every two minutes, for a little over two days. */
class SavingsCommandTest {
    private static final int DOCKS = 20;
    private static final int SAMPLES = 1_500;
    private static final long START_SECONDS = 1_700_000_000;

    private final StringWriter page = new StringWriter();
    private final StringWriter notes = new StringWriter();

    @TempDir
    Path folder;

    @Test
    void mostDocksAreFarFromTheEdgeSoFewReadsDoAsWellAsPolling() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        int[] bikes = new int[DOCKS];
        writeHistory(SAMPLES, (dock, _) -> {
            bikes[dock] = Math.clamp(bikes[dock] + (random.nextInt(5) == 0 ? 2 * random.nextInt(2) - 1 : 0), 0, 10);
            return bikes[dock] + (dock % 4 == 0 ? 0 : 15);
        });

        assertThat(run("--kind=bike-dock --gte=5")).as("%s", notes).isZero();

        String first = page.toString();
        double[] polling = figures("Your polling, every 120 s");
        double[] ours = figures("Harbinger  ");
        assertThat(polling[0]).isEqualTo(30);
        assertThat(ours[0]).isBetween(0.5, 10.0);
        assertThat(ours[1]).isPositive().isLessThan(1.1 * polling[1] + 0.5);
        assertThat(first)
                .contains("Light demand: 4 searches", "Heavy demand: 200 searches", "of your present contacts");
        var plot = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(folder.resolve("plot.svg").toFile());
        assertThat(plot.getDocumentElement().getTextContent()).contains("bike-dock", "Heavy demand", "every 120 s");

        page.getBuffer().setLength(0);
        assertThat(run("--kind=bike-dock --gte=5")).isZero();
        assertThat(page).hasToString(first);
    }

    @Test
    void itSaysSoWhenPlainPollingIsAsGood() throws IOException {
        writeHistory(SAMPLES, (dock, sample) -> 20 + (dock + sample / 50) % 3);

        assertThat(run("--kind=shelf --family=count --lt=5")).as("%s", notes).isZero();

        assertThat(page.toString())
                .contains("Plain polling is as good here. Every 24 h", "Almost no sensor matched")
                .doesNotContain("of your present");
    }

    /** Each of the 20 docks is listed about twice an hour, and no forecast can spare a read of a coin's toss. */
    @Test
    void itShowsWhatReadingWhenAskedWouldDo() throws IOException {
        SplittableRandom random = new SplittableRandom(3);
        writeHistory(SAMPLES, (_, _) -> random.nextInt(2) * 10);

        assertThat(run("--kind=bike-dock --gte=5 --searches-per-hour=2 --radius-m=100000"))
                .as("%s", notes)
                .isZero();

        assertThat(figures("Reading when asked")[0]).isBetween(1.3, 2.6);
        assertThat(figures("Reading when asked")[1]).isBetween(0.5, 5.0);
        assertThat(page.toString()).containsPattern("It makes 1\\d\\d% of those of reading when asked");
    }

    @Test
    void daysWithNoReadingsAreNotReplayed() throws IOException {
        writeHistory(SAMPLES, (dock, _) -> dock);
        for (int dock = 0; dock < DOCKS; dock++) {
            Files.writeString(
                    folder.resolve("history.csv"),
                    "d%d,%d,3\n".formatted(dock, START_SECONDS + 30 * 86_400),
                    StandardOpenOption.APPEND);
        }

        assertThat(run("--kind=bike-dock --gte=5")).isEqualTo(1);

        assertThat(notes.toString()).contains("only 1 of its last 168 hours");
    }

    /** A poller's value is half a period old, or 0.531 of one with its losses, and a dock crosses the edge once in 20 minutes. */
    @Test
    void aPollerIsWrongAsOftenAsTheorySaysThoughItsPeriodIsThatOfTheSamples() throws IOException {
        writeHistory(SAMPLES, (dock, sample) -> (dock + sample) / 10 % 2 * 10);

        assertThat(run("--kind=bike-dock --gte=5")).as("%s", notes).isZero();

        assertThat(figures("Your polling")[1]).isCloseTo(5.31, within(0.3));
    }

    /** No forecast can know a coin's toss, so a replay that had seen its own future would give itself away. */
    @Test
    void theReplayedDaysTeachNothingBeforeTheyCome() throws IOException {
        SplittableRandom random = new SplittableRandom(2);
        writeHistory(SAMPLES, (_, _) -> random.nextInt(2) * 10);

        assertThat(run("--kind=bike-dock --gte=5 --poll-s=3600 --searches-per-hour=500"))
                .as("%s", notes)
                .isZero();

        assertThat(figures("Harbinger  ")[1]).isGreaterThan(35);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --kind=bike-dock                                       | 2 | --gte or --gt
            --kind=bike-dock --gt=5 --lt=5                         | 2 | leaves no value
            --kind=shelf --gte=5                                   | 2 | --family must be
            --kind=bike-dock --gte=5 --poll-s=0                    | 2 | --poll-s must be
            --kind=bike-dock --gte=5 --sensors-option=what       | 2 | --sensors-option cannot be used
            --kind=bike-dock --gte=5 --sensors-option=column=lat=Y | 1 | in the list of sensors
            --kind=bike-dock --gte=5 --id-prefix=x                 | 1 | no sensor in the list has a usable reading
            --kind=bike-dock --gte=5                               | 1 | covers only 3 hours
            """)
    void badInputNamesItsCause(String options, int exit, String cause) throws IOException {
        writeHistory(100, (dock, _) -> dock);

        assertThat(run(options)).as("%s", notes).isEqualTo(exit);

        assertThat(notes.toString()).contains(cause);
        assertThat(folder.resolve("plot.svg")).doesNotExist();
    }

    /** Of the last row that starts so: its contacts, and its wrong answers in percent. */
    private double[] figures(String name) {
        String row = page.toString()
                .lines()
                .filter(line -> line.startsWith(name))
                .toList()
                .getLast();
        String[] cells = row.substring(32).replace('%', ' ').strip().split(" +", -1);
        return new double[] {Double.parseDouble(cells[0]), Double.parseDouble(cells[1])};
    }

    private void writeHistory(int samples, IntBinaryOperator bikes) throws IOException {
        StringBuilder list = new StringBuilder("id;lat;lon\n");
        StringBuilder history = new StringBuilder("id,time,value\n");
        for (int dock = 0; dock < DOCKS; dock++) {
            list.append("d%d;48,%d;2,35\n".formatted(dock, 800 + dock));
            for (int sample = 0; sample < samples; sample++) {
                history.append(
                        "d%d,%d,%d\n".formatted(dock, START_SECONDS + 120L * sample, bikes.applyAsInt(dock, sample)));
            }
        }
        Files.writeString(folder.resolve("docks.csv"), list);
        Files.writeString(folder.resolve("history.csv"), history);
    }

    private int run(String options) {
        List<String> arguments = new ArrayList<>(List.of(
                "savings",
                folder.resolve("history.csv").toString(),
                "--sensors=" + folder.resolve("docks.csv"),
                "--plot=" + folder.resolve("plot.svg"),
                "--effort=quick"));
        arguments.addAll(List.of(options.split(" ")));
        return LabMain.commandLine()
                .setOut(new PrintWriter(page, true))
                .setErr(new PrintWriter(notes, true))
                .execute(arguments.toArray(String[]::new));
    }
}
