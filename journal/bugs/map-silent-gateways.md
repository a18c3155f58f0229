# The map claimed a saving while gateways were silent

**How it showed.** "Everything is served" and "100% fewer contacts", with every gateway paused.

**Cause.** The overview did not say that gateways were silent, and the page heeded only servers.

**Fix.** The overview has `silent_gateways`. The page names them, and shows no saving.

**What failed first.** The first attempt passed.

**Test.** `page.test.js`, "names silent gateways, and claims no saving", in Chromium with a scripted overview.

**Attempts to break it.** An independent check stopped the gateways' process under Chromium, and the page named them within 8 s. But with every gateway paused by the operator it said "100% fewer contacts". The overview now has `paused_gateways`, and the page then shows no saving; `page.test.js` has the case.

**Cost.** Apps can see the ids of silent gateways.
