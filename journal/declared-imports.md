# An import goes by what is declared

## The problem

Each misread file in 0.2.0's development got a rule of its own, and the rules read more and more into the file: whether a
last cell looked cut, what an English title meant, how the pages of several listings might add up. A comparison with
0.1.0 found that 30 of 75 ordinary files now lost rows or failed. Among them was any CSV over 1 KiB that ends in a name
with no line break, which RFC 4180 allows. The rules still missed cases, so 17 tests were expected to fail.

Eight small files reproduce the refusals. All eight went wrong on a22198db. Now six load whole, and the two that are
ambiguous (a short row, and an id that starts with `#`) name an option that loads them.

## The rule

A value's meaning comes from its cell, its header, a standard member or an option. If the file leaves a doubt, the
message names the option that settles it. If a wrong file has the bytes of a good one, it loads, and the manual lists it
under "What an import cannot detect".

| Matter | Before | Now |
|---|---|---|
| No last line break | Statistics of the last column decided whether the row was cut | The row loads, and the summary names it |
| Units in prose | A grammar of announcements, amounts and place names | Not read. A list of words makes the import ask for `--convert`. |
| Hemispheres in prose | A grammar of sign conventions | Not read. A list of words makes it ask for `--positive`. |
| Hemispheres in a header | Any convention, such as `(+W/-E)`, was interpreted | A plain side counts, and anything more needs `--positive` |
| Joined pages | Totals, links, offsets and growth were reconciled across listings | One total or one run of numbers; otherwise `--expect-rows` |
| `#7,51.5,-0.12` | Skipped with exit 0 | Refused until `--comment` says which it is |
| Short or shifted rows | Refused, with advice to edit the file | Refused, with `--allow-ragged-rows`. A row counts as shifted only if other rows show what a sound one looks like. |

## Options considered

Only the chosen design was built. The others were judged against the inputs of the old tests.

**Ignore prose altogether.** This is the least code. But `# Levels in cm` would again teach 341 m, and "degrees west"
would put a city in Asia, both with exit 0.

**Ask whenever a file has any prose.** This needs no word list, and catches titles in every language. But every titled
file with positive coordinates, which is most of Europe, would need an option.

**Ask if prose has a word of the topic (chosen).** `Prose` has six lists of words and no grammar. It cannot change a
value, so a wrong list costs one option. It stops on every remark that the old tests had as misread, and on two that
were expected failures (`Gauge 4711 cm`, `HEAD (IN)`). It also stops on 16 harmless remarks about units and 6 about sides
that the grammars let through, such as `Gauge at Ft. Collins`. A unit or side in the header ends the question.

**Refuse all joined pages without `--expect-rows`.** That would delete `Paging` too, but break the ordinary loop that
fetches pages with a total. Keeping the two simple proofs costs about 30 lines. Of the old tests' 23 whole listings, 10
now need the option: cursors with no total, a total that changed, two listings in one file, and one title. So do several
listings with odd links or offsets.

**Drop the check of a last cell against the registry, and of `//a` against `a`.** Both stayed. They compare with what the
cluster has, not with a guess, they protect existing sensors, and an option overrides each.

## What is given up

A new sensor's last cell that was cut, as `2.3511` to `2`, loads again, as in 0.1.0. The same bytes are a station on the
Greenwich meridian. [ragged-rows](bugs/ragged-rows.md) measured the trade: the old rule stored none of 8,573 cuts, but
refused the last row of 342 of 600 whole files, which [a later fix](bugs/whole-last-row-refused.md) lessened. Whole files are far more common than cut ones.

## A closed station in a history

A history with `is_renting: false` was learnt like any other, and the station matched at 0.9998 on a real server.
Treating those rows as gaps is not enough: the last open reading may be minutes old, and would still match. So a sensor
whose latest row is closed gets its habits and no last reading. On the same server it is now unchecked, and its open
neighbour still matches at 0.9998. `ClosedHistoryTest` covers it.

Rejecting the station outright would need a dated "out of service" on the shard, which only a gateway can send today.
For the same reason, a reading that the cluster had before the import still counts until it is too old.

