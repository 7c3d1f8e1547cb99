"""Read the follow-ups, answers, packets and audit logs of a record after its last fault."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clinicians import Clinicians
from cluster import Cluster, Node
from events import AUDIT_DIRECTORY_NAME, SAMPLE_DIRECTORY_NAME, read_events

THREAD_COUNT = 24
FOLLOW_UP_TIMEOUT_SECONDS = 60
MAX_ESCALATION_COUNT = 4000


def wait_for_follow_ups(clinicians: Clinicians) -> None:
    """Read each requested follow-up until it is not pending, or until FOLLOW_UP_TIMEOUT_SECONDS have passed before the read."""
    def is_pending(query_id: str) -> bool:
        status, body = clinicians.send_with_retries("follow-up", query_id, clinicians.cluster.manifest["tokens"]["auditor"])
        return status != 200 or json.loads(body)["state"] == "pending"

    query_ids, deadline, is_last_pass = sorted(clinicians.followed_ids), time.monotonic() + FOLLOW_UP_TIMEOUT_SECONDS, False
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        while query_ids and not is_last_pass:
            time.sleep(2)
            is_last_pass = time.monotonic() > deadline
            query_ids = [query_id for query_id, result in zip(query_ids, executor.map(is_pending, query_ids)) if result]


def list_escalated_ids(history_file: Path) -> list[str]:
    """Return the ids in a history of `oncopool load record` whose answer escalates and lacks a site that may hold cases."""
    query_ids = set()
    for kind, event in read_events(history_file, b'\\"status\\":\\"insufficient_evidence\\"'):
        if kind == "request" and event["status"] == 200 and event["op"] in ("submit", "read"):
            answer = json.loads(event["body"])
            if answer["reasons"] != ["no_clear_benefit"] and any(site["may_hold_cases"] for site in answer["missing"]):
                query_ids.add(event["id"])
    return sorted(query_ids)


def read_answers(clinicians: Clinicians, escalated_ids: list[str], record_directory: Path, recomputed_count: int) -> None:
    """Read every id of clinicians, and up to MAX_ESCALATION_COUNT of escalated_ids. Keep a sample for the Python verifier."""
    generator, token = random.Random(clinicians.seed), clinicians.cluster.manifest["tokens"]["auditor"]
    own_ids = sorted(clinicians.submitted_ids | clinicians.derived_ids)
    print(f"Reading {len(own_ids)} ids, and at most {MAX_ESCALATION_COUNT} of the {len(escalated_ids)} escalations of `load record`")
    sample_ids, sample_directory = set(generator.sample(own_ids, min(recomputed_count, len(own_ids)))), record_directory / SAMPLE_DIRECTORY_NAME
    sample_directory.mkdir()

    def read_answer(query_id: str) -> None:
        status, answer = clinicians.send_with_retries("final-read", query_id, token)
        if status == 200:
            status, packets = clinicians.send_with_retries("packets", query_id, token)
            if status == 200 and query_id in sample_ids:
                (sample_directory / f"{query_id}.answer.json").write_bytes(answer)
                (sample_directory / f"{query_id}.packets.json").write_bytes(packets)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(read_answer, own_ids + generator.sample(escalated_ids, min(MAX_ESCALATION_COUNT, len(escalated_ids)))))


def export_audit_logs(cluster: Cluster, sites: list[Node], record_directory: Path) -> None:
    directory = record_directory / AUDIT_DIRECTORY_NAME
    directory.mkdir()
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        for site, text in zip(sites, executor.map(lambda site: cluster.run_until_success("site", "audit", "--config", site.config_file), sites)):
            (directory / f"{site.name}.csv").write_text(text)
