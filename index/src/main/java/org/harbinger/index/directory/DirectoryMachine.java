package org.harbinger.index.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.harbinger.cluster.StateMachine;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.wire.DirectoryCommand;
import org.harbinger.index.directory.wire.DirectoryRead;
import org.harbinger.index.directory.wire.DirectoryResult;
import org.harbinger.index.directory.wire.KindFence;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.Rows;
import org.harbinger.index.directory.wire.StoredShares;
import org.harbinger.index.shard.ReadCaps;

/**
 * One partition of the id directory. A row moves only like this, and each step names the epoch that it expects:
 *
 * <pre>
 * settled at epoch e  --INTEND--&gt;  intent for e + 1  (--KEEP a tombstone, for a removal)  --FINISH--&gt;  settled at e + 1
 * </pre>
 *
 * {@link Handover} does the work between the steps. A write that has nothing to change makes an INTEND without an intent,
 * which leaves only its stamp.
 */
public final class DirectoryMachine implements StateMachine {
    private static final int FORMAT = 1;
    private static final String EVERY_KIND = "";

    private DirectoryTable table = new DirectoryTable();
    private UnknownIds unknown = new UnknownIds();
    private ShareTable shares = new ShareTable();
    private final Map<String, KindFence> fences = new TreeMap<>();
    private volatile long heapBytes;

    /** About how much of the heap this replica takes. Any thread. */
    public long heapBytes() {
        return heapBytes;
    }

    /** The command that turns away every write that goes by older metadata. */
    public static ByteString fenceOfAll(long metadataVersion) {
        return fenceCommand(KindFence.newBuilder()
                        .setMetadataVersion(metadataVersion)
                        .build())
                .toByteString();
    }

    static DirectoryCommand fenceCommand(KindFence fence) {
        return DirectoryCommand.newBuilder()
                .setStep(DirectoryCommand.Step.STEP_FENCE)
                .addRows(Row.newBuilder().setFence(fence))
                .build();
    }

    @Override
    public ByteString apply(long index, ByteString bytes) {
        DirectoryCommand command = Futures.parse(DirectoryCommand.parser(), bytes);
        ByteString result =
                command.hasShares() ? shares.apply(command.getShares()).toByteString() : applyToRows(command);
        heapBytes = table.heapBytes() + shares.heapBytes();
        return result;
    }

    private ByteString applyToRows(DirectoryCommand command) {
        DirectoryResult.Builder result = DirectoryResult.newBuilder();
        for (Row asked : command.getRowsList()) {
            Row row = rowOf(asked.getId());
            result.addApplied(
                    switch (command.getStep()) {
                        case STEP_INTEND ->
                            !isFenced(asked, command.getMetadataVersion()) && intend(row, asked, command);
                        case STEP_FENCE -> fence(asked.getFence());
                        case STEP_KEEP -> keep(row, asked);
                        case STEP_FINISH -> finish(row, asked, command.getVersionFloor());
                        case STEP_LEAP -> leap(row, asked, command.getVersionFloor());
                        case STEP_RELEARN -> relearn(row, asked);
                        case STEP_UNSPECIFIED, UNRECOGNIZED ->
                            throw new IllegalStateException("a directory command from a later version of Harbinger");
                    });
        }
        return result.build().toByteString();
    }

    /** A partition never splits. With single writes, this keeps one of two million ids to a snapshot for each eighth of its size in log. */
    @Override
    public int maxTailEntries() {
        return 131_072;
    }

    @Override
    public Snapshot snapshot() {
        DirectoryTable.View rows = table.copy();
        List<KindFence> fenced = List.copyOf(fences.values());
        List<Row> unknownRows = unknown.rows();
        Supplier<Stream<StoredShares>> stored = shares.snapshot();
        return out -> {
            out.write(FORMAT);
            CodedOutputStream coded = CodedOutputStream.newInstance(out);
            for (KindFence fence : fenced) {
                coded.writeMessageNoTag(Row.newBuilder().setFence(fence).build());
            }
            for (Iterator<StoredShares> parts = stored.get().iterator(); parts.hasNext(); ) {
                coded.writeMessageNoTag(Row.newBuilder().setShares(parts.next()).build());
            }
            for (Row row : unknownRows) {
                coded.writeMessageNoTag(row);
            }
            for (int number = 0; number < rows.size(); number++) {
                coded.writeMessageNoTag(rows.row(number));
            }
            coded.flush();
        };
    }

    @Override
    public void restore(InputStream in) throws IOException {
        prepareRestore(in).finish();
    }

    @Override
    public Restore prepareRestore(InputStream in) throws IOException {
        DirectoryMachine loaded = new DirectoryMachine();
        loaded.load(in);
        return () -> inherit(loaded);
    }

    @Override
    public boolean inherit(StateMachine closed) {
        DirectoryMachine other = (DirectoryMachine) closed;
        table = other.table;
        unknown = other.unknown;
        shares = other.shares;
        fences.clear();
        fences.putAll(other.fences);
        heapBytes = table.heapBytes() + shares.heapBytes();
        return true;
    }

