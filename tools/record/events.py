"""The event file of a record: a history that promisecheck reads, with further kinds of event that it ignores.

Each line has one member, which names its kind. Times are Unix milliseconds.

request, fault: as in a history of `oncopool load record`.
exchange: a request that promisecheck does not know, or whose id has no submission of its own.
silence: a period in which faults explain the silence of "sites". With "loses_audit_rows" they crashed or lost their disks.
policy: a period in which "site" was certainly paused by its officer.
failure: a node or command that failed without an injected cause.
end: the last event of a complete record.
"""

import gzip
import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

HISTORY_VERSION = 4
EVENT_FILE_NAME = "events.gz"
HISTORY_FILE_NAME = "history.gz"
CHANGES_FILE_NAME = "changes.jsonl"
SAMPLE_DIRECTORY_NAME = "sample"
AUDIT_DIRECTORY_NAME = "audit"


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


class EventLog:
    """Writes an event file. It is safe for concurrent use."""

    def __init__(self, path: Path) -> None:
        self.file = gzip.open(path, "wt", compresslevel=1)
        self.lock = threading.Lock()
        self.write_event("version", HISTORY_VERSION)

    def write_event(self, kind: str, value: object) -> None:
        line = json.dumps({kind: value}) + "\n"
        with self.lock:
            self.file.write(line)

    def write_failure(self, check: str, description: str) -> None:
        self.write_event("failure", {"check": check, "description": description})

    @contextmanager
    def catch_failure(self, check: str) -> Iterator[None]:
        """Log a RuntimeError as a violation of check, so that the rest of the record is still written."""
        try:
            yield
        except RuntimeError as error:
            self.write_failure(check, str(error))


def read_events(path: Path, required_text: bytes = b"") -> Iterator[tuple[str, Any]]:
    """Yield the kind and value of each line of path that contains required_text."""
    with gzip.open(path) as file:
        for line in file:
            if required_text in line:
                yield from json.loads(line).items()
