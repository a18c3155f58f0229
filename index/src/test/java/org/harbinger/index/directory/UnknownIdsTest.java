package org.harbinger.index.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.harbinger.index.directory.wire.DirectoryCommand;
import org.harbinger.index.directory.wire.DirectoryRead;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.wire.WriteStamp;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class UnknownIdsTest {
    private static final int REMOVALS = 10 * UnknownIds.MOST + 7;

    @Test
    void shouldKeepEveryRemovalOfAnUnknownIdInBoundedSpaceAndThroughASnapshot() throws IOException {
        DirectoryMachine machine = new DirectoryMachine();
        for (int n = 1; n <= REMOVALS; n++) {
            DirectoryCommand removal = DirectoryCommand.newBuilder()
                    .setStep(DirectoryCommand.Step.STEP_INTEND)
                    .setStamp(WriteStamp.newBuilder().setTicket(n).setMark(-n))
                    .addRows(rowOf("d" + n, machine))
                    .build();
            machine.apply(n, removal.toByteString());
        }
        byte[] snapshot = snapshotOf(machine);
        DirectoryMachine restored = new DirectoryMachine();
        restored.restore(new ByteArrayInputStream(snapshot));

        assertThat(snapshot).hasSizeLessThan(30 * UnknownIds.MOST).isEqualTo(snapshotOf(restored));
        for (int n = 1; n <= REMOVALS; n++) {
            assertThat(rowOf("d" + n, restored).getLastWrite().getTicket()).isGreaterThanOrEqualTo(n);
        }
        assertThat(rowOf("d" + REMOVALS, restored).getLastWrite().getMark()).isEqualTo(-REMOVALS);
        assertThat(rowOf("other", restored).getLastWrite().getTicket())
                .isLessThanOrEqualTo(REMOVALS - UnknownIds.MOST / 2);
    }

    private static Row rowOf(String id, DirectoryMachine machine) {
        return machine.read(DirectoryRead.newBuilder().addIds(id).build()).getRows(0);
    }

    private static byte[] snapshotOf(DirectoryMachine machine) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        machine.snapshot().writeTo(out);
        return out.toByteArray();
    }
}
