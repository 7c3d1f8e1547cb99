"""Record clients' requests to a local cluster under faults, and check the record. See README.md."""

import argparse
import os
import subprocess
import sys
from pathlib import Path

from faults import DEFAULT_FAULTS, TIER_FAULTS
from recording import RecordOptions, write_record
from report import check_record
from template import prepare_template

NAMESPACE_VARIABLE = "ONCOPOOL_RECORD_NAMESPACE"


def enter_namespaces() -> None:
    """Execute this command again in new network and process namespaces, so that no filter or node outlives it."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-B", "-u", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 tools/record", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="generate and import the cohorts of a template")
    run = commands.add_parser("run", help="record a copy of a template under load and faults")
    check = commands.add_parser("check", help="check a record")
    for command in (prepare, run):
        command.add_argument("binary", type=parse_path)
        command.add_argument("template_directory", type=parse_path)
    for command in (run, check):
        command.add_argument("record_directory", type=parse_path)
    prepare.add_argument("--sites", type=int, default=400)
    prepare.add_argument("--regions", type=int, default=30)
    prepare.add_argument("--max-cases", type=int, default=200_000)
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--rate", type=float, default=200, help="new query ids per second; nine tenths are from `oncopool load record`")
    run.add_argument("--entries", type=int, default=0, help="size of the entry tier; 0 for none")
    run.add_argument("--faults", help="comma-separated METHOD-TARGET names; by default all of faults.py's lists")
    run.add_argument("--hold", type=float, default=5, help="seconds for which a fault lasts")
    run.add_argument("--interval", type=float, default=11, help="seconds between the starts of two faults")
    run.add_argument("--recomputed", type=int, default=100, help="number of answers that the Python verifier gets")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "check":
        return 0 if check_record(arguments.record_directory) else 1
    enter_namespaces()
    if arguments.command == "prepare":
        prepare_template(arguments.binary, arguments.template_directory, arguments.sites, arguments.regions, arguments.max_cases)
        return 0
    default_faults = (TIER_FAULTS if arguments.entries else []) + DEFAULT_FAULTS
    fault_names = default_faults if arguments.faults is None else [name for name in arguments.faults.split(",") if name]
    options = RecordOptions(
        seed=arguments.seed, rate=arguments.rate, entry_count=arguments.entries, hold_seconds=arguments.hold, interval_seconds=arguments.interval,
        fault_names=fault_names, recomputed_count=arguments.recomputed)
    write_record(arguments.binary, arguments.template_directory, arguments.record_directory, options)
    return 0


if __name__ == "__main__":
    sys.exit(main())
