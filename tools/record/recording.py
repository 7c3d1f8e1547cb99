"""Write one record: start a copy of a template, run both loads through the faults, and read everything again."""

import json
import random
import re
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import filters
from clinicians import Clinicians
from cluster import Cluster
from events import EVENT_FILE_NAME, HISTORY_FILE_NAME, EventLog, JsonObject, get_time_ms
from faults import FaultInjector, pause_random_sites
from final_reads import export_audit_logs, list_escalated_ids, read_answers, wait_for_follow_ups
from officers import Officers
from template import copy_template

CLINICIAN_RATE_SHARE = 0.1
# `oncopool load record` generates its traffic and signs its requesters in within this time.
LOAD_PREPARATION_SECONDS = 15
# The load has this many seconds before the first fault, and as many for the faults that recover late.
MARGIN_SECONDS = 15
# All nodes crash this long before the end of the load.
FINAL_CRASH_SECONDS = 3
# The share of the answers that `load check` has a coordinator verify.
CHECK_SAMPLE_SHARE = 0.05
AUDITED_SITE_COUNT = 6


@dataclass(frozen=True)
class RecordOptions:
    seed: int
    rate: float
    entry_count: int
    fault_names: list[str]
    hold_seconds: float
    interval_seconds: float
    recomputed_count: int


def print_progress(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text)


def generate_profiles(binary: Path, seed: int) -> list[JsonObject]:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([binary, "synth", "--out", directory, "--max-cases=200", "--queries=20000", f"--seed={seed}"], check=True, capture_output=True)
        return [json.loads(line)["profile"] for line in Path(directory, "queries.ndjson").read_text().splitlines()]


def start_load(cluster: Cluster, record_directory: Path, options: RecordOptions, duration: float) -> subprocess.Popen[bytes]:
    """Start `oncopool load record`, with an issued token for revoke_token. Return at its first query."""
    token_file = record_directory / "issued.token"
    token_file.write_text(cluster.run_until_success("token", "issue", "--dir", cluster.directory, "--hospital=local", "--subject=issued", "--role=auditor"))
    start_time = int(time.time()) + LOAD_PREPARATION_SECONDS
    process = subprocess.Popen([
        cluster.binary, "load", "record", "--cluster", cluster.directory, "--history", record_directory / HISTORY_FILE_NAME, "--issued-token-file", token_file,
        f"--rate={options.rate * (1 - CLINICIAN_RATE_SHARE)}", f"--duration={duration}s", f"--seed={options.seed}", "--burst-share=0.2",
        f"--start-at={start_time}"])
    time.sleep(start_time - time.time())
    return process


def revoke_token(cluster: Cluster, log: EventLog, duration: float) -> None:
    token_id = cluster.run_until_success("token", "list", "--dir", cluster.directory).splitlines()[1].split()[0]
    start = get_time_ms()
    cluster.run_until_success("token", "revoke", "--dir", cluster.directory, token_id)
    log.write_event("fault", {"revoked": True, "start": start, "end": start + round(2000 * duration)})


def run_faults(injector: FaultInjector, options: RecordOptions, start_time: float, crash_time: float) -> None:
    """Inject options.fault_names in turn, and then crash all nodes. The times are those of time.monotonic."""
    for index, name in enumerate(options.fault_names):
        time.sleep(max(start_time + index * options.interval_seconds - time.monotonic(), 1))
        if time.monotonic() + options.hold_seconds > crash_time:
            injector.log.write_failure("record/complete", f"the load ended before the fault {name}; raise --interval")
            continue
        print_progress(name)
        injector.inject_fault(name)
    time.sleep(max(crash_time - time.monotonic(), 0))
    print_progress("kill-all")
    injector.inject_fault("kill-all")


