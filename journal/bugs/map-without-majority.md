# The map would not open on the last server

**How it showed.** With two of three servers dead, a reload said that no server was answering, while that one was.

**Cause.** The page waited for `GET /v1/kinds`, which needs a majority, and worded every 5xx alike.

**Fix.** The overview, which needs none, has the kinds, and the page opens on that. A server's own refusal is shown in its words.

**What failed first.** The first attempt passed.

**Test.** `page.test.js`, "opens on the last server of three", in Chromium.

**Attempts to break it.** An independent check paused, and then killed, two of three real servers, and reloaded in Chromium with and without a search in the link. The page opened, and said that the cluster was impaired and the answer incomplete.

**Cost.** About 150 bytes for each kind in an overview.
