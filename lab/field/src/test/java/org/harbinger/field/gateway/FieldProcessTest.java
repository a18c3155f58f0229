package org.harbinger.field.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.field.Scenarios;
import org.harbinger.field.world.ContactOutcome;
import org.harbinger.field.world.World;
import org.harbinger.protocol.wire.Probe;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Request;
import org.harbinger.runtime.Endpoint;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FieldProcessTest {
    private static final World WORLD = World.load(Scenarios.small(), null);
    private static final GatewaySlice SLICE = GatewaySlice.parse("1-2", 7, "field", 9000);

    private final Simulation simulation = new Simulation(1);
    private final Host host = simulation.addMachine("field", Role.GATEWAY, 1).boot();
    private final List<Report> reports = new ArrayList<>();
    private final Endpoint server = simulation.observer().network().dial((_, frame) -> reports.add(parse(frame)));

    @TempDir
    Path folder;

    private FieldProcess process;

    @BeforeEach
    void start() throws IOException {
        process = FieldProcess.start(WORLD, SLICE, OptionalLong.empty(), folder, host);
    }

    @AfterEach
    void stop() {
        process.close();
    }

    private static Report parse(byte[] frame) {
        try {
            return Report.parseFrom(frame);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    /** Sends a request, and returns the reports of the next ten seconds. */
    private List<Report> ask(int gateway, Probe... probes) {
        reports.clear();
        Request request = Request.newBuilder()
                .setGateway("g" + gateway)
                .addAllProbes(List.of(probes))
                .build();
        server.send(SLICE.address(gateway), request.toByteArray());
        simulation.runFor(Duration.ofSeconds(10));
        return List.copyOf(reports);
    }

    private static Probe probe(Report status, long seq) {
        return Probe.newBuilder()
                .setSensor("s3")
                .setSeq(seq)
                .setBootId(status.getBootId())
                .setDeadlineMs(status.getClockMs() + 15_000)
                .build();
    }

    private String command(String line) {
        return process.control().execute(line);
    }

    private Path logFile() throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("contacts"))) {
            return files.findFirst().orElseThrow();
        }
    }

    @Test
    void logsAndCountsEveryContactEvenPastTheBudget() throws IOException {
        Report status = ask(1).getFirst();
        try (ContactLogReader log = new ContactLogReader(logFile(), WORLD.city())) {
            for (int seq = 1; seq <= 35; seq++) {
                assertThat(log.next()).isNull();
                List<Report> answers = ask(1, probe(status, seq));
                status = answers.getLast();
                Transmission row = log.next();

                assertThat(row.seq()).isEqualTo(seq);
                assertThat(row.sensor()).isEqualTo(3);
                assertThat(status.getOutcomes(0).getValue()).isEqualTo(Double.isNaN(row.value()) ? 0 : row.value());
            }
        }
        assertThat(command("contacts s3")).isEqualTo("ok 35");
    }

    @Test
    void theReaderWaitsForTheEndOfARow() throws IOException {
        try (ContactLogReader log = new ContactLogReader(logFile(), WORLD.city())) {
            Files.writeString(logFile(), "17,g1,s3,reading,4,1", StandardOpenOption.APPEND);
            assertThat(log.next()).isNull();
            Files.writeString(logFile(), "2.5\n", StandardOpenOption.APPEND);
            assertThat(log.next()).isEqualTo(new Transmission(17, 1, 3, ContactOutcome.Outcome.READING, 4, 12.5));
        }
    }

    @Test
    void aGatewayFailsAloneAndOnlyARestartChangesItsBootId() {
        for (String fault : List.of("pause", "cut-off", "kill")) {
            Report before = ask(1).getFirst();
            assertThat(command(fault + " g1")).isEqualTo("ok");
            assertThat(ask(1, probe(before, 1))).isEmpty();
            assertThat(ask(2)).hasSize(1);

            command("heal g1");
            assertThat(ask(1).getLast().getBootId() == before.getBootId()).isEqualTo(!fault.equals("kill"));
        }
        assertThat(command("contacts s3"))
                .as("the probe that waited out the pause had expired")
                .isEqualTo("ok 0");
    }

    @Test
    void transmitsNothingWithTheRadioOff() {
        command("radio-off");

        assertThat(ask(1, probe(ask(1).getFirst(), 1))).hasSize(2);
        assertThat(command("contacts s3")).isEqualTo("ok 0");
    }

    @Test
    void refusesBadCommands() {
        assertThat(command("kill g5")).isEqualTo("error: this process runs no gateway 'g5'");
        assertThat(command("origin soon")).startsWith("error: 'soon' is not a Unix time");
        assertThat(command("dance")).isEqualTo("error: there is no command 'dance'");
    }

    @Test
    void keepsItsOriginAcrossARestart() throws IOException {
        long origin = simulation.nowMillis();
        process.close();
        simulation.runFor(Duration.ofHours(1));
        start();

        assertThat(folder.resolve("field-origin")).hasContent(Long.toString(origin));
    }

    @Test
    void logsTheProbesThatItWasOfferedAndRefused() throws IOException {
        Report status = ask(1).getFirst();
        ask(1, IntStream.rangeClosed(1, 300).mapToObj(seq -> probe(status, seq)).toArray(Probe[]::new));
        process.close();
        List<Integer> offers = new ArrayList<>();
        OfferLog.play(
                folder.resolve(OfferLog.FOLDER).resolve(logFile().getFileName()), (gateway, _) -> offers.add(gateway));

        assertThat(offers).hasSize(300).containsOnly(1);
        assertThat(command("contacts s3")).isEqualTo("ok 100");
    }
}
