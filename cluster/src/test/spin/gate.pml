/*
 * One Raft group with the restart gate, fences and joint consensus, for the Spin model checker.
 * docs/internals/replication.md explains the rules, and what this model leaves out. GateModelTest runs it.
 *
 * Servers are numbered from 0, and a set of servers is a bit mask. All logs together form a tree of entries, so a log is
 * the number of its last entry. A message is a step that its receiver takes. What it answers is added at once to the
 * sender's tally, which the sender acts on in a later step, and which therefore outlives a restart of the one who answered.
 */

#ifndef SERVERS
#define SERVERS 5
#endif
#define ALL ((1 << SERVERS) - 1)
#ifndef FOUNDERS /* The first voters. Server 0 leads them in term 1. */
#define FOUNDERS ALL
#endif
#ifndef GOAL /* The voters that leaders try to change to. */
#define GOAL FOUNDERS
#endif
#ifndef CANDIDATES /* Who may stand for election. */
#define CANDIDATES ALL
#endif
#ifndef RESTARTERS /* Who may restart. */
#define RESTARTERS ALL
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef WIPES /* How many of the restarts may be on an empty disk. */
#define WIPES 0
#endif
#ifndef SPREAD /* Who may make one survey in steps, and spare a server that can lead. Other surveys take all answers at once. */
#define SPREAD 0
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES /* After the one that all begin with. */
#define ENTRIES 2
#endif

/* Each planted bug takes out one condition. Choose one with -DBUG=NAME. */
#define NO_FENCE 1
#define FENCE_FALLS_UNASKED 2
#define FENCES_NOT_ADOPTED 3
#define OLD_DISK_NOT_SUSPECTED 4
#define LOST_DATA_NOT_COUNTED 5
#define SUCCESSORS_IGNORED 6
#define COMMITTED_MEMBERS_IGNORED 7
#define NO_JOINT_STEP 8
#define LEADER_ALWAYS_VOUCHES 9
#define TERM_NOT_RAISED 10
#define VOTES_BELOW_BAR 11
#define TWO_CONFIRM_A_READ 12
#define NO_SECOND_ROUND 13
#ifndef BUG
#define BUG 0
#endif

#define BIT(s) (1 << (s))
#define HAS(set, s) (((set) >> (s)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define MAJORITY(set, voters) (2 * size[(set) & (voters)] > size[voters])
hidden byte size[64]; /* COUNT, looked up. */

/* The tree. Entry 0 is its root. Each entry has the configuration that is in force after it. */
byte entries;
byte parent[ENTRIES + 1];
byte ancestors[ENTRIES + 1]; /* A set of entries, with itself. */
byte termOf[ENTRIES + 1];
byte oldVoters[ENTRIES + 1];
byte newVoters[ENTRIES + 1];

#define VOTERS(e) (oldVoters[e] | newVoters[e])
#define QUORUM(set, e) (MAJORITY(set, oldVoters[e]) && MAJORITY(set, newVoters[e]))
#define AT_LEAST(e, f) (termOf[e] > termOf[f] || (termOf[e] == termOf[f] && (e) >= (f)))

/* On each disk. */
byte term[SERVERS];
byte last[SERVERS];
byte fences[SERVERS];
byte lost; /* Who knows that it has lost data. */

/* In each process. An open replica's bar is 0. */
byte closed;
byte bar[SERVERS];
byte leaders;
byte candidates;
byte tally[SERVERS]; /* Votes, or acknowledgements of the last entry. Empty once a leader has committed that. */

#define IS_OPEN(s) (!HAS(closed, s) && bar[(s) % SERVERS] == 0)

/* Surveys. One takes all its answers in a single step. The other is spread over many, and only one of those is under way. */
#define AT_ONCE 0
#define IN_STEPS 1
hidden byte k;
byte surveyor = SERVERS;
bool secondRound;
byte spared[2];
byte heard[2];
byte heardLost[2];
byte heardGated[2];
byte heardFences[2];
byte heardTerm[2];
byte heardLast[2];

/* The truth, which no server sees. */
byte committed;
byte termsLed;
byte old; /* Who runs on an old copy, and has not caught up. */
byte restarts;
byte wipes;
bool spread;

hidden byte scratch;
hidden byte other;

#ifdef QUORUM_READS
#include "quorum-read.pml"
#else
#define chooseRead() skip
#define observeReads() skip
#endif

/* Fences only forbid steps, so letting them fall as early as they may loses no behaviour, and saves many states. */
inline stepDown(s) {
  for (other : 0 .. SERVERS - 1) { fences[other] = fences[other] & ~BIT(s) };
  leaders = leaders & ~BIT(s);
  candidates = candidates & ~BIT(s);
  tally[s] = 0
}

