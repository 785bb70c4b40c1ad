"""An HTTP proxy before a gateway or a node, which injects faults and records the requests."""

import http.client
import json
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit


@dataclass
class RecordedRequest:
    path: str
    idempotency_key: str | None
    client_port: int


class Exchange(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "Proxy"

    def do_POST(self) -> None:
        self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
        fault = self.server.record_request(self)
        with suppress(ConnectionError):
            fault(self)

    def do_GET(self) -> None:
        self.do_POST()

    def call_gateway(self) -> tuple[int, bytes]:
        with closing(http.client.HTTPConnection(self.server.gateway_address)) as connection:
            connection.request(self.command, self.path, self.body, dict(self.headers))
            response = connection.getresponse()
            return response.status, response.read()

    def send_head(self, status: int, byte_count: int, **headers: str) -> None:
        self.send_response_only(status)
        for name, value in {"content-length": str(byte_count), **headers}.items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()

    def send_reply(self, status: int, body: bytes, **headers: str) -> None:
        self.send_head(status, len(body), **headers)
        self.wfile.write(body)


Fault = Callable[[Exchange], None]


def forward_request(exchange: Exchange) -> None:
    exchange.send_reply(*exchange.call_gateway())


def drop_request(exchange: Exchange) -> None:
    exchange.close_connection = True


def drop_response(exchange: Exchange) -> None:
    exchange.call_gateway()
    exchange.close_connection = True


def truncate_response(exchange: Exchange) -> None:
    status, body = exchange.call_gateway()
    exchange.send_head(status, len(body))
    exchange.wfile.write(body[:-1])
    exchange.close_connection = True


def withhold_response(exchange: Exchange) -> None:
    """Sends the response only when the client has closed the connection, or has sent another request on it."""
    reply = exchange.call_gateway()
    exchange.rfile.read(1)
    exchange.send_reply(*reply)


def trickle_response(exchange: Exchange) -> None:
    exchange.send_head(200, 1 << 20)
    while not exchange.server.is_stopped.wait(0.05):
        exchange.wfile.write(b" ")


def create_reply(status: int, body: bytes, is_applied: bool = False, **headers: str) -> Fault:
    def send_reply(exchange: Exchange) -> None:
        if is_applied:
            exchange.call_gateway()
        exchange.send_reply(status, body, **headers)

    return send_reply


def create_refusal(status: int, code: str, is_applied: bool = False, **headers: str) -> Fault:
    return create_reply(status, json.dumps({"error": code, "message": "injected"}).encode(), is_applied, **headers)


class Proxy(ThreadingHTTPServer):
    """Each request takes the next of `faults`, or else `default_fault`."""

    request_queue_size = 1024
    block_on_close = False

    def __init__(self, gateway_url: str) -> None:
        super().__init__(("127.0.0.1", 0), Exchange)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.gateway_address = urlsplit(gateway_url).netloc
        self.faults: list[Fault] = []
        self.default_fault: Fault = forward_request
        self.requests: list[RecordedRequest] = []
        self.is_stopped = threading.Event()
        self._lock = threading.Lock()
        threading.Thread(target=self.serve_forever, args=[0.01]).start()

    def record_request(self, exchange: Exchange) -> Fault:
        with self._lock:
            key = exchange.headers["idempotency-key"]
            self.requests.append(RecordedRequest(exchange.path, key, exchange.client_address[1]))
            return self.faults.pop(0) if self.faults else self.default_fault

    def server_close(self) -> None:
        self.is_stopped.set()
        self.shutdown()
        super().server_close()
