# Reading the manual as a newcomer

The manual was rewritten so that each page's job can be done from that page alone. Two independent checks tried that.

The first did the pages' jobs and compared the reference with the code. Commit 0edb5106 has what it mended, on 18 pages.

The second used the release archive of 18c609dd, unpacked outside the checkout. It ran the pages' commands with other ports, and with pauses where a page says to wait.

| Job | Result |
|---|---|
| A fresh clone, with an empty Maven repository and no traces: `bin/harbinger demo`, and the README's query | Built in 60 s on three cores. The answer was complete, with 731 docks. |
| Building the archive | Worked, but Maven began with a warning about a plugin with no version. It has one now. |
| The Java client's first program | Worked on Java 25 with the archive's jar, and on Java 17 in a Maven project of its own |
| The tutorial, import and export, MQTT, and pushed readings | Every `sh` block worked, and gave the labels and alerts that its page names. |
| Starting three servers with their own certificates | Healthy |
| A backup, restored after a removal and into a new cluster | Both sensors were there. |
| The runbook for a power cut, with one server of three absent | `status` gave words from its table, `servers recover` refused as the page says, and starting the server ended the wait. |
| The runbook for a lost majority, with two servers of three wiped | The steps matched what the commands printed, and ended healthy. |

## What it stumbled on

- All servers were killed just after a restore had ended. While they then waited for the absent one, `status` said `A restore has not finished`, and advised running it again. That went away once the groups had leaders, and nothing was lost.
  The likely cause is a server's cached metadata, which was not confirmed. The runbook now warns of it, and the message is unchanged.
- The page on upgrades said that gateways and apps need no change, while the changelog has steps for both. It also lacked [two points](upgrade-to-0.3.0.md#what-it-changed).
- Two of 1,444 relative links led to a page that the rewrite had removed. Every anchor was sound.

The second check did not run the recipes for systemd, Docker and Kubernetes, or the other runbooks.
