/*
 * Reads without a leader, as an observer of gate.pml, which includes this under -DQUORUM_READS. QuorumReadModelTest runs it,
 * and docs/internals/reads.md has the rule.
 *
 * The read begins as soon as some entry has been committed. A log that lacks that entry is stale, and must find no proof.
 * The read changes nothing, so it needs no steps of its own. Instead each stale log collects every server that has, at
 * any moment since, been willing to answer that its own log is no further ahead. That covers every order and delay of the
 * answers, and every reader, whatever its log has gone through meanwhile. Those servers must never be a quorum.
 */

#define CLOSED_VOTER_ANSWERS 21
#define BARRED_VOTER_ANSWERS 22
#define EARLIER_ANSWER_COUNTS 23
#define TERMS_NOT_COMPARED 24
#define INDEXES_NOT_COMPARED 25
#define TWO_PROVE_A_READ 26
#define OLD_VOTERS_SUFFICE 27
#define NEW_VOTERS_SUFFICE 28
#define NON_VOTERS_COUNT 29

byte needed;
byte noFurther[ENTRIES + 1];
hidden byte log;
hidden byte voter;

#define chooseRead() select(needed : 1 .. ENTRIES)
#define IS_STALE(e) (HAS(ancestors[committed], needed) && !HAS(ancestors[e], needed))

/* LogTail.testifies. */
#define ANSWERS(s) \
  (IS_OPEN(s) || (BUG == CLOSED_VOTER_ANSWERS && HAS(closed, s)) || (BUG == BARRED_VOTER_ANSWERS && !HAS(closed, s)))

/* QuorumReads.isAhead, negated. */
#define REACHES(e, f) \
  (BUG == TERMS_NOT_COMPARED -> size[ancestors[e]] >= size[ancestors[f]] : \
  (BUG == INDEXES_NOT_COMPARED -> termOf[e] >= termOf[f] : AT_LEAST(e, f)))

#define PROVES(set, e) \
  (QUORUM(set, e) || \
   (BUG == TWO_PROVE_A_READ && size[set] >= 2) || \
   (BUG == OLD_VOTERS_SUFFICE && MAJORITY(set, oldVoters[e])) || \
   (BUG == NEW_VOTERS_SUFFICE && MAJORITY(set, newVoters[e])) || \
   (BUG == NON_VOTERS_COUNT && 2 * size[set] > size[VOTERS(e)]))

/* Follows each step that changes a log, a gate or what is committed. */
inline observeReads() {
  for (log : 0 .. entries) {
    if
    :: IS_STALE(log) || BUG == EARLIER_ANSWER_COUNTS ->
       for (voter : 0 .. SERVERS - 1) {
         noFurther[log] = noFurther[log] | (ANSWERS(voter) && REACHES(log, last[voter]) -> BIT(voter) : 0)
       };
       /* A reader's log may grow after the answers, to an entry that did not yet exist. */
       noFurther[entries] = noFurther[entries] | (IS_STALE(entries) && REACHES(entries, log) -> noFurther[log] : 0);
       assert(!IS_STALE(log) || !PROVES(noFurther[log], log))
    :: else
    fi
  };
  skip
}
