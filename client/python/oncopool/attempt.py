"""One HTTP request that reports when its coordinator last sent a byte, and that another thread can cancel."""

import contextlib
import http.client
import io
import socket
import ssl
import threading
import time
import urllib.request
from typing import Any, cast

OVERLOADED_HEARTBEAT = b"oncopool-heartbeat: overloaded"


class Attempt(urllib.request.Request):
    """A request for the opener of `build_opener`. `heard_time` is the monotonic time of its start or of the latest bytes received.

    `is_overloaded` is set once a heartbeat has said that queries are queueing at the coordinator.
    """

    def __init__(self, url: str, data: bytes | None, headers: dict[str, str]) -> None:
        super().__init__(url, data, headers)
        self.heard_time = time.monotonic()
        self.is_overloaded = False
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None
        self._is_canceled = False

    def cancel(self) -> None:
        """Closes the connection, now or once the request is sent, so that the coordinator stops the query."""
        with self._lock:
            self._is_canceled = True
            if self._socket is not None:
                with contextlib.suppress(OSError):  # The response has ended.
                    socket.socket.shutdown(self._socket, socket.SHUT_RDWR)  # SSLSocket.shutdown would race with the reading thread.

    def create_response(self, connection: socket.socket, *arguments: Any, **options: Any) -> http.client.HTTPResponse:
        """Serves as HTTPConnection.response_class."""
        response = http.client.HTTPResponse(connection, *arguments, **options)
        response.fp = io.BufferedReader(_ObservedReader(response.fp, self))
        with self._lock:
            self._socket = connection
        if self._is_canceled:
            self.cancel()
        return response


class _ObservedReader(io.RawIOBase):
    """Updates `attempt.heard_time` and `attempt.is_overloaded`. http.client skips heartbeats, which are interim responses, without reporting them."""

    def __init__(self, source: io.BufferedReader, attempt: Attempt) -> None:
        self._source, self._attempt = source, attempt

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        byte_count = self._source.readinto1(buffer)
        self._attempt.heard_time = time.monotonic()
        if OVERLOADED_HEARTBEAT in bytes(buffer[:byte_count]).lower():
            self._attempt.is_overloaded = True
        return byte_count

    def close(self) -> None:
        self._source.close()
        super().close()


class _AttemptHandler(urllib.request.HTTPSHandler, urllib.request.HTTPHandler):
    def do_open(self, http_class: Any, req: urllib.request.Request, **http_conn_args: Any) -> http.client.HTTPResponse:
        def create_connection(*arguments: Any, **options: Any) -> Any:
            connection = http_class(*arguments, **options)
            connection.response_class = cast(Attempt, req).create_response
            return connection

        return super().do_open(create_connection, req, **http_conn_args)


def build_opener(ca_file: str | None) -> urllib.request.OpenerDirector:
    """Returns an opener of `Attempt`s. The token follows no redirect, and plain HTTP uses no proxy."""
    opener = urllib.request.OpenerDirector()
    opener.add_handler(urllib.request.ProxyHandler({scheme: proxy for scheme, proxy in urllib.request.getproxies().items() if scheme == "https"}))
    opener.add_handler(_AttemptHandler(context=ssl.create_default_context(cafile=ca_file)))
    return opener
