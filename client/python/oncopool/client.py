"""Calls that retry and hedge across coordinators under one query id."""

import http.client
import ipaddress
import json
import queue
import threading
import time
import urllib.parse
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, cast

from .attempt import Attempt, build_opener
from .types import Answer, FollowUp, Profile

MAX_QUERY_SECONDS = 3.0
HEDGE_DELAY_SECONDS = 0.6
RETRY_DELAY_SECONDS = 0.2
MAX_PENDING_COUNT = 3
SUCCESSES_PER_TOKEN = 10
MAX_TOKEN_COUNT = 10
# With these, a coordinator repeats "100 Continue" while the query runs.
HEARTBEAT_HEADERS = {"Expect": "100-continue", "Oncopool-Heartbeat": "1"}
# It marks the refusal of a query for which the coordinator had no capacity.
OVERLOAD_HEADER = "Oncopool-Overload"


class ProblemError(Exception):
    """A response that no other coordinator would change. `problem` is its RFC 9457 document."""

    def __init__(self, status: int, problem: dict[str, Any], retry_after_seconds: float) -> None:
        super().__init__(f"status {status}: {problem.get('detail', 'the response is not a problem document')}")
        self.status = status
        self.problem = problem
        self.retry_after_seconds = retry_after_seconds


class UnavailableError(Exception):
    """No coordinator answered in time. A submitted query may still be saved: repeat it with `query_id`."""

    def __init__(self, query_id: str, causes: dict[str, str]) -> None:
        details = "; ".join(f"{url}: {cause}" for url, cause in causes.items())
        super().__init__(f"no coordinator answered query {query_id} in time ({details})")
        self.query_id = query_id


@dataclass(frozen=True)
class _Result:
    """The result of one request. `status` is 0 without a complete response, and `document` is None without a JSON object."""

    url: str
    description: str
    status: int = 0
    document: dict[str, Any] | None = None
    retry_after_seconds: float = 0
    is_overload: bool = False


