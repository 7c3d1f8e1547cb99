"""Calls that retry and hedge across coordinators under one query id."""

import http.client
import ipaddress
import json
import queue
import ssl
import threading
import time
import urllib.parse
import urllib.request
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, cast

from .types import Answer, FollowUp, Profile

MAX_QUERY_SECONDS = 3.0
HEDGE_DELAY_SECONDS = 0.6
RETRY_DELAY_SECONDS = 0.2
MAX_PENDING_COUNT = 3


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
class _Attempt:
    """The result of one request. `status` is 0 without a complete response, and `document` is None without a JSON object."""

    url: str
    description: str
    status: int = 0
    document: dict[str, Any] | None = None
    retry_after_seconds: float = 0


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
        # The token follows no redirect, and plain HTTP uses no proxy.
        proxies = {scheme: proxy for scheme, proxy in urllib.request.getproxies().items() if scheme == "https"}
        self._opener = urllib.request.OpenerDirector()
        self._opener.add_handler(urllib.request.ProxyHandler(proxies))
        self._opener.add_handler(urllib.request.HTTPHandler())
        self._opener.add_handler(urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca_file)))

    def submit_query(self, profile: Profile, *, query_id: str | None = None, follow_up: bool = False) -> Answer:
        """Returns the saved answer for `profile`. An escalation is an answer, not an exception."""
        query_id = query_id or uuid.uuid4().hex
        body: dict[str, Any] = {"query_id": query_id, "profile": profile}
        if follow_up:
            body["follow_up"] = True
        return cast(Answer, self._call_api(query_id, "/v1/queries", body))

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
        attempts: queue.SimpleQueue[_Attempt] = queue.SimpleQueue()
        # A coordinator is either pending or in ready_times, which holds the earliest time of its next attempt.
        ready_times = dict.fromkeys([self._preferred_url, *self._urls], 0.0)
        causes: dict[str, str] = {}
        pending_count, hedge_time = 0, 0.0
        while (now := time.monotonic()) < deadline:
            start_time = deadline
            if ready_times and pending_count < MAX_PENDING_COUNT:
                url = min(ready_times, key=ready_times.__getitem__)
                start_time = min(deadline, max(ready_times[url], hedge_time))
                if start_time <= now:
                    del ready_times[url]
                    pending_count, hedge_time, causes[url] = pending_count + 1, now + HEDGE_DELAY_SECONDS, "no response"
                    request = self._build_request(url + path, body, deadline - now)
                    threading.Thread(target=self._send_request, args=(attempts, url, request, deadline - now), daemon=True).start()
                    continue
            try:
                attempt = attempts.get(timeout=start_time - now)
            except queue.Empty:
                continue
            if attempt.status == 200 and attempt.document is not None:
                self._preferred_url = attempt.url
                return attempt.document
            if 400 <= attempt.status < 500:
                raise ProblemError(attempt.status, attempt.document or {}, attempt.retry_after_seconds)
            pending_count, causes[attempt.url] = pending_count - 1, attempt.description
            ready_times[attempt.url] = time.monotonic() + max(RETRY_DELAY_SECONDS, attempt.retry_after_seconds)
            # After the first few coordinators, failures suggest an overload, which immediate retries would deepen.
            hedge_time = 0.0 if len(causes) < MAX_PENDING_COUNT else ready_times[attempt.url]
        raise UnavailableError(query_id, causes)

    def _build_request(self, url: str, body: dict[str, Any] | None, timeout_seconds: float) -> urllib.request.Request:
        timeout_ms = max(1, int(1000 * min(timeout_seconds, MAX_QUERY_SECONDS)))
        data = None if body is None else json.dumps({**body, "timeout_ms": timeout_ms}).encode()
        return urllib.request.Request(url, data, self._headers)

    def _send_request(self, attempts: "queue.SimpleQueue[_Attempt]", url: str, request: urllib.request.Request, timeout_seconds: float) -> None:
        try:
            with self._opener.open(request, timeout=timeout_seconds) as response:
                document = _decode_object(response.read())
        except TimeoutError:
            return  # The call's deadline has passed too, and its cause is "no response".
        except (OSError, http.client.HTTPException) as error:
            attempts.put(_Attempt(url, str(error)))
            return
        retry_after = response.headers.get("Retry-After", "")
        description = f"status {response.status}: {(document or {}).get('detail', 'the body is not an API document')}"
        attempts.put(_Attempt(url, description, response.status, document, int(retry_after) if retry_after.isdecimal() else 0))