def run_loads(clinicians: Clinicians, officers: Officers, injector: FaultInjector, record_directory: Path, options: RecordOptions) -> None:
    cluster, log, stop = injector.cluster, injector.log, threading.Event()
    duration = 2 * MARGIN_SECONDS + len(options.fault_names) * options.interval_seconds
    load, start_time = start_load(cluster, record_directory, options, duration), time.monotonic()
    print_progress(f"The load lasts {duration:.0f} s")
    timer = threading.Timer(duration, stop.set)
    timer.start()
    with ThreadPoolExecutor(4) as executor:
        futures = [
            executor.submit(clinicians.send_calls, options.rate * CLINICIAN_RATE_SHARE, stop),
            executor.submit(clinicians.exceed_requester_limit, duration / 2, stop),
            executor.submit(officers.change_sites, stop),
            executor.submit(pause_random_sites, cluster, log, options.seed, stop),
        ]
        try:
            time.sleep(MARGIN_SECONDS * 2 / 3)
            if load.poll() is not None:
                raise RuntimeError(f"load record exited with {load.returncode} at its start")
            revoke_token(cluster, log, duration)
            run_faults(injector, options, start_time + MARGIN_SECONDS, start_time + duration - FINAL_CRASH_SECONDS)
        finally:
            timer.cancel()
            stop.set()
    for future in futures:
        future.result()
    if load.wait():
        raise RuntimeError(f"load record exited with {load.returncode}")


def run_final_reads(clinicians: Clinicians, record_directory: Path, options: RecordOptions) -> None:
    cluster, history_file = clinicians.cluster, record_directory / HISTORY_FILE_NAME
    print_progress("Waiting for the follow-ups")
    with ThreadPoolExecutor(1) as executor:
        # The executor's single thread has read history_file before `load check` appends to it.
        escalated_ids = executor.submit(list_escalated_ids, history_file)
        wait_for_follow_ups(clinicians)
        # `load check` ends with the last samples of the budgets. Follow-ups spend points, and reads do not.
        check = executor.submit(
            cluster.run_command, "load", "check", "--cluster", cluster.directory, "--history", history_file, f"--check-sample={CHECK_SAMPLE_SHARE}")
        read_answers(clinicians, escalated_ids.result(), record_directory, options.recomputed_count)
    print_progress(check.result().stdout.strip())
    if check.result().returncode:
        clinicians.log.write_failure("load check", check.result().stderr)


def stop_cluster(cluster: Cluster, log: EventLog) -> None:
    for nodes in (cluster.sites, cluster.coordinators, cluster.stores):
        for node in cluster.stop_nodes(nodes, signal.SIGTERM):
            log.write_failure("node/exit", f"{node.name} exited by itself")
    for node in cluster.nodes:
        if re.search(rb"^(panic|fatal error)|http: panic", node.log_file.read_bytes(), re.MULTILINE):
            log.write_failure("node/panic", str(node.log_file))


def write_record(binary: Path, template_directory: Path, record_directory: Path, options: RecordOptions) -> None:
    """Create record_directory. The caller must be the first process of new network and process namespaces."""
    record_directory.mkdir(mode=0o700, parents=True)
    cluster = Cluster(binary, record_directory / "cluster", copy_template(template_directory, record_directory / "cluster"), options.entry_count)
    (record_directory / "cases").symlink_to(cluster.manifest["cases_dir"])
    log = EventLog(record_directory / EVENT_FILE_NAME)
    clinicians = Clinicians(cluster, log, generate_profiles(binary, options.seed), options.seed)
    officers = Officers(cluster, log, record_directory, options.seed)
    injector = FaultInjector(cluster, log, options.seed, options.hold_seconds, officers.changing_sites)
    for name in options.fault_names:  # Refuses a misspelled name before the run.
        injector.choose_target(*name.partition("-")[::2])
    with log.file:
        print_progress(f"Starting {len(cluster.nodes)} nodes")
        filters.mark_connections(cluster.nodes)
        for nodes in (cluster.stores, cluster.coordinators + cluster.sites):
            cluster.start_nodes(nodes)
            cluster.wait_until_ready(nodes)
        cluster.write_manifest()
        officers.lower_limits()
        run_loads(clinicians, officers, injector, record_directory, options)

        run_final_reads(clinicians, record_directory, options)
        other_sites = random.Random(options.seed).sample(cluster.sites, min(AUDITED_SITE_COUNT, len(cluster.sites)))
        export_audit_logs(cluster, list({*officers.changing_sites, *officers.limited_sites, *other_sites}), record_directory)
        stop_cluster(cluster, log)
        log.write_event("end", {"time": get_time_ms()})
    print_progress(f"Recorded {record_directory}")
