package org.harbinger.lab.burn;

import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.KnownRows;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.core.table.RecentWrites;
import org.harbinger.lab.burn.BuggyBuild.Replaces;

/** Mistakes that would leave a watch's app with a wrong picture, and no sign of it. */
public final class WatchBugs {
    private WatchBugs() {}

    /** A bookmark names an entry that has yet to be applied, so some readings wait for the next whole search. */
    public static final class WritesPassedOver {
        @Replaces(call = "RecentWrites.lastEntry", in = "index.search")
        public static long lastEntry(RecentWrites writes) {
            return writes.lastEntry() + 3;
        }

        private WritesPassedOver() {}
    }

    /** A new reading of a sensor that stays rejected is not sent. */
    public static final class RejectionKept {
        @Replaces(call = "KnownRows.update", in = "index.watch")
        public static List<KnownRows.Difference> update(KnownRows known, Rows newer, List<String> left) {
            return known.update(newer, left).stream()
                    .filter(each -> each.before() == null
                            || each.before().label() != Label.REJECTED
                            || newer.label(each.row()) != Label.REJECTED)
                    .toList();
        }

        private RejectionKept() {}
    }

    /** A server that is cut off goes on saying that its watches are complete. */
    public static final class BlindnessUnsaid {
        @Replaces(call = "Answer.missing", in = "index.watch.WatchGroup")
        public static List<Area.Box> missing(Answer answer) {
            return List.of();
        }

        private BlindnessUnsaid() {}
    }

    /** A fresh reading is passed on as verified, though the app will keep its row for minutes. */
    public static final class VerifiedKept {
        @Replaces(call = "Rows.nextVerified", in = "index.watch")
        public static int nextVerified(Rows rows, int from) {
            return rows.size();
        }

        private VerifiedKept() {}
    }
}