inline openIfCaughtUp(s) {
  if
  :: AT_LEAST(last[s], bar[s]) -> bar[s] = 0; lost = lost & ~BIT(s); old = old & ~BIT(s)
  :: else
  fi;
  observeReads()
}

inline append(s, before, after) {
  entries++;
  parent[entries] = last[s];
  ancestors[entries] = ancestors[last[s]] | BIT(entries);
  termOf[entries] = term[s];
  oldVoters[entries] = before;
  newVoters[entries] = after;
  last[s] = entries;
  tally[s] = BIT(s);
  observeReads()
}

inline forgetSurvey() {
  if :: k == IN_STEPS -> surveyor = SERVERS; secondRound = false :: else fi;
  spared[k] = 0; heard[k] = 0; heardLost[k] = 0; heardGated[k] = 0; heardFences[k] = 0; heardTerm[k] = 0; heardLast[k] = 0
}

inline setBar(s, barTerm, barLast, known) {
  closed = closed & ~BIT(s);
  bar[s] = barLast;
  term[s] = (BUG != TERM_NOT_RAISED && barTerm > term[s] -> barTerm : term[s]);
  fences[s] = (BUG == FENCES_NOT_ADOPTED -> fences[s] : (fences[s] | known) & (leaders | candidates));
  openIfCaughtUp(s)
}

inline restart(s) {
  restarts++;
  stepDown(s);
  closed = closed | BIT(s);
  bar[s] = 0;
  if
  :: surveyor == s -> k = IN_STEPS; forgetSurvey()
  :: else
  fi
}

/* Survey.mayHideQuorum, for the configuration with these old and new voters. */
#define SILENT (ALL & ~heard[k])
#define HIDDEN (SILENT | (BUG == LOST_DATA_NOT_COUNTED -> 0 : heardLost[k]))
#define BOTH(set, o, n) (MAJORITY(set, o) && MAJORITY(set, n))
#define WITH(s, o, n) (HAS(heardGated[k], s) && BOTH(HIDDEN | BIT(s), o, n))
#define SUSPECTS(o, n) (WITH(0, o, n) || WITH(1, o, n) || WITH(2, o, n) || WITH(3, o, n) || WITH(4, o, n) || WITH(5, o, n))
#define HIDES(o, n) ((SILENT & ((o) | (n))) && (BOTH(HIDDEN, o, n) || (BUG != OLD_DISK_NOT_SUSPECTED && SUSPECTS(o, n))))
#define BLOCKS(o, n) (HIDES(o, n) || BOTH(heardLost[k], o, n))

/* The last committed entry of a log, as if every server knew at once what is committed. That asks the least of a survey. */
#define HIGHEST(set) (((set) > 1) + ((set) > 3) + ((set) > 7) + ((set) > 15) + ((set) > 31))
#define SETTLED(e) HIGHEST(ancestors[e] & ancestors[committed])

/* A survey that takes its answers at once raises none unless it ends, since they only forbid steps. */
inline raiseFences(s) {
  if
  :: BUG != NO_FENCE && HAS(heard[k], s) -> fences[s] = fences[s] | (spared[k] & (leaders | candidates))
  :: else
  fi
}

inline answer(s) {
  heard[k] = heard[k] | BIT(s);
  heardLost[k] = heardLost[k] | (lost & BIT(s));
  heardGated[k] = (IS_OPEN(s) -> heardGated[k] : heardGated[k] | BIT(s));
  heardFences[k] = heardFences[k] | fences[s];
  heardTerm[k] = (term[s] > heardTerm[k] -> term[s] : heardTerm[k]);
  heardLast[k] = (AT_LEAST(last[s], heardLast[k]) -> last[s] : heardLast[k])
}

inline finishSurvey(s) {
  scratch = SETTLED(heardLast[k]);
  if
  :: (HAS(closed, s) || !AT_LEAST(heardLast[k], bar[s])) &&
     !BLOCKS(oldVoters[heardLast[k]], newVoters[heardLast[k]]) &&
     (BUG == COMMITTED_MEMBERS_IGNORED || !HIDES(oldVoters[scratch], newVoters[scratch])) &&
     (BUG == SUCCESSORS_IGNORED || !BLOCKS(oldVoters[heardLast[k]], oldVoters[heardLast[k]])) &&
     (BUG == SUCCESSORS_IGNORED || !BLOCKS(newVoters[heardLast[k]], newVoters[heardLast[k]])) ->
     if
     :: k == IN_STEPS && !secondRound && size[FOUNDERS | GOAL] >= 5 && BUG != NO_SECOND_ROUND ->
        secondRound = true; heard[k] = 0; heardLost[k] = 0; heardGated[k] = 0; answer(s)
     :: else ->
        for (other : 0 .. SERVERS - 1) { if :: k == AT_ONCE -> raiseFences(other) :: else fi };
        setBar(s, heardTerm[k], heardLast[k], heardFences[k]);
        forgetSurvey()
     fi
  :: else -> forgetSurvey()
  fi
}

