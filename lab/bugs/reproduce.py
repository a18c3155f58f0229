#!/usr/bin/env python3
"""Runs the scripts that show bugs side by side, each in a network namespace of its own, and prints their verdicts.

Run it from the project's root, as root. It exits with 0 if every script holds that open.txt does not list.
"""

import argparse
import concurrent.futures
import contextlib
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

VERDICTS = {0: "holds", 1: "BROKEN", 2: "SET-UP FAILED"}
HERE = pathlib.Path(__file__).resolve().parent
OLD_RELEASES = {
    "failed_finalize_takes_effect": "3c08a826",
    "armed_devices_through_upgrade": "3c08a826",
    "old_export_drops_device": "a22198db",
    "move_under_old_release_keeps_samples": "aa481e6",
    "restore_wipes_readings_after_upgrade": "aa481e6",
    "old_backup_drops_push_after_out_of_service": "6146ec24",
    "correction_lost_after_old_backup": "6146ec24",
    "recovery_after_missed_finalize_splits_cluster": "3c08a826",
    "replaced_token_takes_upgraded_cluster": "3c08a826",
    "finalize_drops_readings_of_edited_sensors": "6146ec24",
    "upgrade_leaves_replicas_apart": "47b4fe5",
}


def scripts_in(path: pathlib.Path) -> list[pathlib.Path]:
    """A script has its run bit, and the modules that it imports have none."""
    path = path.resolve()
    if not path.is_dir():
        return [path]
    return sorted(each for each in path.rglob("*.py") if each.stat().st_mode & 0o100 and each.parent != HERE)


def open_bugs() -> dict[pathlib.Path, bool]:
    """The scripts that are expected to fail, and whether each is quick enough for every run of the tests."""
    lines = [line.split() for line in (HERE / "open.txt").read_text().splitlines() if not line.startswith("#")]
    return {HERE / name: not marks for name, *marks in lines}


def build_old(commit: str) -> str:
    folder = pathlib.Path(tempfile.gettempdir(), "harbinger-" + commit)
    if not folder.exists():
        archive = subprocess.check_output(["git", "archive", f"--prefix={folder.name}/", commit])
        subprocess.run(["tar", "-x", "-C", folder.parent], input=archive, check=True)
    subprocess.run([folder / "bin/harbinger", "help"], stdout=subprocess.DEVNULL, check=True)
    return str(folder / "bin/harbinger")


def run(script: pathlib.Path, words: list[str], log: pathlib.Path, old: str, limit_s: int) -> str:
    isolated = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
    with log.open("w") as output:
        process = subprocess.Popen(
            [*isolated, sys.executable, "-B", str(script), *words],
            env=os.environ | {"OLD_HARBINGER": old, "PYTHONPATH": str(HERE)},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        verdict = VERDICTS.get(process.wait(limit_s), "SET-UP FAILED")
    except subprocess.TimeoutExpired:
        verdict = "TIMED OUT"
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    raised = verdict == "BROKEN" and "Traceback (most recent call last)" in log.read_text(errors="replace")
    return "RAISED" if raised else verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=pathlib.Path, default=[HERE], help="scripts, or folders of them")
    parser.add_argument("--open", action="store_true", help="only the quick ones that are expected to fail")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that all must hold")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    parser.add_argument("--limit-s", type=int, default=2400, help="for each script")
    parser.add_argument("--logs", type=pathlib.Path)
    options = parser.parse_args()
    logs = options.logs or pathlib.Path(tempfile.mkdtemp(prefix="bugs-"))
    logs.mkdir(parents=True, exist_ok=True)
    known = open_bugs()
    scripts = [each for path in options.paths for each in scripts_in(path) if not options.open or known.get(each)]
    builds = [os.environ.get("HARBINGER", "bin/harbinger"), "help"]
    subprocess.run(builds, stdout=subprocess.DEVNULL, check=True)
    old = {script: build_old(OLD_RELEASES[script.stem]) for script in scripts if script.stem in OLD_RELEASES}

    def judge(script: pathlib.Path) -> str:
        began = time.monotonic()
        log = logs / f"{script.parent.name}.{script.stem}.log"
        verdict = run(script, ["--control"] * options.control, log, old.get(script, ""), options.limit_s)
        excused = script in known and not options.control
        name = f"{script.parent.name}/{script.name}" + " (expected to fail)" * excused
        print(f"{verdict:14} {time.monotonic() - began:4.0f} s  {name}", flush=True)
        return "skipped" if excused else "passed" if verdict == "holds" else "failed"

    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        outcomes = list(pool.map(judge, scripts))
    print("Logs are in", logs)
    print(", ".join(f"{outcomes.count(outcome)} {outcome}" for outcome in ("passed", "failed", "skipped")))
    return int("failed" in outcomes or not outcomes)


if __name__ == "__main__":
    sys.exit(main())
