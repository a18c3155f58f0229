package org.harbinger.index.directory;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.jspecify.annotations.Nullable;

/** A place in the listing of all sensors. Its text names the partition's group, whose row numbers hold for one epoch of one cluster. */
record ListCursor(int partition, int row, long epoch) {
    private static final Pattern TEXT =
            Pattern.compile("(\\d{1,18})-(\\d{1,9})(?:-(\\d{1,18})(?:-(\\p{XDigit}{1,16}))?)?");

    /** The start of the share, if {@code text} is null. */
    static ListCursor parse(@Nullable String text, Registry.Share share, Topology topology) {
        if (topology.isRecovering()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "a forced recovery has not finished; see status");
        }
        if (text == null) {
            return new ListCursor(share.part(), 0, topology.epoch());
        }
        Matcher parts = TEXT.matcher(text);
        if (parts.matches()) {
            if (parts.group(4) != null && !parts.group(4).equals(clusterOf(topology))) {
                throw new Refusal(
                        Refusal.Code.EXPIRED, "cursor", "cursor is another cluster's; start again without it");
            }
            requireEpoch(parts.group(3) == null ? 0 : Long.parseLong(parts.group(3)), topology);
        }
        GroupEntry group = parts.matches() ? topology.group(Long.parseLong(parts.group(1))) : null;
        if (group == null || !group.hasDirectoryPartition()) {
            throw Refusal.invalid("cursor", "is not one that this listing gave; start again without it");
        }
        return new ListCursor(group.getDirectoryPartition(), Integer.parseInt(parts.group(2)), topology.epoch());
    }

    /** The cursor after a page that found {@code rows} of the {@code limit} that it asked for; null at the end. */
    @Nullable
    String next(int rows, int limit, Registry.Share share, Topology topology) {
        requireEpoch(epoch, topology);
        String ofEpoch = "-" + epoch + (topology.cluster().getId() == 0 ? "" : "-" + clusterOf(topology));
        List<GroupEntry> groups = topology.directoryGroups();
        if (rows == limit) {
            return groups.get(partition).getId() + "-" + (row + rows) + ofEpoch;
        }
        int following = partition + share.parts();
        return following < groups.size() ? groups.get(following).getId() + "-0" + ofEpoch : null;
    }

    private static String clusterOf(Topology topology) {
        return Long.toHexString(topology.cluster().getId());
    }

    private static void requireEpoch(long epoch, Topology topology) {
        if (epoch != topology.epoch()) {
            throw new Refusal(
                    Refusal.Code.EXPIRED, "cursor", "cursor is from before a forced recovery; start again without it");
        }
    }
}
