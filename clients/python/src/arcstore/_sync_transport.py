import os
import ssl
import threading
import time
from contextlib import closing
from typing import cast

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError, NewConnectionError, ReadTimeoutError

from ._steps import HttpRequest, HttpResponse, Outcome, Result, Sleep, Steps, TransportFailure

_READ_BYTES = 1 << 20
_MIN_TIMEOUT = 0.001


class SyncTransport:
    """Runs calls on the calling thread, with urllib3."""

    def __init__(self, ssl_context: ssl.SSLContext | None, max_connections: int) -> None:
        self._ssl_context = ssl_context
        self._max_connections = max_connections
        # A forked child never touches the sockets and locks of its parent.
        self._pools: dict[tuple[int, str], _Pool] = {}

    def run_steps(self, steps: Steps[Result]) -> Result:
        outcome: Outcome | None = None
        while True:
            try:
                step = steps.send(outcome)
            except StopIteration as end:
                return cast(Result, end.value)
            if isinstance(step, Sleep):
                time.sleep(step.seconds)
                outcome = None
            else:
                outcome = self._get_pool(step.base_url).send_request(step)

    def close(self) -> None:
        for key in list(self._pools):
            if key[0] == os.getpid() and (pool := self._pools.pop(key, None)):
                pool.connections.close()

    def _get_pool(self, base_url: str) -> "_Pool":
        key = (os.getpid(), base_url)
        return self._pools.get(key) or self._pools.setdefault(
            key, _Pool(base_url, self._ssl_context, self._max_connections)
        )


class _Pool:
    def __init__(self, base_url: str, ssl_context: ssl.SSLContext | None, max_connections: int) -> None:
        url = urllib3.util.parse_url(base_url)
        tls_options = {"ssl_context": ssl_context} if url.scheme == "https" else {}
        self.connections = urllib3.connection_from_url(base_url, maxsize=max_connections, retries=False, **tls_options)
        self._base_path = url.path or ""
        # The pool's own limit would add its wait to the timeout of the request.
        self._permits = threading.Semaphore(max_connections)

    def send_request(self, request: HttpRequest) -> Outcome:
        deadline = time.monotonic() + request.timeout
        if not self._permits.acquire(timeout=request.timeout):
            return TransportFailure(TimeoutError("all connections are in use"), is_sent=False)
        try:
            return self._exchange_messages(request, deadline)
        except ConnectTimeoutError as error:  # It includes refused connections and unknown hosts.
            return TransportFailure(error, is_sent=False, is_timeout=not isinstance(error, NewConnectionError))
        except (HTTPError, OSError) as error:
            is_certificate_error = any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args)
            return TransportFailure(
                error, not is_certificate_error, is_certificate_error, isinstance(error, ReadTimeoutError)
            )
        finally:
            self._permits.release()

    def _exchange_messages(self, request: HttpRequest, deadline: float) -> HttpResponse:
        remaining_seconds = max(_MIN_TIMEOUT, deadline - time.monotonic())
        response = self.connections.urlopen(
            "GET" if request.body is None else "POST",
            self._base_path + request.path,
            request.body,
            request.headers,
            redirect=False,
            timeout=urllib3.Timeout(remaining_seconds, request.silence_timeout, request.silence_timeout),
            preload_content=False,
        )
        chunks = []
        # The timeout of urllib3 restarts at each read. A complete response has released its connection before close().
        with closing(response):
            while chunk := _read_chunk(response, deadline):
                chunks.append(chunk)
        return HttpResponse(
            response.status,
            response.headers.get("retry-after"),
            b"".join(chunks),
            response.headers.get("arcstore-history"),
        )


def _read_chunk(response: urllib3.BaseHTTPResponse, deadline: float) -> bytes:
    if response.length_remaining == 0:
        return response.read()
    remaining_seconds = deadline - time.monotonic()
    if remaining_seconds <= 0:
        raise TimeoutError("the body of the response is incomplete at the timeout")
    if connection_socket := getattr(response.connection, "sock", None):
        connection_socket.settimeout(remaining_seconds)
    return response.read1(_READ_BYTES)
