# A page on another site could search without a key

**How it showed.** An image over plain HTTP, and a page under a name that its site had pointed at the server, both got 200.

**Cause.** Over plain HTTP beyond loopback, browsers send no Fetch Metadata, and a request without it was taken for a program's. `same-origin` was
believed under any name.

**Fix.** A browser that sends no metadata must have a `Referer` of a known page. The same origin counts only over HTTPS, or under an IP address,
`localhost`, a server's URL or a named site.

**Test.** `OriginsTest`; six cases fail without the fix. They use the headers that browsers send, and no browser.

**Attempts to break it.** An independent check read the change, and found nothing. A second used Chromium 156 and a real server on loopback, behind a proxy that recorded each request and passed its headers on.
Pages asked in 17 ways, among them fetches with changed headers, images, frames, scripts and workers: from another site, under a made-up name pointed at the server, from a named site and from the server's own address.
Two ways [got through](prefetch-needs-no-key.md). Every other request of a foreign page that the browser sent got 401. HTTPS and Firefox were not tried.

**Cost.** Over plain HTTP beyond loopback, a link to the API needs a key, since a hidden frame looks the same, and the map needs `--allow-origin`
under another name than a server's `--url`. A browser is known by its `User-Agent`, which Firefox lets a page under a rebound name replace. Checking
`Host` for programs too would close that, and break each that calls through a balancer's name, since their headers can be the same. `OriginsTest.aPageUnderAReboundNameCannotPoseAsAProgram` is expected to fail.

**Closed.** Programs must now use a known `Host` too, and that test passes. [Safe defaults](../safe-defaults.md) has the rule and its cost.
