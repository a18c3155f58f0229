# Checking the upgrade to 0.3.0

The tests open stored samples of each release. An independent check asked whether a running cluster comes through by the changelog's steps alone, from 0.2.0 (a22198db) and straight from both builds of 0.1.0 (aa481e6 and 47b4fe5). It does.

## Method

Each release was built from its commit, and ran three real servers and its own reference gateway, with 300 HTTP devices that logged every request.

1. The old cluster got a new kind, two gateways, seven keys (one then revoked), two changed settings, 3,000 sensors, and 40 models fitted from a history. Of the sensors, 2,700 were written nine times, four of them while a server was dead. Then 50 were removed and 50 moved.
2. Searches read 200 of the devices, and spent the budgets of 75 to 100.
3. Two splits were asked for, and 0.25 s later all servers were killed, or sent SIGTERM. Each folder then had a log and four snapshots, or one snapshot with 47b4fe5.
4. The new build started on those folders with the same command lines, and the upgrade was finalized. Everything was read back. The old gateway served searches, and then the new one did.
5. The cluster got another kind, a split, moves and removals. All servers were killed and started, and everything was read back again.

From just before step 3, a plain HTTP client kept registering new sensors.
To compare replicas, the new servers had one extra thread, which is not in the product. It hashed each field of each replica's state, as far as `burn` compares it, with the last applied entry. That was done after steps 4 and 5.

## Results

| From | To | Stopped by | Healthy after | Registrations acknowledged | Contacts |
|---|---|---|--:|--:|--:|
| a22198db | 18c609dd | SIGKILL | 30 s | 1,281 | 949 |
| a22198db | 18c609dd | SIGTERM | 34 s | 543 | 903 |
| aa481e6 | 18c609dd | SIGKILL | 27 s | 1,295 | 979 |
| aa481e6 | 18c609dd | SIGTERM | 13 s | 547 | 895 |
| 47b4fe5 | 18c609dd | SIGKILL | 24 s | 1,263 | 874 |
| 47b4fe5 | 18c609dd | SIGTERM | 17 s | 562 | 825 |
| a22198db | fb02621b | SIGKILL | 39 s | 629 | 898 |
| aa481e6 | fb02621b | SIGKILL | 34 s | 666 | 854 |
| 47b4fe5 | fb02621b | SIGKILL | 30 s | 679 | 851 |

In every run:

- All 2,950 sensors kept their fields, versions and readings, and no `seq` fell. The only differences were first readings that the new planner had taken, and budgets that had been used or had refilled meanwhile.
- Every sensor kept a model, with its version. From a22198db and aa481e6, over 99% were the same byte for byte. Those of 47b4fe5 are converted to a later format, and their contents were not compared.
- Kinds, keys, gateways and settings were the same, and the revoked key still got a 401.
- Both splits finished, and each server's searches listed every sensor once.
- The three replicas of every group were equal at a common entry, both times.
- No acknowledged registration was lost.
- No device's own log showed a contact beyond its bucket of three reads and one for each 130 s, although searches kept asking for the spent sensors.

Three clusters shared three cores, so the times are no measure of a real restart.

## What it changed

Nothing in the product. Neither the changelog nor the manual said that 0.1.0 can go straight to 0.3.0, and the manual's steps lacked the new backup.

## Not tried

Armed devices, more than three servers, a dead server at the upgrade, the old clients and commands, and restoring an old backup. [The check of 0.2.0](upgrade-to-0.2.0.md) covered those for that release.
It also saw up to eight models from 47b4fe5 differ between replicas that were at different snapshots. These runs showed none, but did not make sure that the snapshots differed, so that may still happen.
