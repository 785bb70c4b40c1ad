import json
import os
import subprocess
from contextlib import closing
from typing import Self

from ._caller import Caller
from ._sync_transport import SyncTransport

_RESET_TIMEOUT_SECONDS = 60


class TestStore:
    """A running `arcstore dev` with temporary data. It also stops when this process ends."""

    __test__ = False  # Otherwise pytest would collect this class.

    def __init__(self, process: subprocess.Popen[bytes], url: str, token: str, seeds: list[str]) -> None:
        self._process = process
        self._owner_pid = os.getpid()
        self.url = url
        self.token = token
        self.seeds = seeds

    def reset(self) -> None:
        """Replaces the store with an empty one that has the same URL and token."""
        caller = Caller([self.url], self.token, _RESET_TIMEOUT_SECONDS)
        with closing(SyncTransport(None, max_connections=1)) as transport:
            transport.run_steps(caller.run_read("/dev/reset", "", "status", None))

    def stop(self) -> None:
        """Returns once the process has exited and its data is deleted. It does nothing in a forked child."""
        if os.getpid() == self._owner_pid:
            _stop_process(self._process)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()


def start_test_store(command: str | os.PathLike[str] | None = None) -> TestStore:
    """`command` is the launcher. Default: the variable ARCSTORE_COMMAND, or else `arcstore` on PATH."""
    launcher = command or os.environ.get("ARCSTORE_COMMAND") or "arcstore"
    try:
        process = subprocess.Popen(
            [launcher, "dev", "--json", "--stop-at-end-of-input"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
    except OSError as error:
        advice = "ARCSTORE_COMMAND or the parameter command names the launcher"
        raise RuntimeError(f"cannot start '{launcher} dev': {error}; {advice}") from error
    assert process.stdout is not None
    access = json.loads(process.stdout.readline() or "{}")
    if "url" not in access:
        _stop_process(process)
        reason = access.get("message", f"it exited with {process.returncode}")
        raise RuntimeError(f"cannot start '{launcher} dev': {reason}")
    return TestStore(process, access["url"], access["token"], access["seeds"])


def _stop_process(process: subprocess.Popen[bytes]) -> None:
    # Closing standard input would not do, because forked children hold it open.
    with process:
        process.terminate()
