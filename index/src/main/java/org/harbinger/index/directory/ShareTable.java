package org.harbinger.index.directory;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.wire.DeviceShares;
import org.harbinger.index.directory.wire.Share;
import org.harbinger.index.directory.wire.ShareCommand;
import org.harbinger.index.directory.wire.ShareResult;
import org.harbinger.index.directory.wire.ShareVerdict;
import org.harbinger.index.directory.wire.StoredShares;
import org.jspecify.annotations.Nullable;

/**
 * The shares of one partition's devices. A device's sensors may be in any shards and partitions, so this is the one place where their
 * budgets are added up. For the group's loop.
 *
 * <pre>
 * settled, or none  --CLAIM--&gt;  unsettled, at the higher of the old and new budget  --SETTLE--&gt;  settled at the true budget
 * </pre>
 *
 * {@link ShareClaims} claims before a sensor's device or budget changes. {@link ShareSweeper} settles, and waits an hour if that lowers the
 * share. So a share always covers its sensor's past hour, and a writer that dies leaves it too high, never too low. See
 * journal/shared-devices.md.
 */
final class ShareTable {
    private static final ShareVerdict GRANTED = ShareVerdict.getDefaultInstance();
    private static final ShareVerdict NEEDS_RECOUNT =
            ShareVerdict.newBuilder().setNeedsRecount(true).build();

    /** A map's entry, and the headers of its key and value. */
    private static final int DEVICE_BYTES = 130;

    /** Begins the name of a {@link #standIn}. No id holds a control character, so this sorts before every device. */
    private static final String STAND_IN = "\tforgotten ";

    /** Stands for all the sensors that have joined a device with no budget. No sensor has this id, so it lasts an hour. */
    static final String JOINED = "\tjoined";

    /** Each is a {@link DeviceShares}, which takes much less heap as bytes. */
    private final TreeMap<String, ByteString> devices = new TreeMap<>();

    /** The device of each unsettled share, by the number of its claim. */
    private final TreeMap<Long, String> unsettled = new TreeMap<>();

    private long lastClaim;
    private long countedEpoch;
    private long forgottenEpoch;
    private long heapBytes;

