# Joined pages with every record were refused

**How it showed.** An independent check, on a real server, joined whole listings, which aa481e6 loads. They were refused if the last page's `next` or the first one's `prev` led to itself, if each page echoed `offset: 0`, if two listings shared a station, or if one of two grew between its pages.

**Cause.** [Two pages at one place](first-pages-fill-one-total.md) were always taken for two listings, whose totals had to be met by different records. A total that changed began another listing.

**Fix.** A page's `next` decides its number, and its `prev` only without one. A page that is shorter than the one before it, at the same place and with the same total, is that listing's last. A shared record counts for each listing. A greater total on the next numbered page is the same listing's.

**What failed first.** The first attempt passed.

**Test.** Five cases of `EveryRowCountsTest.oddPagesLoadIfTheyHoldEveryRecord` fail without the fix, and four more guard what must still be refused. On a real server those files of the check's load, and the earlier script for first pages still passes.

**Checked.** An independent check imported 39 files of pages into a real server, and the five that the fix names loaded. Five whole files that aa481e6 loads were refused in both of two runs: four where a listing grew and its pages state no number, and two listings with equal totals that share a station. Pages 1 and 3 with no total loaded without page 2, when the last linked to itself and said `has_more: false`.

**Cost.** Two first pages of different lengths load as one listing, if the longer comes first and they make up their common total exactly.
These still need `--allow-partial`: a listing whose last page is full and repeats a place; one with more records than it states to the end; and one that shrank and holds fewer than its first total, since a record may then have slipped between two pages.
