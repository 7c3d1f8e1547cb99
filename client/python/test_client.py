import http.server
import json
import queue
import select
import threading
import unittest
import unittest.mock

import oncopool

PROFILE = {"cancer_type": "LUAD"}
ANSWER = b'{"status": "suggestion"}'


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.requests = []

    def start_server(self, status, body=b"{}", headers=()):
        """Returns the URL of a coordinator. Status None never responds, and 0 closes the connection."""
        requests, test_ended = self.requests, threading.Event()

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                requests.append((status, json.loads(self.rfile.read(int(self.headers["Content-Length"])))))
                if status is None:
                    test_ended.wait()
                if status:
                    self.send_response_only(status)
                    for name, value in {"Content-Length": len(body), **dict(headers)}.items():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(body)

            def do_GET(self):
                requests.append((status, self.path))

        url = self.serve_requests(Handler)
        self.addCleanup(test_ended.set)
        return url

    def start_slow_server(self, endings, state=b"ready"):
        """Returns the URL of a coordinator that answers after 15 heartbeats. It puts "answered" or "canceled" into endings."""
        requests = self.requests

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                requests.append(self.rfile.read(int(self.headers["Content-Length"])))
                for _ in range(15):
                    if self.headers["Oncopool-Heartbeat"] and self.headers["Expect"] == "100-continue":
                        self.wfile.write(b"HTTP/1.1 100 Continue\r\nOncopool-Heartbeat: " + state + b"\r\n\r\n")
                    if select.select([self.connection], [], [], 0.1)[0]:
                        return endings.put("canceled")
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n" + ANSWER)
                endings.put("answered")

        return self.serve_requests(Handler)

    def serve_requests(self, handler_class):
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler_class)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        for cleanup in (server.server_close, server.shutdown):
            self.addCleanup(cleanup)
        return f"http://127.0.0.1:{server.server_port}"

    def test_failover_keeps_the_query_id_and_remembers_the_coordinator(self):
        redirect = [("Location", self.start_server(418))]
        for failure in [(503,), (502, b"<html>"), (0,), (None,), (200, b"{", [("Content-Length", 9)]), (200, b"<html>"), (302, b"", redirect)]:
            with self.subTest(failure):
                self.requests.clear()
                client = oncopool.Client([self.start_server(*failure), self.start_server(200, ANSWER)], "token\n", timeout_seconds=60)
                self.assertEqual(client.submit_query(PROFILE)["status"], "suggestion")
                (_, first), (_, second) = self.requests
                self.assertEqual(first, second)
                client.submit_query(PROFILE, query_id="a", follow_up=True)
                self.assertEqual(self.requests[2:], [(200, {"query_id": "a", "profile": PROFILE, "follow_up": True, "timeout_ms": 3000})])

    def test_slow_coordinators_get_only_budgeted_hedges_and_the_loser_is_canceled(self):
        endings = queue.SimpleQueue()
        client = oncopool.Client([self.start_slow_server(endings) for _ in range(3)], "token", timeout_seconds=60)
        client.submit_query(PROFILE)
        self.assertEqual((len(self.requests), {endings.get(timeout=60), endings.get(timeout=60)}), (2, {"answered", "canceled"}))
        client.submit_query(PROFILE)
        self.assertEqual(len(self.requests), 3)

    def test_overloaded_coordinator_gets_no_hedge(self):
        endings = queue.SimpleQueue()
        oncopool.Client([self.start_slow_server(endings, b"overloaded") for _ in range(3)], "token", timeout_seconds=60).submit_query(PROFILE)
        self.assertEqual(len(self.requests), 1)

    # The remembered overload would otherwise end within milliseconds of the first call's timeout.
    @unittest.mock.patch.multiple(oncopool.client, MAX_QUERY_SECONDS=60, HEDGE_DELAY_SECONDS=60)
    def test_second_refusal_for_overload_delays_the_retries_of_every_call(self):
        headers = [("Retry-After", 60), ("Oncopool-Overload", 1)]
        client = oncopool.Client([self.start_server(503, headers=headers) for _ in range(4)], "token", timeout_seconds=3)
        for expected_count in (2, 3):
            with self.assertRaises(oncopool.UnavailableError):
                client.submit_query(PROFILE)
            self.assertEqual(len(self.requests), expected_count)

    def test_silent_coordinators_are_left_without_a_token(self):
        client = oncopool.Client([self.start_server(None), self.start_server(None), self.start_server(200, ANSWER)], "token", timeout_seconds=60)
        self.assertEqual(client.submit_query(PROFILE)["status"], "suggestion")

    def test_client_error_is_not_retried(self):
        client = oncopool.Client([self.start_server(429, b'{"detail": "limit"}', [("Retry-After", 7)]), self.start_server(200, ANSWER)], "token")
        with self.assertRaisesRegex(oncopool.ProblemError, "429: limit") as caught:
            client.submit_query(PROFILE)
        self.assertEqual((caught.exception.retry_after_seconds, len(self.requests)), (7, 1))

    def test_timeout_honors_retry_after_and_passes_the_remaining_time(self):
        urls = [self.start_server(None), self.start_server(503, b'{"detail": "overloaded"}', [("Retry-After", 60)])]
        with self.assertRaisesRegex(oncopool.UnavailableError, "no response.*overloaded") as caught:
            oncopool.Client(urls, "token").submit_query(PROFILE)
        _, (_, second) = self.requests
        self.assertEqual(caught.exception.query_id, second["query_id"])
        self.assertLessEqual(second["timeout_ms"], 2400)

    def test_url_that_would_expose_the_token_is_refused(self):
        for urls in ["http://pool.invalid", "pool.invalid:443", "file:///x", []]:
            with self.subTest(urls), self.assertRaises(ValueError):
                oncopool.Client(urls, "token")
