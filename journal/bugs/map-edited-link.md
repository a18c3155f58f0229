# A bad link became another search

**How it showed.** `gte=five` showed every sensor as a match. `radius=3000` was erased, so a reload searched 500 m.

**Cause.** A form's field drops a value that it cannot hold, and the page then wrote the form back to the address.

**Fix.** The page compares the form with the link. A value that it could not take, an unknown or repeated name, or a missing kind or place is named. Nothing is searched, and the address stays.

**What failed first.** The first attempt passed.

**Test.** `page.test.js`, "names what is wrong in an edited link", in Chromium.

**Attempts to break it.** An independent check opened 32 edited links in Chromium. Two kinds still became another search: an empty value, as in `gte=`, and a search after `?` in place of `#`. Both are now named; `page.test.js` has the cases.

**Cost.** None.
