# A revoked key was served for seconds while the map's leader hung

**How it showed.** An independent check found it on five real servers. With the map's leader paused, a running server without a replica of the map took a key up to 3.4 s after its revocation was acknowledged, in 3 rounds of 6. The manual promises a second.

**Cause.** Such a server has one long poll open at the leader. It waited 3 s for that to fail, and could then pick the same server again.

**Fix.** A leader with a change sends an empty message to each server that has not polled it in the last 3 s, which then polls it at once. If that message is lost, the poll times out as before.

Shorter polls were the other choice. They would cost a thousand quiet servers four times the calls, all day.

**What failed first.** Nothing.

**Test.** The three cases of `SilentMapLeaderTest` fail without the fix.

The check's script was run again. In its first round no server took the key after the revocation. It then stopped, since it does not repeat a write that the resumed server refuses as stale.

**Checked.** An independent check reran the script that showed it, on five real servers. In 4 rounds no server took the key over a second after its revocation. The script stopped in the fifth, when a server that had been paused refused to make the next key with a 503.

**Cost.** A new message. It goes at most once in 3 s to each server, and only when the map changes.
