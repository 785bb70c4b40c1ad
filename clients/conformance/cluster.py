"""Three nodes and their gateways, as real processes."""

import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
LAUNCHER = REPOSITORY / "arcstore"

# Below the ephemeral ports, which a stopped process could lose to any connection.
_FIRST_PORT = int(os.environ.get("ARCSTORE_TEST_FIRST_PORT", "22400"))
_PORT_COUNT = 8


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "the condition is still false after 120 s"
        time.sleep(0.01)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def reserve_ports() -> socket.socket:
    """Returns a socket on the last of some consecutive free ports, which keeps concurrent runs away from them."""
    for base_port in range(_FIRST_PORT, _FIRST_PORT + 50 * _PORT_COUNT, _PORT_COUNT):
        try:
            with ExitStack() as sockets:
                for port in reversed(range(base_port, base_port + _PORT_COUNT)):
                    bound = sockets.enter_context(socket.create_server(("127.0.0.1", port)))
                    if port == base_port + _PORT_COUNT - 1:
                        reservation = bound
                return reservation.dup()
        except OSError:
            continue
    raise OSError(f"no {_PORT_COUNT} consecutive ports from {_FIRST_PORT} on are free")


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._reservation = reserve_ports()
        self._base_port: int = self._reservation.getsockname()[1] - _PORT_COUNT + 1
        self.url = f"http://127.0.0.1:{self._base_port}"
        self.extra_port = self._base_port + 4
        self.unused_url = f"http://127.0.0.1:{self._base_port + 5}"

    def start(self) -> None:
        self.run_command("cluster", "start", "--nodes", "3", "--memory", "768m", "--base-port", str(self._base_port))
        self.token: str = self._load_file()["token"]
        self.seeds: list[str] = self._load_file()["seeds"]
        self.node_urls = [f"http://{seed}" for seed in self.seeds]

    def stop(self) -> None:
        self.run_command("cluster", "stop")
        self._reservation.close()

    def run_command(self, *arguments: str) -> Any:
        command: list[str | Path] = [LAUNCHER, *arguments, "--json", "--directory", self.directory]
        return json.loads(subprocess.check_output(command, timeout=300))

    def kill_leader(self, coordinate: str) -> None:
        leader_id = self.run_command("locate", coordinate)["arcs"][0]["leader"]
        self.signal_node(leader_id, signal.SIGKILL)

    def signal_node(self, node_id: str, signal_number: int) -> None:
        os.kill(self._load_node(node_id)["pid"], signal_number)

    def get_node_url(self, node_id: str) -> str:
        return f"http://{self._load_node(node_id)['address']}"

    def restart_nodes(self) -> None:
        self.run_command("cluster", "start")

    @contextmanager
    def run_extra_gateway(self, *options: str | Path) -> Iterator[subprocess.Popen[bytes]]:
        """It listens on `extra_port`."""
        arguments = ["gateway", "run", "--port", str(self.extra_port), *options]
        with subprocess.Popen([LAUNCHER, *arguments, "--directory", self.directory]) as process:
            try:
                wait_until(lambda: is_listening(self.extra_port))
                yield process
            finally:
                process.kill()

    def _load_node(self, node_id: str) -> Any:
        return next(node for node in self._load_file()["nodes"] if node["id"] == node_id)

    def _load_file(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())
