package org.harbinger.index.directory;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.GroupEntry;
import org.jspecify.annotations.Nullable;

/** A place in the listing of all sensors. Its text names the partition's group, whose row numbers never change. */
record ListCursor(int partition, int row) {
    private static final Pattern TEXT = Pattern.compile("(\\d{1,18})-(\\d{1,9})");

    /** The start of the share, if {@code text} is null. */
    static ListCursor parse(@Nullable String text, Registry.Share share, Topology topology) {
        if (text == null) {
            return new ListCursor(share.part(), 0);
        }
        Matcher parts = TEXT.matcher(text);
        GroupEntry group = parts.matches() ? topology.group(Long.parseLong(parts.group(1))) : null;
        if (group == null || !group.hasDirectoryPartition()) {
            throw Refusal.invalid("cursor", "is not one that this listing gave; start again without it");
        }
        return new ListCursor(group.getDirectoryPartition(), Integer.parseInt(parts.group(2)));
    }

    /** The cursor after a page that found {@code rows} of the {@code limit} that it asked for; null at the end. */
    @Nullable
    String next(int rows, int limit, Registry.Share share, Topology topology) {
        List<GroupEntry> groups = topology.directoryGroups();
        if (rows == limit) {
            return groups.get(partition).getId() + "-" + (row + rows);
        }
        int following = partition + share.parts();
        return following < groups.size() ? groups.get(following).getId() + "-0" : null;
    }
}
