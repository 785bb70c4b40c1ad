"""Finds, inspects and stops the processes of a job, which inherit a variable with the job's directory.

Neither a process group nor a parent identifies them, because test JVMs have their own sessions and nodes are daemons.
"""

import os
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

MARKER_VARIABLE = "ARCSTORE_CI_JOB_DIRECTORY"
TERMINATION_TIMEOUT_SECONDS = 10
THREAD_DUMP_TIMEOUT_SECONDS = 20


def find_processes(directory: Path) -> list[int]:
    """Returns the processes of the job with `directory`, or of all jobs below it."""
    marker = f"\0{MARKER_VARIABLE}={directory}/".encode()
    process_ids = []
    for environment_path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if marker in b"\0" + (environment_path / "environ").read_bytes():
                process_ids.append(int(environment_path.name))
    return process_ids


def stop_processes(directory: Path) -> None:
    """SIGTERM comes first, so that shutdown hooks can remove firewall rules and mounts."""
    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        deadline = time.monotonic() + TERMINATION_TIMEOUT_SECONDS
        signalled_ids: set[int] = set()
        while (process_ids := set(find_processes(directory))) and time.monotonic() < deadline:
            for process_id in process_ids - signalled_ids:
                with suppress(OSError):
                    os.kill(process_id, signal_number)
                    os.kill(process_id, signal.SIGCONT)
            signalled_ids |= process_ids
            time.sleep(0.1)
    for mount in reversed(Path("/proc/mounts").read_text().splitlines()):
        if Path(mount.split()[1]).is_relative_to(directory):
            subprocess.run(["umount", "--lazy", mount.split()[1]], check=False)


def start_guard(directory: Path) -> None:
    """Forks a process that stops the jobs below `directory` when this one has ended, even by SIGKILL."""
    read_descriptor, write_descriptor = os.pipe()
    if os.fork() == 0:
        try:
            os.setsid()
            os.close(write_descriptor)
            os.closerange(0, 3)
            os.read(read_descriptor, 1)
            stop_processes(directory)
        finally:
            os._exit(0)
    os.close(read_descriptor)


def collect_thread_dumps(directory: Path) -> str:
    """Returns the command line and the state of each process, and the stacks of each JVM."""
    sections = []
    for process_id in find_processes(directory):
        process = Path("/proc", str(process_id))
        with suppress(OSError, subprocess.TimeoutExpired):
            command = (process / "cmdline").read_text(errors="replace").replace("\0", " ")
            state = (process / "stat").read_text().rpartition(")")[2].split()[0]
            sections.append(f"Process {process_id}, state {state}: {command}")
            executable = (process / "exe").readlink()
            if executable.name == "java" and state != "T":
                jcmd = [str(executable.with_name("jcmd")), str(process_id), "Thread.print"]
                result = subprocess.run(jcmd, capture_output=True, timeout=THREAD_DUMP_TIMEOUT_SECONDS, check=False)
                sections.append((result.stdout + result.stderr).decode(errors="replace"))
    return "\n".join(sections) + "\n"
