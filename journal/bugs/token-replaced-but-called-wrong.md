# `replace-token` failed though it had worked

**How it showed.** An independent check, on a real server, had a proxy drop the reply. The command exited with 1 and "that is not the operator's token", while the new token was in force. So `replace-token ... && export ...` kept the dead one.

**Cause.** The client repeated the request with the token that its first try had replaced.

**Fix.** After a 401, the command makes the same request with the new token. That succeeds only if the new token is in force.

**What failed first.** The first attempt passed.

**Test.** `LostReplyTest.aTokenThatWasReplacedIsSaidToBeThoughTheFirstReplyIsLost` fails without the fix. The check's script shows it no more on a real server.

**Checked.** An independent check lost the reply on three real servers with 1bc00374: by hanging up, with and without `--credentials`, and by killing the server that had answered. The command exited with 0 and the new token was in force, while a wrong token still gave 1. When a proxy held the reply back and left the connection open, it said after 35 s that no server had answered, though the token was in force.

**What remains.** After a lost reply, `sensors remove` and `keys revoke` say "There is no ..." of what they have just removed. That is true by then, and they exit with 0.

**Cost.** One more request when the token is wrong.
