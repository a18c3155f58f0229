/*
 * One range of two sensors, which has been split off a lower shard, is merged into it again, and is then split off once more. The
 * steps are those of index.placement.Merge and index.shard.Absorption. Each shard is one copy, since its log puts its commands in order.
 *
 * A command that has been sent may be applied at any later time, and any number of times. A forced recovery may call the merge off
 * at any step, unknown to the server that carries it out. It loses no entries here, so it must lose no sensor.
 *
 * At most one shard may write to the range, that shard must have the latest of both sensors, and some shard must always have that.
 */

#define NONE 0
#define LATE_SPLIT_COUNTS 1
#define LATE_MERGE_COUNTS 2
#define ACTIVATES_BEFORE_DROP 3
#define RANGE_PASSES_FOR_ACK 4
#define RECOVERY_SETS_NO_VERSION 5

/* Versions of the metadata. */
#define FIRST_SPLIT 1
#define MERGE 2
#define RECOVERY 4

#define MOST_WRITES 3

typedef Shard {
    byte row[2]; /* How many writes the sensor has had here, or 0 if it is not here. */
    bool covers;
    bool writable;
    bool absorbing;
    byte rangeVersion
}

Shard lower, donor, heir;
byte latest = 1;

/* What has been sent. */
byte image;
bool sentRow[2], sentComplete, sentDrop, sentActivate, sentLastDrop;

bool merged, calledOff, lowerFitted, donorFitted;

#define isWhole(s) (s.covers && s.row[0] == latest && s.row[1] == latest)
#define takes(s, version) (version >= s.rangeVersion)
#define isAbsorbed (lower.absorbing && lower.rangeVersion == MERGE)

inline write(s) {
    latest++;
    s.row[0]++;
    s.row[1]++
}

inline drop(s) {
    s.covers = false;
    s.row[0] = 0;
    s.row[1] = 0
}

inline begin() {
    lower.absorbing = true;
    lower.rangeVersion = MERGE
}

inline absorbRow(n) {
    if
    :: takes(lower, MERGE) && !lower.covers ->
        begin();
        lower.row[n] = (lower.row[n] == 0 -> image : lower.row[n])
    :: else
    fi
}

inline giveToHeir() {
    heir.covers = true;
    heir.row[0] = lower.row[0];
    heir.row[1] = lower.row[1];
    sentLastDrop = true
}

active proctype cluster() {
    atomic {
        donor.covers = true;
        donor.writable = true;
        donor.row[0] = 1;
        donor.row[1] = 1
    }
end:
    do
    :: atomic {
        if
        :: donor.writable && latest < MOST_WRITES -> write(donor)
        :: lower.writable && latest < MOST_WRITES -> write(lower)

        /* Late copies of the first split's Seal and Drop. */
        :: (takes(lower, FIRST_SPLIT) || BUG == LATE_SPLIT_COUNTS) && !lower.absorbing -> lower.writable = false
        :: (takes(lower, FIRST_SPLIT) || BUG == LATE_SPLIT_COUNTS) && !lower.absorbing && !lower.writable -> drop(lower)

        /* The merge. Each step is sent on the reply to the one before. */
        :: takes(donor, MERGE) && donor.covers ->
            donor.writable = false;
            image = donor.row[0];
            sentRow[0] = true
        :: sentRow[0] ->
            absorbRow(0);
            sentRow[1] = sentRow[1] || isAbsorbed || BUG == RANGE_PASSES_FOR_ACK
        :: sentRow[1] ->
            absorbRow(1);
            sentComplete = sentComplete || isAbsorbed || BUG == RANGE_PASSES_FOR_ACK
        :: sentComplete ->
            if
            :: takes(lower, MERGE) && !lower.covers -> begin(); lower.covers = true
            :: else
            fi;
            sentDrop = sentDrop || (BUG == RANGE_PASSES_FOR_ACK -> lower.covers : isAbsorbed);
            sentActivate = sentActivate || (sentDrop && BUG == ACTIVATES_BEFORE_DROP)
        :: sentDrop && takes(donor, MERGE) && !donor.writable ->
            drop(donor);
            sentActivate = true
        :: sentActivate && takes(lower, MERGE) && lower.absorbing && lower.covers ->
            lower.absorbing = false;
            lower.writable = true;
            lower.rangeVersion = (BUG == LATE_MERGE_COUNTS -> MERGE : MERGE + 1)
        :: lower.writable && !calledOff -> merged = true

        /* The second split. */
        :: merged && !lower.absorbing && lower.covers && !heir.covers ->
            lower.writable = false;
            giveToHeir()

        /* The recovery. An empty shard replaces a donor that has dropped its range, and gets what the lower one has sealed. */
        :: !merged -> calledOff = true
        :: calledOff && !lowerFitted ->
            lowerFitted = true;
            lower.rangeVersion = (BUG == RECOVERY_SETS_NO_VERSION -> lower.rangeVersion : RECOVERY);
            lower.covers = lower.covers || lower.absorbing;
            lower.absorbing = false;
            lower.writable = false
        :: calledOff && !donorFitted ->
            donorFitted = true;
            donor.rangeVersion = (BUG == RECOVERY_SETS_NO_VERSION -> donor.rangeVersion : RECOVERY);
            donor.writable = donor.covers
        :: lowerFitted && donorFitted && donor.covers -> sentLastDrop = true
        :: lowerFitted && donorFitted && !donor.covers && !heir.covers -> giveToHeir()

        /* The end of either. */
        :: sentLastDrop && !lower.absorbing && !lower.writable ->
            drop(lower);
            heir.writable = heir.covers
        fi;
        assert(lower.writable + donor.writable + heir.writable <= 1);
        assert(isWhole(lower) || isWhole(donor) || isWhole(heir));
        assert((!lower.writable || isWhole(lower)) && (!heir.writable || isWhole(heir)))
    }
    od
}
