# One report ended each leader in turn

**How it showed.** A well-formed report of 12 MB of empty crossings ran a leader with a 1 GB heap out of memory, and then its successor.

**Cause.** Gateways had the servers' frame limit of 64 MiB. Each crossing of two bytes became an object, waited in an unbounded queue, was copied into the next entry, and then into the next watch.

**Fix.** Each stage has a bound. A frame from a gateway has 1 MiB. Outcomes past 4,096 and crossings past 512 are skipped before they are parsed. Each gateway has 4 MiB of a leader's inbox, and
1,024 crossings a second in its log. Ids over 128 bytes are dropped, an outcome enters an entry once, and a watch stays under the gateway's own frame limit. Whatever is left out counts as lost, which the protocol allows for.

**Test.** `RogueGatewayTest` (the flood) and `NetworkTest` (the frame) fail without the fix. `ReportInboxTest` checks the two new bounds.

**Checked.** The script that showed it passes on real processes. An independent check put extreme numbers in random fields of a gateway's status, outcomes and crossings on 24 seeds, and sent a mebibyte of nested groups.
No server halted, also when one replayed its log. `RogueGatewayTest` keeps the nesting and three seeds.

**Cost.** A vendor's gateway that sends a frame over 1 MiB, about 5,000 crossings with the longest ids, is now hung up on.