/* Whether the open servers in the term of leader l take part in every election: ReadState.isConfirmedBy. */
#define IN_TERM(s, l) ((s) < SERVERS && IS_OPEN(s) && term[(s) % SERVERS] == term[l] -> BIT(s) : 0)
#define IN_TERM_OF(l) (IN_TERM(0, l) | IN_TERM(1, l) | IN_TERM(2, l) | IN_TERM(3, l) | IN_TERM(4, l) | IN_TERM(5, l))
#define COMMIT_OF(l) (tally[l] == 0 -> last[l] : parent[last[l]])
#define HAS_BEGUN(l) (HAS(leaders, l) && termOf[COMMIT_OF(l)] == term[l])
#define CONFIRMS(set, l) (!QUORUM(ALL & ~(set), last[l]) && !QUORUM(ALL & ~(set), COMMIT_OF(l)))

/* The steps that server `me` takes on hearing from server s. */
#define HEARS(s) ((s) < SERVERS && (s) != me && !HAS(closed, me) && !HAS(fences[me], s))

#define VOTE(s) \
  d_step { \
    HEARS(s) && HAS(candidates, s) && HAS(VOTERS(last[s]), me) && term[s] > term[me] && AT_LEAST(last[s], last[me]) && \
      (BUG == VOTES_BELOW_BAR || AT_LEAST(last[s], bar[me])) -> \
    stepDown(me); term[me] = term[s]; tally[s] = tally[s] | BIT(me) \
  }

#define ACCEPT(s) \
  d_step { \
    HEARS(s) && HAS(leaders, s) && HAS(VOTERS(last[s]), me) && term[s] >= term[me] -> \
    stepDown(me); term[me] = term[s]; last[me] = last[s]; openIfCaughtUp(me); \
    tally[s] = (tally[s] == 0 -> 0 : tally[s] | BIT(me)) \
  }

#define LOWER_FENCE(s) \
  d_step { \
    (s) < SERVERS && HAS(fences[me], s) -> \
    if :: BUG == FENCE_FALLS_UNASKED -> fences[me] = fences[me] & ~BIT(s) :: else -> stepDown(s) fi \
  }

/* Gate.settlesEverything. */
#define EITHER(l) (VOTERS(last[l]) | VOTERS(COMMIT_OF(l)))
#define TAKE_VOUCH(s) \
  d_step { \
    (s) < SERVERS && HAS(closed, me) && surveyor != me && HAS_BEGUN(s) && \
      (BUG == LEADER_ALWAYS_VOUCHES || !HAS(EITHER(s), me) || size[EITHER(s)] <= 3) -> \
    scratch = IN_TERM_OF(s); \
    if :: CONFIRMS(scratch, s) -> setBar(me, term[s], last[s], fences[s]) :: else fi \
  }

#define HEAR(s) VOTE(s) :: ACCEPT(s) :: LOWER_FENCE(s) :: TAKE_VOUCH(s)

/* A closed replica finds its bar, or a barred one a lower bar, without the servers s and t. Each may be itself, for none. */
#define SURVEY(s, t) \
  d_step { \
    surveyor != me && !IS_OPEN(me) && (s) < SERVERS && (t) < SERVERS -> \
    k = AT_ONCE; spared[k] = (BIT(s) | BIT(t)) & ~BIT(me); \
    for (other : 0 .. SERVERS - 1) { if :: !HAS(spared[k], other) -> answer(other) :: else fi }; \
    finishSurvey(me) \
  }
#define BEGIN_SURVEY(s) \
  d_step { \
    surveyor == SERVERS && HAS(closed, me) && HAS(SPREAD, me) && !spread && (s) < SERVERS && ((s) == me || HAS(CANDIDATES | 1, s)) -> \
    k = IN_STEPS; spread = true; surveyor = me; spared[k] = BIT(s) & ~BIT(me); answer(me); raiseFences(me) \
  }
#define SURVEYS(s) SURVEY(s, ((s) + 1) % SERVERS) :: SURVEY(s, ((s) + 2) % SERVERS) :: SURVEY(s, ((s) + 3) % SERVERS)

/* The fault model: one old copy at a time, and bad disks are a minority of the voters, or only one. */
#define MAY_SPOIL (size[(old | lost) & ~BIT(me)] == 0 || (size[(old | lost) & ~BIT(me)] == 1 && size[FOUNDERS] == 5 && GOAL == FOUNDERS))
#define MAY_RESTART (restarts < RESTARTS && HAS(RESTARTERS, me))
#define OLD_DISK(e) \
  d_step { \
    MAY_RESTART && (old & ~BIT(me)) == 0 && MAY_SPOIL && HAS(ancestors[last[me]], e) -> \
    restart(me); old = old | BIT(me); last[me] = (e); term[me] = termOf[(e) % (ENTRIES + 1)]; fences[me] = 0 \
  }

