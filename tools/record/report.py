"""Run all checkers on a record, and print their results."""

import collections
import shutil
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from checks import check_promises
from events import CHANGES_FILE_NAME, EVENT_FILE_NAME, HISTORY_FILE_NAME, SAMPLE_DIRECTORY_NAME
from programs import run_promisecheck, run_verifier
from record import read_record

PRINTED_VIOLATION_COUNT = 8
PRINTED_LENGTH = 500


def run_checks(directory: Path) -> tuple[bool, str]:
    """Return whether the checks of checks.py pass, and their report."""
    record = read_record(directory)
    results = check_promises(record)
    statuses = collections.Counter(f"{request['op']}/{request['status']}" for request in record.requests)
    lines = [f"{len(record.requests)} requests: {dict(sorted(statuses.items()))}", f"cases by check: {dict(sorted(results.case_counts.items()))}"]
    for check, descriptions in sorted(results.violations.items()):
        lines.append(f"VIOLATED {check}, {len(descriptions)} times")
        lines += ["    " + text[:PRINTED_LENGTH] for text in descriptions[::-(-len(descriptions) // PRINTED_VIOLATION_COUNT)]]
    return not results.violations, "\n".join(lines + ([] if results.violations else ["no violation"]))


def run_promisecheck_steps(directory: Path) -> bool:
    nodes, scan_file, releases_file = directory / "cluster" / "nodes", directory / "scan.gz", directory / "releases.txt"
    traces = sorted(nodes.glob("*/releases.txt"))
    with releases_file.open("wb") as output:
        for path in traces:
            with path.open("rb") as trace:
                shutil.copyfileobj(trace, output)
    return run_promisecheck("scan", "-output", scan_file, *nodes.glob("store-*"), *(path.parent for path in traces)) and run_promisecheck(
        "check", "-cluster", directory / "cluster" / "cluster.json", "-releases", releases_file, "-cases", directory / "cases",
        "-changes", directory / CHANGES_FILE_NAME, directory / HISTORY_FILE_NAME, directory / EVENT_FILE_NAME, scan_file)


def check_record(directory: Path) -> bool:
    """Return whether all three checkers pass."""
    with ProcessPoolExecutor(1) as executor:
        future = executor.submit(run_checks, directory)
        print("== promisecheck")
        verdicts = {"promisecheck": run_promisecheck_steps(directory)}
        print("== verify_answer.py")
        verdicts["verify_answer.py"] = run_verifier(directory / SAMPLE_DIRECTORY_NAME)
        verdicts["checks.py"], report = future.result()
    print(f"== checks.py\n{report}\n== " + ", ".join(f"{name} {'passed' if is_passed else 'FAILED'}" for name, is_passed in verdicts.items()))
    return all(verdicts.values())
