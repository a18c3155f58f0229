"""The files that keep what was sent and what came back."""

import gzip
import json
import os
import threading
import time
from datetime import UTC, datetime
from typing import IO, Any

from events import READS

ROTATE_S = 45


def now() -> float:
    return round(time.time() * 1000, 1)


def rfc_3339(unix_ms: float) -> str:
    return datetime.fromtimestamp(unix_ms / 1000, UTC).isoformat(timespec="milliseconds")


class Recorder:
    """Writes DIR/record/NAME.jsonl, and the bulky answers and look-ups to DIR/record/NAME-N.jsonl.gz."""

    def __init__(self, folder: str, name: str) -> None:
        os.makedirs(folder + "/record", exist_ok=True)
        self._stem, self._lock = f"{folder}/record/{name}", threading.Lock()
        self._events = open(self._stem + ".jsonl", "a")
        self._reads: IO[str] | None = None
        self._files, self._opened = 0, 0.0

    def save(self, op: str, **event: Any) -> None:
        line = json.dumps({"op": op, **event}, separators=(",", ":")) + "\n"
        with self._lock:
            if op in READS:
                self._current_reads().write(line)
            else:
                self._events.write(line)
                self._events.flush()

    def close(self) -> None:
        with self._lock:
            self._close_reads()

    def _current_reads(self) -> IO[str]:
        if not self._reads or time.time() - self._opened > ROTATE_S:
            self._close_reads()
            self._files, self._opened = self._files + 1, time.time()
            self._reads = gzip.open(f"{self._stem}-{self._files:04}.jsonl.gz", "wt", compresslevel=1)
        return self._reads

    def _close_reads(self) -> None:
        if self._reads:
            self._reads.close()
        self._reads, self._opened = None, 0