class _HedgeBudget:
    """A token bucket for attempts beside one whose coordinator is responding. The cause of its delay is seldom that coordinator, and a copy adds to it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._success_count = SUCCESSES_PER_TOKEN

    def record_success(self) -> None:
        with self._lock:
            self._success_count = min(self._success_count + 1, SUCCESSES_PER_TOKEN * MAX_TOKEN_COUNT)

    def try_take_token(self) -> bool:
        with self._lock:
            has_token = self._success_count >= SUCCESSES_PER_TOKEN
            if has_token:
                self._success_count -= SUCCESSES_PER_TOKEN
            return has_token


def _check_url(url: str) -> None:
    parts = urllib.parse.urlsplit(url)
    try:
        is_loopback = parts.hostname == "localhost" or ipaddress.ip_address(parts.hostname or "").is_loopback
    except ValueError:
        is_loopback = False
    if not parts.hostname or parts.scheme not in (("http", "https") if is_loopback else ("https",)):
        raise ValueError(f"URL {url!r} must have the form https://HOST:PORT; plain HTTP is allowed on loopback only")


def _decode_object(body: bytes) -> dict[str, Any] | None:
    try:
        document = json.loads(body)
    except ValueError:
        return None
    return document if isinstance(document, dict) else None


class Client:
    """A thread-safe client of the coordinators at `urls`. Each call ends within `timeout_seconds`.

    `ca_file` is the network's ca.pem, unless the system trusts the API's certificate.
    """

    def __init__(self, urls: str | Sequence[str], token: str, *, ca_file: str | None = None, timeout_seconds: float = MAX_QUERY_SECONDS) -> None:
        self._urls = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls:
            raise ValueError("urls must have at least one coordinator")
        for url in self._urls:
            _check_url(url)
        self._preferred_url = self._urls[0]
        self._timeout_seconds = timeout_seconds
        self._headers = {"Authorization": f"Bearer {token.strip()}", "Content-Type": "application/json"}
        self._opener = build_opener(ca_file)
        self._hedge_budget = _HedgeBudget()
        # Until this monotonic time, which follows a call's second refusal for overload, another coordinator is unlikely to have capacity.
        self._overload_end_time = 0.0

    def submit_query(self, profile: Profile, *, query_id: str | None = None, follow_up: bool = False) -> Answer:
        """Returns the saved answer for `profile`. An escalation is an answer, not an exception."""
        return cast(Answer, self._submit_profile("/v1/queries", profile, query_id, follow_up))

    def submit_consultation(self, profile: Profile, *, query_id: str | None = None, follow_up: bool = False) -> Answer:
        """Returns the saved answer for one patient. Unlike a query, it also uses other lines and patients without the findings."""
        return cast(Answer, self._submit_profile("/v1/consultations", profile, query_id, follow_up)["exact"]["answer"])

    def _submit_profile(self, path: str, profile: Profile, query_id: str | None, follow_up: bool) -> dict[str, Any]:
        query_id = query_id or uuid.uuid4().hex
        body: dict[str, Any] = {"query_id": query_id, "profile": profile}
        if follow_up:
            body["follow_up"] = True
        return self._call_api(query_id, path, body)

    def get_answer(self, query_id: str) -> Answer:
        """Returns the answer that was saved under `query_id`."""
        return cast(Answer, self._get_document(query_id, ""))

    def get_follow_up(self, query_id: str) -> FollowUp:
        """Returns the state of the follow-up of `query_id`, with the id of the further answer once it exists."""
        return cast(FollowUp, self._get_document(query_id, "/follow-up"))

    def get_packets(self, query_id: str) -> dict[str, Any]:
        """Returns every input of the answer `query_id`. It needs an auditor's token."""
        return self._get_document(query_id, "/packets")

    def _get_document(self, query_id: str, suffix: str) -> dict[str, Any]:
        return self._call_api(query_id, f"/v1/queries/{urllib.parse.quote(query_id, safe='')}{suffix}", None)

    def _call_api(self, query_id: str, path: str, body: dict[str, Any] | None) -> dict[str, Any]:
        deadline = time.monotonic() + self._timeout_seconds
        results: queue.SimpleQueue[_Result] = queue.SimpleQueue()
        # A coordinator is either in pending or in ready_times, which holds the earliest time of its next attempt.
        pending: dict[str, Attempt] = {}
        ready_times = dict.fromkeys([self._preferred_url, *self._urls], 0.0)
        causes: dict[str, str] = {}
        hedge_time, overload_count = 0.0, 0
        try:
            while (now := time.monotonic()) < deadline:
                start_time = deadline
                if ready_times and len(pending) < MAX_PENDING_COUNT:
                    url = min(ready_times, key=ready_times.__getitem__)
                    start_time = min(deadline, max(ready_times[url], hedge_time))
                    silence_time = max((attempt.heard_time + HEDGE_DELAY_SECONDS for attempt in pending.values()), default=now)
                    is_overloaded = now < self._overload_end_time or any(attempt.is_overloaded for attempt in pending.values())
                    if start_time <= now and (silence_time <= now or not is_overloaded and self._hedge_budget.try_take_token()):
                        del ready_times[url]
                        pending[url], hedge_time, causes[url] = self._build_attempt(url + path, body, deadline - now), now + HEDGE_DELAY_SECONDS, "no response"
                        threading.Thread(target=self._send_request, args=(results, url, pending[url], deadline - now), daemon=True).start()
                        continue
                    if start_time <= now:
                        start_time = min(deadline, silence_time)
                try:
                    result = results.get(timeout=start_time - now)
                except queue.Empty:
                    continue
                del pending[result.url]
                if result.status == 200 and result.document is not None:
                    self._preferred_url = result.url
                    self._hedge_budget.record_success()
                    return result.document
                if 400 <= result.status < 500:
                    raise ProblemError(result.status, result.document or {}, result.retry_after_seconds)
                causes[result.url] = result.description
                ready_times[result.url] = time.monotonic() + max(RETRY_DELAY_SECONDS, result.retry_after_seconds)
                overload_count += result.is_overload
                if result.is_overload and overload_count > 1:
                    self._overload_end_time = time.monotonic() + MAX_QUERY_SECONDS
                # After the first few coordinators, failures suggest an overload too, which immediate retries would deepen.
                must_wait = len(causes) >= MAX_PENDING_COUNT or result.is_overload and time.monotonic() < self._overload_end_time
                hedge_time = ready_times[result.url] if must_wait else 0.0
        finally:
            for attempt in pending.values():
                attempt.cancel()
        raise UnavailableError(query_id, causes)

    def _build_attempt(self, url: str, body: dict[str, Any] | None, timeout_seconds: float) -> Attempt:
        if body is None:
            return Attempt(url, None, self._headers)
        if url.endswith("/v1/queries"):  # A consultation has no timeout of its own.
            body = {**body, "timeout_ms": max(1, int(1000 * min(timeout_seconds, MAX_QUERY_SECONDS)))}
        return Attempt(url, json.dumps(body).encode(), {**self._headers, **HEARTBEAT_HEADERS})

    def _send_request(self, results: "queue.SimpleQueue[_Result]", url: str, attempt: Attempt, timeout_seconds: float) -> None:
        try:
            with self._opener.open(attempt, timeout=timeout_seconds) as response:
                document = _decode_object(response.read())
        except TimeoutError:
            return  # The call's deadline has passed too, and its cause is "no response".
        except (OSError, http.client.HTTPException) as error:
            results.put(_Result(url, str(error)))
            return
        retry_after = response.headers.get("Retry-After", "")
        description = f"status {response.status}: {(document or {}).get('detail', 'the body is not an API document')}"
        retry_after_seconds = int(retry_after) if retry_after.isdecimal() else 0
        results.put(_Result(url, description, response.status, document, retry_after_seconds, OVERLOAD_HEADER in response.headers))