## Wrong guesses

- The first rule for joined pages trusted the total alone. Pages 1, 1 and 3 of two listings added up to it, so numbered pages must also run without a gap.
- The first test for a row above the header took any address for a device's, and so refused the title `Source,https://...`.
- Refusing `#b,coap://b` would have kept a gateway from starting after an upgrade, so a device list still skips it.
- About 1,900 lines were expected to go. The module went from 6,433 to 5,819 lines (1,491 removed, 877 added), and from 127 compiled patterns to 59. What remains reads headers, times and hemisphere columns, or refuses an input that was once misread.

## Checks

A tool wrote 207 variants of four small samples, as spreadsheets and people save them. None was misread. Three kinds were
refused with a message that hid the cause: a Markdown fence, a row of dashes under the header, and a footer of one cell.
The dashes are now skipped, and the others are named.

Three public files load on a real server: 1,485 docks of Paris, 23 of a GBFS 3 feed, and 87 of 739 German car parks. Of
the rest, 651 have no coordinates and one has them swapped.

The timings are of a dry run against a registry in memory, alternately, on two cores of a busy machine.

| 2,000,000 rows | a22198db, seconds | Now |
|---|---|---|
| Sensors, six columns, both passes | 17.9, 17.1, 17.8 | 12.3, 13.9, 14.6 |
| History, with a status column | 6.1, 6.7, 6.8 | 5.8, 5.6, 6.0 |

An earlier build took 13.5, 14.0 and 11.3 s against 15.1, 13.4 and 14.9 for sensors, and 5.7, 5.5 and 5.0 s against 5.9,
5.2 and 4.5 for history. It still made a stream for each row to look for line breaks, and matched each status against a
pattern. Both went in one step, so their separate gains are not known, and the noise is about a fifth.

## An independent check

About 100 new files, and about 1,800 made from the text that the journal's bug files quote and from variants of headers, went through
0.2.0 and the new importer. A file that the old one refused and the new one loaded was taken as a suspect. Three of the files also went to a real server.

**Rows were lost with exit code 0.** `Page` kept one member for each job, so a later one replaced an earlier one. `{"total": 900, "count": 1}`,
the usual form of several web frameworks, loaded as a whole listing. So did `has_more: true` before `truncated: false`. It now keeps every
member, and the greatest count or any set flag holds. Its list had also lost names that the old patterns had, such as `previous_page_url` and
`pageNo`, so the names are patterns again.

**Values were misread with exit code 0.** Each of these now asks for its option, as it did or should have in 0.2.0.

| Input | Cause |
|---|---|
| The comments `west positive, east negative` and `positive north and west`, both quoted in this journal as once misread | No word such as "longitude" stood beside them |
| `in degW`, `ºS` | The side was not a word by itself |
| The headers `lon (-E)` and `lon (-W)` | The minus was dropped, which reversed the meaning |
| `Pegel in Zentimeter`, `centimètres`, `Values in cfs` | `Prose` had a shorter copy of the spellings in `Units`. It now uses those. |

**Ordinary files were refused.** The title `South London docks` asked for `--positive`, since London starts with "lon". So did "latest"
and "U.S.". `D.C.`, `a.m.` and `(c) 2026` asked for `--convert`, and `First 24/7` for `--expect-rows`. A history with `is_renting` as `1.0`,
as pandas writes it, lost every row. All of these load now.

**Left as it is.** A comment with `Ft. Collins` or `Levels in m` above a history with no unit still needs `--convert 1`, and a title with
`Long Beach, West side` needs `--positive NE`. Telling them from `Stage in Ft.` and `Levels in 0.01 m` would take the old grammar. Such text
in a cell is never refused. `Prose` cannot simply go, because the inputs that were once misread would load again. `LIKE_ROW` refuses titles
such as `Docks,2026,12`, as 0.2.0 did, but loses no row and names `--skip-lines`. A total under an unknown name, such as `total_stations`,
passes in both versions, and the manual now lists that.

The deleted `LookalikeFilesTest` held only expected failures, and `LastCellTest` tested the rule that was given up.
