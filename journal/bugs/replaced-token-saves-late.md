# Writes under a replaced token were saved late

**Found by** an independent check of 0.3.0 on real servers: `adb4a9b2:lab/bugs/recovery/replaced_token_saves_late.py`.

**How it showed.** Two of five disks stalled. About 30 removals under the old token were saved after `replace-token` had reported success.

**Cause.** The replacement raises a fence in each partition of the directory. It gave that up after 5 s, and said nothing.

**Fix.** The token is still replaced at once, so a lost partition cannot keep a leaked token alive. But the request succeeds only when every fence stands, and otherwise gets a 503 that says what is left. The command then repeats it with the new token.
Retrying the fence in the background would not do: the old writes are ahead of it in the log.

Pushes pass no fence. They are [judged as they are logged](queued-push-outlives-key.md).

A later run of the script failed again. Four removals had recorded their intents before the fence, got a 503, and were finished after the replacement. An intent cannot be taken back, so the replacement now finishes all that are open before it succeeds.
`IntentOfReplacedTokenTest` fails without that. A server of 0.3.0 cannot list its intents, so this holds once all servers are upgraded.

**Test.** `ReplacedTokenTest`. One case of `RecoveryTokenTest` expected success while the directory had no majority, and now expects the 503.

**Cost.** While a partition of the directory is down, `replace-token` ends with an error although the new token works.
