"""Send the requests that `oncopool load record` lacks: consultations, follow-ups, further dimensions, short timeouts and other hospitals' reads."""

import hashlib
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, send_request
from events import EventLog, JsonObject, get_time_ms

PATHS = {
    "submit": "/v1/queries", "consult": "/v1/consultations", "read": "/v1/queries/{}", "final-read": "/v1/queries/{}", "foreign-read": "/v1/queries/{}",
    "packets": "/v1/queries/{}/packets", "follow-up": "/v1/queries/{}/follow-up",
}
PROMISECHECK_OPERATIONS = ("submit", "read", "final-read", "packets")
REQUESTER_COUNT = 1000
ATTEMPT_COUNT = 3
# One requester submits this many distinct profiles, under ids with the prefix.
LIMIT_PROFILE_COUNT, LIMIT_ID_PREFIX = 180, "limit-"


def add_dimensions(profile: JsonObject, generator: random.Random) -> JsonObject:
    """Return profile with further members in their canonical spelling, by which promisecheck compares profiles."""
    result, draw = dict(profile), generator.random()
    if "cancer_type" in profile and generator.random() < 0.4:
        result["therapy_level"] = "regimen"
    if draw < 0.15:
        result["ecog"] = generator.choice(["0-1", "2+"])
    elif draw < 0.3 and "line" not in profile:
        result["after"] = generator.choice(["platinum", "taxane", "anti_pd1"])
    return result


class Clinicians:
    def __init__(self, cluster: Cluster, log: EventLog, profiles: list[JsonObject], seed: int) -> None:
        self.cluster, self.log, self.profiles, self.seed = cluster, log, profiles, seed
        # Neighbours in this list belong to different hospitals.
        self.limit_token, *self.tokens = cluster.manifest["requester_tokens"][-REQUESTER_COUNT:]
        self.submitted_ids: set[str] = set()
        # The ids under which the network saves the answers of consultations and follow-ups.
        self.derived_ids: set[str] = set()
        self.followed_ids: set[str] = set()
        self.logged_bodies: set[tuple[str, str]] = set()

    def send_request(self, operation: str, query_id: str, token: str, members: JsonObject | None = None) -> tuple[int, bytes]:
        """Send and log one request to a random coordinator. members are those of a submission besides its id."""
        coordinator, start = random.choice(self.cluster.coordinators), get_time_ms()
        status, body = send_request(coordinator.api_url + PATHS[operation].format(query_id), token, members and members | {"query_id": query_id})
        end, digest = get_time_ms() + 1, hashlib.sha256(body).hexdigest()
        event = {"op": operation, "id": query_id, "to": coordinator.name, "start": start, "end": end, "status": status, "sha256": digest} | (members or {})
        if status != 200 or operation == "follow-up" or (query_id, digest) not in self.logged_bodies:
            event["body"] = body.decode()
        self.logged_bodies.add((query_id, digest))
        self.log.write_event("request" if operation in PROMISECHECK_OPERATIONS and query_id not in self.derived_ids else "exchange", event)
        if status == 200 and operation in ("consult", "follow-up"):
            document = json.loads(body)
            parts = [document[name]["answer"] for name in ("exact", "broader") if name in document] if operation == "consult" else [document]
            self.derived_ids.update(part["query_id"] for part in parts if part.get("query_id"))
        return status, body

    def send_with_retries(self, operation: str, query_id: str, token: str, members: JsonObject | None = None) -> tuple[int, bytes]:
        for _ in range(ATTEMPT_COUNT):
            if (result := self.send_request(operation, query_id, token, members))[0] not in (0, 503):
                break
        return result

    def run_call(self, index: int) -> None:
        generator, query_id = random.Random(f"{self.seed}/{index}"), f"q{index}"
        token_index, draw = generator.randrange(1, len(self.tokens)), generator.random()
        token = self.tokens[token_index]
        members = {"profile": add_dimensions(generator.choice(self.profiles), generator), "follow_up": generator.random() < 0.6}
        operation = "consult" if draw < 0.15 else "submit"
        (self.derived_ids if operation == "consult" else self.submitted_ids).add(query_id)
        if draw > 0.85:  # A single attempt, so that a later 404 must be final.
            status, _ = self.send_request(operation, query_id, token, members | {"timeout_ms": generator.choice([150, 300, 700, 1400, 3000])})
        else:
            status, _ = self.send_with_retries(operation, query_id, token, members)
        self.send_request("read", query_id, token)
        if status == 200 and members["follow_up"]:
            self.followed_ids.add(query_id)
            self.send_request("follow-up", query_id, token)
        if status == 200 and generator.random() < 0.1:
            self.send_request("foreign-read", query_id, self.tokens[token_index - 1])

    def send_calls(self, rate: float, stop: threading.Event) -> None:
        """Start rate calls a second until stop is set, whether or not earlier ones have returned."""
        start, futures = time.monotonic(), []
        with ThreadPoolExecutor(max(round(20 * rate), 1)) as executor:
            call_count = 0
            while not stop.wait(max(start + call_count / rate - time.monotonic(), 0)):
                futures.append(executor.submit(self.run_call, call_count))
                call_count += 1
        for future in futures:
            future.result()

    def exceed_requester_limit(self, seconds: float, stop: threading.Event) -> None:
        """Submit LIMIT_PROFILE_COUNT distinct profiles as one requester, within about seconds."""
        start = time.monotonic()
        for index in range(LIMIT_PROFILE_COUNT):
            if stop.wait(max(start + index * seconds / LIMIT_PROFILE_COUNT - time.monotonic(), 0)):
                return
            self.submitted_ids.add(query_id := f"{LIMIT_ID_PREFIX}{index}")
            self.send_request("submit", query_id, self.limit_token, {"profile": {"biomarkers": [{"gene": "TP53", "variant": f"R{100 + index}H"}]}})
