# A cut-off server's 401 made clients give up for good

**How it showed.** An independent check of the clients found it (`lab/bugs/clients/cut_off_server_ends_clients.py`). A key got a new secret while one server was cut off. Searches, pushes and watches that reached that server ended, though two others would have served them.

**Cause.** The server gave a final refusal from a copy of the metadata that it knew it could not confirm.

**Fix.** Once it knows that it is cut off, which takes up to 8 s, it answers an app's unknown secret with a 503. Nothing more is let in. The operator's own routes keep the 401, since a recovery is run on just such servers, and a wrong token must show there.

**Test.** `RevocationTest.shouldSendAnAppElsewhereWithASecretThatACutOffServerDoesNotKnow`.