    private void load(InputStream in) throws IOException {
        if (in.read() != FORMAT) {
            throw new IOException("a directory snapshot from a later version of Harbinger");
        }
        CodedInputStream coded = CodedInputStream.newInstance(in);
        while (!coded.isAtEnd()) {
            Row row = coded.readMessage(Row.parser(), ExtensionRegistryLite.getEmptyRegistry());
            if (row.hasFence()) {
                fences.put(row.getFence().getKind(), row.getFence());
            } else if (row.hasShares()) {
                shares.restore(row.getShares());
            } else if (row.getUnknown()) {
                unknown.restore(row);
            } else {
                table.append(row);
            }
        }
        table.indexAll();
    }

    Rows read(DirectoryRead read) {
        if (read.getUnfinished()) {
            return Rows.newBuilder()
                    .addAllRows(unfinished().stream().limit(read.getLimit()).toList())
                    .build();
        }
        Rows.Builder rows = Rows.newBuilder();
        read.getIdsList().forEach(id -> rows.addRows(rowOf(id)));
        DirectoryTable.View all = table.view();
        long end = Math.min(all.size(), (long) read.getFromRow() + read.getLimit());
        for (int number = read.getFromRow(); number < end; number++) {
            rows.addRows(all.row(number));
        }
        return rows.build();
    }

    ShareTable shares() {
        return shares;
    }

    List<Row> unfinished() {
        return table.unfinished();
    }

    /** One with epoch 0 and no home if the id is new. */
    private Row rowOf(String id) {
        return table.has(id) ? table.get(id) : unknown.rowOf(id);
    }

    private boolean fence(KindFence fence) {
        fences.merge(
                fence.getKind(),
                fence,
                (old, _) -> (old.getMetadataVersion() > fence.getMetadataVersion() ? old : fence)
                        .toBuilder()
                                .setVersionFloor(Math.max(old.getVersionFloor(), fence.getVersionFloor()))
                                .build());
        return fence.getKind().equals(EVERY_KIND) ? !table.awaits(fence.getGateway()) : !table.uses(fence.getKind());
    }

    private boolean isFenced(Row asked, long metadataVersion) {
        return metadataVersion < fenceOf(EVERY_KIND).getMetadataVersion()
                || metadataVersion
                        < fenceOf(asked.getIntent().getTarget().getKind()).getMetadataVersion();
    }

    private KindFence fenceOf(String kind) {
        return fences.getOrDefault(kind, KindFence.getDefaultInstance());
    }

    private boolean intend(Row row, Row asked, DirectoryCommand command) {
        boolean sameLastWrite = !command.hasStamp()
                || row.getLastWrite().equals(asked.getLastWrite())
                || row.getLastWrite().equals(command.getStamp());
        boolean otherIntent =
                row.hasIntent() && !(asked.hasIntent() && row.getIntent().equals(asked.getIntent()));
        long epoch = asked.hasIntent() ? Math.max(asked.getEpoch(), command.getVersionFloor()) : asked.getEpoch();
        if (row.getEpoch() != (row.hasIntent() ? epoch : asked.getEpoch()) || !sameLastWrite || otherIntent) {
            return false;
        }
        Row.Builder next = row.toBuilder().setEpoch(epoch).setAssumed(asked.getAssumed());
        if (command.hasStamp() && !asked.getKeepsLastWrite()) {
            next.setLastWrite(command.getStamp());
        }
        if (command.getStamp().getTicket() != 0) {
            if (asked.getKeepsLastWrite()) {
                next.setLastWrite(asked.getLastWrite().toBuilder()
                        .setMark(command.getStamp().getMark()));
            }
            if (!asked.hasIntent() && !table.has(row.getId())) {
                unknown.put(row.getId(), next.getLastWrite());
                return true;
            }
        }
        return put(asked.hasIntent() ? next.setIntent(asked.getIntent()) : next);
    }

    private boolean keep(Row row, Row asked) {
        return isUnderWay(row, asked)
                && !row.hasTombstone()
                && put(row.toBuilder().setTombstone(asked.getTombstone()));
    }

    private boolean finish(Row row, Row asked, long versionFloor) {
        Row.Builder next = row.toBuilder().setEpoch(row.getEpoch() + 1).clearIntent();
        int cap = row.getIntent().getSensor().getOwed().getReadCap();
        if (!row.getIntent().hasTarget() && cap != ReadCaps.NONE) {
            next.getTombstoneBuilder()
                    .setReadCap(ReadCaps.lower(row.getTombstone().getReadCap(), cap));
        }
        return isUnderWay(row, asked)
                && Math.max(row.getEpoch(), versionFloor) >= fenceOf(EVERY_KIND).getVersionFloor()
                && put(
                        row.getIntent().hasTarget()
                                ? next.setHome(row.getIntent().getTarget()).clearTombstone()
                                : next.clearHome());
    }

    private boolean leap(Row row, Row asked, long versionFloor) {
        return isUnderWay(row, asked)
                && row.getEpoch() < versionFloor
                && put(row.toBuilder().setEpoch(versionFloor));
    }

    private boolean relearn(Row row, Row asked) {
        return asked.getEpoch() > row.getEpoch() + (row.hasIntent() ? 1 : 0) && put(asked.toBuilder());
    }

    private static boolean isUnderWay(Row row, Row asked) {
        return row.hasIntent() && row.getEpoch() == asked.getEpoch();
    }

    private boolean put(Row.Builder row) {
        table.put(row.build());
        return true;
    }
}
