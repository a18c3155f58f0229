/*
 * A roll call in place of a question about one replica's term. See RollCall.java and docs/internals/reads.md.
 *
 * gate.pml shows that a read is safe if each voter that it counts had cast no vote in a later term when the read began. This
 * model shows that a voter which is counted by a roll call meets the same condition.
 *
 * The answering server has two threads. Its replicas' loop publishes a state, changes the serial and lets a vote leave, in three
 * steps. Its network's loop reads the serial and the state in two. The server may restart. Any message may be lost or late.
 */

#define NONE 0
#define SERIAL_READ_LAST 1
#define SERIAL_CHANGED_FIRST 2
#define VOTE_LEAVES_FIRST 3
#define CLOSING_KEEPS_SERIAL 4
#define RESTART_REUSES_SERIAL 5
#define EARLIER_CALL_COUNTS 6
#ifndef BUG
#define BUG NONE
#endif

#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef CALLS
#define CALLS 2
#endif
#define CLOSED 0

/* The answering server. */
byte term = 1;
byte published = 1;
byte serial = 1;
byte processes = 1;
byte changes;
bool answering;

/* The latest term in which it has voted, as others may have seen. It outlasts the replica. */
byte votedIn = 1;

/* What it has sent. The asker may take any of it, at any later time. */
byte saidTerm[CALLS];
byte saidSerial[CALLS];
byte testimonies;
byte answerTo[CALLS + 1];

/* The asker. */
byte call;
byte votedInAtCall;

active proctype replicaLoop() {
    byte next;
end:
    do
    :: atomic {
           changes < CHANGES -> changes++;
           if
           :: term++; next = term
           :: term++; next = CLOSED /* Another replica takes its place, and votes. */
           fi
       }
#if BUG == SERIAL_CHANGED_FIRST
       serial++; published = next; votedIn = term;
#elif BUG == VOTE_LEAVES_FIRST
       votedIn = term; published = next; serial++;
#elif BUG == CLOSING_KEEPS_SERIAL
       published = next; serial = serial + (next != CLOSED); votedIn = term;
#else
       published = next; serial++; votedIn = term;
#endif
       skip
    :: atomic { changes < CHANGES -> changes++; serial++ } /* Some other group changes. */
    :: atomic {
           changes < CHANGES && !answering -> changes++;
           serial = (BUG == RESTART_REUSES_SERIAL -> 1 : 1 + 10 * processes);
           processes++; term++; published = term; votedIn = term
       }
    od
}

active proctype networkLoop() {
    byte seenSerial, seenTerm, asked;
end:
    do
    :: atomic { testimonies < CALLS -> answering = true }
#if BUG == SERIAL_READ_LAST
       seenTerm = published; seenSerial = serial;
#else
       seenSerial = serial; seenTerm = published;
#endif
       atomic {
           saidTerm[testimonies] = seenTerm; saidSerial[testimonies] = seenSerial; testimonies++;
           seenTerm = 0; seenSerial = 0; answering = false
       }
    :: atomic {
           call > 0 -> select (asked : 1 .. call);
           answerTo[asked] = serial; asked = 0
       }
    od
}

active proctype asker() {
    byte held, answered;
end:
    do
    :: atomic { call < CALLS -> call++; votedInAtCall = votedIn }
    :: atomic {
           call > 0 && testimonies > 0 ->
           select (held : 0 .. testimonies - 1);
           if
           :: answered = call
           :: BUG == EARLIER_CALL_COUNTS -> select (answered : 1 .. call)
           fi;
           if
           :: saidTerm[held] != CLOSED && answerTo[answered] == saidSerial[held] -> assert(votedInAtCall <= saidTerm[held])
           :: else
           fi;
           held = 0; answered = 0
       }
    od
}
