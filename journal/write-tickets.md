# Ordering writes by tickets

**The problem.** 0.2.0 ordered writes [by their arrival](write-order.md), which says nothing of when a client decided. A write that a proxy held could undo a later one, and no server could tell.
The mechanism had also been patched four times, and with one server paused the first of three writes 33 ms apart still undid the third.

**The design.** The map's leader issues rising numbers. A client takes one before a write and sends it with every try. Each row keeps the highest that it has seen, and a lower one is refused.
The rule for committing did not change: a write commits only while the stamp that it read is still there. So logs of 0.2.0 replay as before, and their stamps count as lower than every ticket.

## Issuing

| Option | | |
|---|---|---|
| `If-Match` alone | A write that changes nothing keeps its version | Not enough |
| An idempotency key | A held request is a first delivery | Not enough |
| A log entry for each ticket | An fsync on a majority before every write | Not built |
| Epoch, Raft term and counter | Three numbers a row, and the term would have to leave the replication module | Not built |
| **A range reserved in the map, handed out from memory under a confirmed read** | One number a row; one commit for each 17 s in which tickets are taken | Chosen |

A new leader or a restart reserves a higher range. A forced recovery may forget ranges, so numbers leap with the epoch, as versions do, and older tickets are refused.
The start of a restore leaves its own ticket in the map, and lower ones are refused too. A ticket's text ends in a checksum over the cluster's id, so any server can refuse a made-up or foreign one without a call.

A row also keeps a 32-bit checksum of the request, which tells a retry from other content. That costs 4 bytes an id. A retry is carried out again without its precondition, so it finishes a move or an upload that the first try left.
One retry was not harmless: a second copy of a request for a key's new secret replaced the secret that the first had shown. It now keeps it.

## Requests without a ticket

The plan was to take a ticket on arrival, and refuse if that took over 40 ms. That would refuse every plain write during an election, on a slow link, or on a busy machine.
Instead the numbers rise by one each microsecond of the issuer's clock. A server takes its own wait off the ticket that it gets, and refuses only if the row has a ticket above that. So 40 ms stayed, and no two clocks are compared.
A plain write marks the row with its connection's number, which lets pipelined writes follow one another without the set of stamps that each connection kept.

What went wrong on the way:

- **A deposed leader's clock.** A new run of numbers is dated back to when its issuer began to lead. A leader that woke from a pause still believed that it led, read the map through another server, and dated its run back past its successor's tickets.
  `RandomWritesTest` lost a later write in 3 of 6 seeds. The issuer now confirms through its own replica, and must still lead afterwards.
- **Taking the ticket after the row was read** let an early, slow write take a late ticket, and the last write was refused (`SearchTest`). It is now asked for first.
- **Carrying a former issuer's numbers on past its range** was meant to spare a 503 during a failover. It spared neither of the two cases that prompted it, and was removed.
- **Dating a plain write's own ticket back** to its arrival would stop two slow writes from refusing each other. But then a suspend of the issuer could let a held ticket undo it, so it was not built.

What that leaves: a plain write can get a needless 503 if its thing was written just before the map's leader changed, or at the same time over a network slower than 40 ms. Three tests that expected success there now allow that refusal.

## Removing an id that was never registered

It must keep an earlier registration out, and used to add a row for ever. A fixed table of hashed buckets would refuse unrelated rows of a bulk load. Each partition now keeps the last 1,024 to 2,048 by id, and the highest ticket of the rest stands for every other unknown id.
So forgetting can only refuse a very old write. The map still keeps an entry for each name of a key, gateway or kind that was ever written.

## Refusals

A refusal speaks only for its own try. The client reports `UNAVAILABLE` once any try got a 5xx or no reply. A server does the same for its own repeated commits. For a sensor it can tell from the row's version whether its intent was the one saved, so the losers of an `If-Match` race get a plain 409 or 412.

The client has one request for tickets under way at a time, for all the writes that wait. So its tickets rise in the order of its calls, and it needs no table of what it is writing.

## Cost

Three servers and the client on three pinned cores of a busy machine, alternating with 0.2.0. The new build also had other changes, and the runs are noisy.

| | 0.2.0 | With tickets |
|---|---|---|
| Importing 300,000 sensors, s | 27.2, 27.0, 32.0 | 27.9, 31.2, 28.3 |
| The servers' CPU for it, s | 65, 65, 77 | 71, 77, 70 |
| One plain `PUT`, median ms | 12.3, 11.9, 16.3 | 14.9, 18.0, 17.2 |
| One ticket, or 1,000 at once, ms | | 3.0 to 3.2 |
| A ticket and its `PUT`, ms | | 13.0, 14.7, 14.6 |

The imports overlap, so these runs cannot rule out a loss of a few percent. A plain write seems about 3 ms slower, which is one ticket. A write still makes two more confirmed reads of the map, one for its token on arrival and one before its commit; the first could share the ticket's.

## Checked

`TicketsTest` holds twelve sorts of write across a change of leader and a power cut, and `WriteOrderTest` holds the Java client's in a proxy. The burn's proxy delivers held writes up to five minutes late; six seeds have passed with it.

## An independent check

**On real processes.** Three servers were each killed, and then each paused for 6 s. Meanwhile ticketed writes to a sensor and a gateway were repeated on random servers after timeouts as short as 20 ms, and older ones were sent late.
All 482 later writes got a 200, all 482 late ones got a 409, and nothing was undone. Nine other clients made 5,500 plain writes, each to a sensor that had been written only once, minutes before.

**Plain writes were refused for nothing.** When the map's leader was paused, four of those nine clients got a 503 that said a later write had been saved. A server kept only the last range that it had seen.
A request first waits for a read of the map, and by then the new leader could have reserved its range. That range began after the request arrived, so the request could follow no ticket at all, however old.
A server now keeps its last eight ranges, and takes the best bound of any. A killed leader did not show this, probably because its successor is elected within the 40 ms.
With the fix, none of 830 plain writes was refused through three such pauses. After a forced recovery a held ticket got its 409, and new writes were saved.

**A refused resume spent every budget.** Every `map.serve` was read for a lost ticket. `replaceKind` and both removals pass their request's `Patience` on, and are right. Resuming a gateway that a restore had paused was not.
It first made all budgets count as spent, in a request of its own with no ticket. So a held resume got its 409, or a conditional one its 412, after it had stopped all reads for minutes. That step also stamped "the restore", and so could refuse a real step of one.
The write is now judged first, and the step stamps nothing.

**The three tests that allow a 503.** `AbandonedWriteTest` was put back as it was, and still failed with the fix above. Its writes are 50 ms apart, and the first server is cut off between them. If that was the issuer, only wall clocks could tell which came first.
`ArrivalOrderTest` allows it for a write that a later one has overtaken, and `KindModelVersionsTest` for two at once on a slow network. So the refusals stay. 0.2.0 already told programs to repeat a write after a 503, and one repeat succeeds.

**The checks can fail.** With `TicketIgnored` planted, the burn's held writes are reported under "write order". The outside check has P92, with two planted lies.