    /**
     * The share that takes the place of all that a partition forgets. No sensor has its id, so {@link ShareSweeper} frees it after
     * an hour, as it does a removed sensor's. Like any share it is routed by its device, whose name must hash to that partition.
     */
    static Share standIn(int partition, int partitions) {
        String name = IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> STAND_IN + n)
                .filter(device -> Partitions.partitionOf(device, partitions) == partition)
                .findFirst()
                .orElseThrow();
        return share(name, name, 1, 0);
    }

    ShareResult apply(ShareCommand command) {
        boolean counted = isCounted(command.getEpoch());
        if (command.getStep() == ShareCommand.Step.STEP_RECOUNTED && !counted) {
            countedEpoch = command.getEpoch();
            List.copyOf(devices.keySet())
                    .forEach(device -> store(
                            device, sharesOf(device).stream().map(this::claimed).toList()));
        }
        Map<String, List<Share>> checked = new HashMap<>();
        ShareResult.Builder result = ShareResult.newBuilder();
        for (Share asked : command.getSharesList()) {
            result.addVerdicts(
                    switch (command.getStep()) {
                        case STEP_CLAIM ->
                            counted ? claim(asked, sharesOf(asked.getDevice()), this::store) : NEEDS_RECOUNT;
                        case STEP_CHECK ->
                            counted
                                    ? claim(
                                            asked,
                                            checked.computeIfAbsent(asked.getDevice(), this::sharesOf),
                                            checked::put)
                                    : NEEDS_RECOUNT;
                        case STEP_RECOUNT -> claim(asked, sharesOf(asked.getDevice()), this::store);
                        case STEP_SETTLE -> settle(asked);
                        case STEP_FORGET -> forget(command.getEpoch(), asked);
                        case STEP_RECOUNTED, STEP_UNSPECIFIED, UNRECOGNIZED ->
                            throw new IllegalStateException("a command for shares from a later version of Harbinger");
                    });
        }
        return result.build();
    }

    /** The unsettled shares whose claims came after a number, in order. */
    List<Share> unsettledAfter(long claim, int most) {
        return unsettled.tailMap(claim, false).entrySet().stream()
                .limit(most)
                .flatMap(entry -> sharesOf(entry.getValue()).stream()
                        .filter(share -> share.getClaim() == entry.getKey())
                        .map(share ->
                                share.toBuilder().setDevice(entry.getValue()).build()))
                .toList();
    }

    /** Whether every sensor's share has been counted since the forced recovery of {@code epoch}. */
    boolean isCounted(long epoch) {
        return epoch <= countedEpoch;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Later changes do not show in it. It is empty if no device was ever named, so that such a snapshot keeps its older form. */
    Supplier<Stream<StoredShares>> snapshot() {
        StoredShares counters = StoredShares.newBuilder()
                .setLastClaim(lastClaim)
                .setCountedEpoch(countedEpoch)
                .setForgottenEpoch(forgottenEpoch)
                .build();
        Map<String, ByteString> copy = new TreeMap<>(devices);
        return () -> Stream.concat(
                Stream.of(counters).filter(part -> part.getSerializedSize() > 0),
                copy.entrySet().stream()
                        .map(entry -> StoredShares.newBuilder()
                                .setDevice(entry.getKey())
                                .setShares(entry.getValue())
                                .build()));
    }

    void restore(StoredShares stored) {
        if (stored.getDevice().isEmpty()) {
            lastClaim = stored.getLastClaim();
            countedEpoch = stored.getCountedEpoch();
            forgottenEpoch = stored.getForgottenEpoch();
        } else {
            store(stored.getDevice(), parse(stored.getShares()));
        }
    }

    private ShareVerdict claim(Share asked, List<Share> shares, BiConsumer<String, List<Share>> save) {
        List<Share> others = othersThan(asked, shares);
        boolean rises = asked.getReadsPerHour() > total(shares) - total(others);
        if (rises && total(others) + asked.getReadsPerHour() > Sensor.MAX_READS_PER_HOUR) {
            return ShareVerdict.newBuilder().addAllInTheWay(others).build();
        }
        Share old = ownOf(asked, shares);
        Share raised = Share.newBuilder()
                .setSensor(asked.getSensor())
                .setReadsPerHour(Math.max(old.getReadsPerHour(), asked.getReadsPerHour()))
                .setVersion(Math.max(old.getVersion(), asked.getVersion()))
                .setJoined(old.getJoined() || asked.getJoined())
                .build();
        save.accept(asked.getDevice(), with(claimed(raised), shares));
        // A claim that only equals the share may be the repeat of one that raised it.
        boolean lowers = asked.getReadsPerHour() < old.getReadsPerHour();
        return ShareVerdict.newBuilder()
                .setRestsAnHour(asked.getReadsPerHour() > 0
                        && !lowers
                        && (hasStandIn() || others.stream().anyMatch(Share::getJoined)))
                .build();
    }

    private boolean hasStandIn() {
        return !devices.isEmpty() && devices.firstKey().startsWith(STAND_IN);
    }

    private ShareVerdict forget(long epoch, Share standIn) {
        // A late repeat must not drop what the recount has added since.
        if (epoch > Math.max(forgottenEpoch, countedEpoch)) {
            forgottenEpoch = epoch;
            List.copyOf(devices.keySet()).forEach(device -> store(device, List.of()));
            return claim(standIn, List.of(), this::store);
        }
        return GRANTED;
    }

    private ShareVerdict settle(Share asked) {
        List<Share> shares = sharesOf(asked.getDevice());
        if (ownOf(asked, shares).getClaim() == asked.getClaim()) {
            store(
                    asked.getDevice(),
                    with(
                            asked.toBuilder()
                                    .clearDevice()
                                    .clearVersion()
                                    .clearClaim()
                                    .clearJoined()
                                    .build(),
                            shares));
        }
        return GRANTED;
    }

    private Share claimed(Share share) {
        return share.toBuilder().setClaim(++lastClaim).build();
    }

    private void store(String device, List<Share> shares) {
        sharesOf(device).forEach(share -> unsettled.remove(share.getClaim()));
        shares.stream()
                .filter(share -> share.getClaim() != 0)
                .forEach(share -> unsettled.put(share.getClaim(), device));
        ByteString bytes =
                DeviceShares.newBuilder().addAllShares(shares).build().toByteString();
        ByteString old = bytes.isEmpty() ? devices.remove(device) : devices.put(device, bytes);
        heapBytes += weigh(device, bytes) - weigh(device, old);
    }

    private List<Share> sharesOf(String device) {
        return parse(devices.getOrDefault(device, ByteString.EMPTY));
    }

    /** A share of nothing is not kept, which bounds a device's list. {@link #JOINED} is the one exception. */
    private static List<Share> with(Share share, List<Share> shares) {
        return Stream.concat(othersThan(share, shares).stream(), Stream.of(share))
                .filter(kept -> kept.getReadsPerHour() > 0 || kept.getJoined())
                .toList();
    }

    private static Share ownOf(Share asked, List<Share> shares) {
        return shares.stream()
                .filter(share -> share.getSensor().equals(asked.getSensor()))
                .findFirst()
                .orElse(Share.getDefaultInstance());
    }

    private static List<Share> othersThan(Share asked, List<Share> shares) {
        return shares.stream()
                .filter(share -> !share.getSensor().equals(asked.getSensor()))
                .toList();
    }

    static int roomBeside(List<Share> others) {
        return Math.max(0, Sensor.MAX_READS_PER_HOUR - total(others));
    }

    private static int total(List<Share> shares) {
        return shares.stream().mapToInt(Share::getReadsPerHour).sum();
    }

    private static List<Share> parse(ByteString bytes) {
        return Futures.parse(DeviceShares.parser(), bytes).getSharesList();
    }

    private static long weigh(String device, @Nullable ByteString shares) {
        return shares == null || shares.isEmpty() ? 0 : (long) DEVICE_BYTES + device.length() + shares.size();
    }

    static Share share(String device, String sensor, int readsPerHour, long version) {
        return Share.newBuilder()
                .setDevice(device)
                .setSensor(sensor)
                .setReadsPerHour(readsPerHour)
                .setVersion(version)
                .build();
    }
}
