package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.old.ReportReadings;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.ModelUpload;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.RowResult;
import org.harbinger.index.shard.wire.UploadModels;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dock's uploaded history ends with 1 bike, and it then tells of 40 at some other time. */
@Tag("fast")
@ParameterizedClass
@ValueSource(booleans = {false, true})
class HistoryAndSampleTest {
    private static final long END_MILLIS = 1_800_000_000_000L;

    private final ShardState state = ShardStateTest.opened();
    private final Forecaster forecaster = state.contents.forecaster();

    @Parameter
    private boolean saferRules;

    @BeforeEach
    void upload() {
        Registration.Builder row = Registration.newBuilder()
                .setId("s")
                .setVersion(1)
                .setGateway("g")
                .setReadsPerHour(30);
        new Registrar(state, 0).place(Place.newBuilder().addRows(row).build());
        History history = History.ofSamples(new long[] {END_MILLIS}, new double[] {1});
        forecaster.uploadModel(
                0,
                Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1)
                        .fitSensor(history));
        if (saferRules) {
            state.takeSaferRules();
        }
    }

    @Test
    void anOlderSampleLeavesTheModelAsItIsAndIsNoMiss() {
        byte[] uploaded = forecaster.exportModel(0);

        answer(sample(300_000), END_MILLIS + 1_000);

        assertThat(forecaster.exportModel(0)).isEqualTo(uploaded);
        assertThat(state.table.misses(0)).isZero();
    }

    @Test
    void anOlderReportLeavesTheModelAsItIs() {
        byte[] uploaded = forecaster.exportModel(0);

        assertThat(ReportReadings.learnReport(state, 0, sample(300_000).build(), END_MILLIS + 1_000))
                .isTrue();

        assertThat(forecaster.exportModel(0)).isEqualTo(uploaded);
    }

    @Test
    void aNewerSampleIsLearnt() {
        answer(sample(300_000), END_MILLIS + 301_000);

        assertThat(forecaster.lastReadMillis(0)).isEqualTo(END_MILLIS + 1_000);
    }

    @Test
    void aHistoryFromTheFutureOverrulesNoSample() {
        answer(sample(300_000), END_MILLIS - 600_000);

        assertThat(forecaster.lastReadMillis(0)).isEqualTo(END_MILLIS - 900_000);
    }

    @Test
    void anOldLogEntryIsAppliedAsOtherReplicasHaveAppliedIt() {
        state.rulesVersion = 0;
        answer(sample(300_000).setRules(2), END_MILLIS + 1_000);

        assertThat(forecaster.lastReadMillis(0)).isEqualTo(END_MILLIS - 299_000);
    }

    @ParameterizedTest
    @CsvSource({"1800000030000, false", "1799999970000, true", "0, true"})
    void aHistoryIsEvidenceOnlyIfItEndsAfterAMoveOfKnownTime(long movedMillis, boolean evidence) {
        ByteString model = ByteString.copyFrom(forecaster.exportModel(0));
        Registration.Builder row = Registration.newBuilder()
                .setId("s")
                .setVersion(2)
                .setGateway("g")
                .setLat(0.1)
                .setReadsPerHour(30);
        new Registrar(state, 0)
                .place(Place.newBuilder().addRows(row).setAtMs(movedMillis).build());

        List<RowResult> results = new Registrar(state, 0)
                .upload(UploadModels.newBuilder()
                        .setSparesUndated(true)
                        .addRows(ModelUpload.newBuilder()
                                .setId("s")
                                .setVersion(1)
                                .setModel(model))
                        .build());

        assertThat(results.getFirst().getModelVersion()).isOne();
        assertThat(forecaster.lastReadMillis(state.table.slotOf("s")))
                .isEqualTo(evidence ? END_MILLIS : Long.MIN_VALUE);
    }

    @Test
    void aLowerCapacityDoesNotMakeAHistoryFromBeforeAMoveEvidence() {
        ByteString model = ByteString.copyFrom(forecaster.exportModel(0));
        Registration.Builder moved =
                Registration.newBuilder().setId("s").setGateway("g").setLat(0.1).setReadsPerHour(30);
        Registrar registrar = new Registrar(state, 0);
        registrar.place(Place.newBuilder()
                .addRows(moved.setVersion(2))
                .setAtMs(END_MILLIS + 30_000)
                .setNotesStays(true)
                .build());
        answer(sample(0).setValue(90), END_MILLIS + 60_000);
        registrar.place(Place.newBuilder()
                .addRows(moved.setVersion(3).setCapacity(25))
                .setAtMs(END_MILLIS + 90_000)
                .setNotesStays(true)
                .build());

        registrar.upload(UploadModels.newBuilder()
                .setSparesUndated(true)
                .addRows(ModelUpload.newBuilder().setId("s").setVersion(1).setModel(model))
                .build());

        assertThat(forecaster.lastReadMillis(state.table.slotOf("s"))).isNotEqualTo(END_MILLIS);
    }

    @Test
    void aMoveThatIsDatedInTheFutureRulesOutOnlySamplesFromBeforeTheNextRead() {
        Registration.Builder moved =
                Registration.newBuilder().setId("s").setGateway("g").setLat(0.1).setReadsPerHour(30);
        new Registrar(state, 0)
                .place(Place.newBuilder()
                        .addRows(moved.setVersion(2))
                        .setAtMs(END_MILLIS + 86_400_000)
                        .setNotesStays(true)
                        .build());
        int slot = state.table.slotOf("s");

        answer(sample(300_000), END_MILLIS + 60_000);
        assertThat(state.table.seq(slot)).isZero();

        answer(sample(30_000), END_MILLIS + 120_000);
        assertThat(state.table.seq(slot)).isOne();
    }

    @ParameterizedTest
    @CsvSource({"300000, false", "30000, true"})
    void aWordThatItIsOutOfServiceRejectsItOnlyIfItIsLater(long ageMillis, boolean evidence) {
        answer(sample(ageMillis).setEnding(Ending.ENDING_OUT_OF_SERVICE), END_MILLIS + 60_000);

        // The old rules let the earlier word put the history in doubt.
        long otherwiseMillis = saferRules ? 60_000 : EvidenceAge.UNKNOWN_MILLIS;
        assertThat(state.contents.search().evidence().ageMillis(0, END_MILLIS + 60_000))
                .isEqualTo(evidence ? ageMillis : otherwiseMillis);
        assertThat(state.table.has(0, SensorTable.ANSWERED_OUT)).isEqualTo(evidence || !saferRules);
    }

    private static Close.Builder sample(long ageMillis) {
        return Close.newBuilder()
                .setRules(Readings.RULES)
                .setSeq(1)
                .setEnding(Ending.ENDING_STALE_READING)
                .setValue(40)
                .setAgeMs(ageMillis);
    }

    private void answer(Close.Builder close, long askedMillis) {
        Readings.learnAnswer(
                state,
                state.table.slotOf("s"),
                close.build(),
                OpenCharge.newBuilder().setChargedAtMs(askedMillis).build());
    }
}