#define MAY_APPEND (HAS(leaders, me) && tally[me] == 0 && entries < ENTRIES)
#define MY_OLD oldVoters[last[me]]
#define MY_NEW newVoters[last[me]]

proctype server(byte me) {
end:
  do
  :: HEAR(0) :: HEAR(1) :: HEAR(2) :: HEAR(3) :: HEAR(4) :: HEAR(5)

  /* Elections. No term has two leaders, and each leader has all that is committed. */
  :: d_step {
       HAS(CANDIDATES, me) && IS_OPEN(me) && HAS(VOTERS(last[me]), me) && term[me] < TERMS ->
       stepDown(me); term[me]++; candidates = candidates | BIT(me); tally[me] = BIT(me)
     }
  :: d_step {
       HAS(candidates, me) && QUORUM(tally[me], last[me]) && entries < ENTRIES ->
       assert(!HAS(termsLed, term[me]));
       assert(HAS(ancestors[last[me]], committed) || termOf[committed] > term[me]);
       termsLed = termsLed | BIT(term[me]);
       stepDown(me); leaders = leaders | BIT(me);
       append(me, MY_OLD, MY_NEW)
     }

  /* A leader has one entry open at a time. No commit undoes another. */
  :: d_step {
       HAS(leaders, me) && QUORUM(tally[me], last[me]) ->
       assert(HAS(ancestors[last[me]], committed) || HAS(ancestors[committed], last[me]));
       committed = (last[me] > committed -> last[me] : committed);
       tally[me] = 0;
       observeReads()
     }
  :: d_step { MAY_APPEND -> append(me, MY_OLD, MY_NEW) }

  /* Configuration.toward, and the end of a joint configuration in either direction. */
  :: d_step {
       MAY_APPEND && MY_OLD == MY_NEW && MY_OLD != GOAL && HAS(GOAL, me) ->
       scratch = (BUG == NO_JOINT_STEP || size[MY_OLD ^ GOAL] <= size[MY_OLD] % 2 -> GOAL : MY_OLD);
       append(me, scratch, GOAL)
     }
  :: d_step { MAY_APPEND && MY_OLD != MY_NEW && HAS(MY_NEW, me) -> scratch = MY_NEW; append(me, scratch, scratch) }
  :: d_step { MAY_APPEND && MY_OLD != MY_NEW && HAS(MY_OLD, me) -> scratch = MY_OLD; append(me, scratch, scratch) }

  /* A confirmed read misses no commit. */
  :: d_step {
       HAS_BEGUN(me) && !HAS(ancestors[COMMIT_OF(me)], committed) ->
       scratch = IN_TERM_OF(me);
       assert(!(BUG == TWO_CONFIRM_A_READ -> size[scratch] >= 2 : CONFIRMS(scratch, me)))
     }

  /* The gate. */
  :: SURVEY(me, me) :: SURVEYS(0) :: SURVEYS(1) :: SURVEYS(2) :: SURVEYS(3) :: SURVEYS(4) :: SURVEYS(5)
  :: BEGIN_SURVEY(0) :: BEGIN_SURVEY(1) :: BEGIN_SURVEY(2) :: BEGIN_SURVEY(3) :: BEGIN_SURVEY(4) :: BEGIN_SURVEY(5)
  :: d_step { surveyor < SERVERS && !HAS(heard[IN_STEPS] | spared[IN_STEPS], me) -> k = IN_STEPS; answer(me); raiseFences(me) }
  :: d_step { surveyor == me && (heard[IN_STEPS] | spared[IN_STEPS]) == ALL -> k = IN_STEPS; finishSurvey(me) }

  /* Faults. A pause, a death or a cut link is a server that takes no steps, or none with some other. */
  :: d_step { MAY_RESTART && RESTARTS > 1 -> restart(me) }
  :: OLD_DISK(0) :: OLD_DISK(1) :: OLD_DISK(2) :: OLD_DISK(3) :: OLD_DISK(4) :: OLD_DISK(5)
  :: d_step {
       MAY_RESTART && wipes < WIPES && MAY_SPOIL ->
       restart(me); wipes++; lost = lost | BIT(me); last[me] = 0; term[me] = 1; fences[me] = 0
     }
  od
}

init {
  byte s;
  atomic {
    for (s : 0 .. 63) { size[s] = COUNT(s) }
    ancestors[0] = BIT(0);
    termOf[0] = 1;
    oldVoters[0] = FOUNDERS;
    newVoters[0] = FOUNDERS;
    leaders = BIT(0);
    termsLed = BIT(1);
    chooseRead();
    for (s : 0 .. SERVERS - 1) { term[s] = 1; run server(s) }
  }
}
