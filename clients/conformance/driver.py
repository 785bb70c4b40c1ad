"""Controls one client through its driver, a process that answers each JSON line on its input with one on its output.

A command has `call`, which names a method of the clients, its arguments, and `options` in Python's spelling. Beyond
those methods, `connect` creates the client from `settings`, `append` adds `element` to an array by compare-and-set, and
`parallel` runs `commands` at once and yields their replies. `read_feed` reads a page of the feed named `coordinate`,
and `follow_feed` iterates over `count` changes and yields them with the reported cursors between them. A reply has
`result`, or `code` and `message`.
"""

import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from decimal import Decimal
from pathlib import Path
from typing import Any

from cluster import REPOSITORY

DIRECTORY = Path(__file__).parent
JAVA_DRIVER = REPOSITORY / "verification/src/test/java/io/arcstore/verification/conformance/JavaDriver.java"
HTTP_CLIENTS = ["typescript", "python-sync", "python-async"]
ALL_CLIENTS = [*HTTP_CLIENTS, "java"]

# Exceeds the longest timeout of a client.
COMMAND_TIMEOUT_SECONDS = 330

Command = dict[str, Any]


class CallError(Exception):
    def __init__(self, reply: dict[str, Any]) -> None:
        super().__init__(f"{reply['code']}: {reply['message']}")
        self.reply = reply


def create_command(call: str, coordinate: object, *document: object, **options: object) -> Command:
    command = {"call": call, "coordinate": coordinate, "options": options}
    return {**command, "element" if call == "append" else "document": document[0]} if document else command


def create_increment(coordinate: object, field: str, amount: object, **options: object) -> Command:
    return {**create_command("increment", coordinate, **options), "field": field, "amount": amount}


class Driver:
    def __init__(self, name: str) -> None:
        self.name = name
        self._process = subprocess.Popen(
            _get_arguments(name), stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8"
        )

    def send_command(self, command: Command) -> Any:
        assert self._process.stdin
        assert self._process.stdout
        # The suite has its own conversion of exact numbers, so that it cannot share a defect with a client.
        line = json.dumps(command, default=lambda number: f"<{number}>")
        watchdog = threading.Timer(COMMAND_TIMEOUT_SECONDS, self._kill_hung_process)
        watchdog.start()
        try:
            print(re.sub(r'"<([-+.\dE]+)>"', r"\1", line), file=self._process.stdin, flush=True)
            reply_line = self._process.stdout.readline()
        finally:
            watchdog.cancel()
        assert reply_line, f"{self.name} exited, or took over {COMMAND_TIMEOUT_SECONDS} s for {line[:200]}"
        reply = json.loads(reply_line, parse_float=Decimal)
        if "code" in reply:
            raise CallError(reply)
        return reply["result"]

    def _kill_hung_process(self) -> None:
        """Each driver prints its stacks to standard error on SIGQUIT."""
        self._process.send_signal(signal.SIGQUIT)
        time.sleep(5)
        self._process.kill()

    def connect(self, **settings: object) -> None:
        self.send_command({"call": "connect", "settings": settings})

    def call(self, call: str, coordinate: object, *document: object, **options: object) -> Any:
        return self.send_command(create_command(call, coordinate, *document, **options))

    def get_document(self, coordinate: object) -> Any:
        return self.call("get", coordinate)["document"]

    def commit_batch(self, *operations: Command, **options: object) -> Any:
        return self.send_command({"call": "batch", "operations": operations, "options": options})

    def commit_transaction(self, *operations: Command, **options: object) -> Any:
        return self.send_command({"call": "transaction", "operations": operations, "options": options})

    def run_parallel(self, commands: list[Command]) -> list[dict[str, Any]]:
        return list(self.send_command({"call": "parallel", "commands": commands}))

    def close(self) -> None:
        """The driver must end by itself: open connections may not keep a process running."""
        try:
            self._process.communicate(timeout=60)
        finally:
            self._process.kill()
        assert self._process.returncode == 0


def _get_arguments(name: str) -> list[str | Path]:
    if name == "typescript":
        options = ["--report-on-signal", "--report-signal=SIGQUIT", "--report-filename=stderr"]
        return ["node", *options, REPOSITORY / "clients/typescript/build/test/driver.js"]
    if name == "java":
        java = Path(os.environ["JAVA_HOME"], "bin/java")
        options = ["--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"]
        return [java, *options, "-XX:+DisplayVMOutputToStderr", "-cp", REPOSITORY / "cli/target/lib/*", JAVA_DRIVER]
    return [sys.executable, DIRECTORY / "python_driver.py", name.removeprefix("python-")]
