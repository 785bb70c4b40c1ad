"""Runs the jobs of the script in the first argument, which gets the name of a job and the other arguments.

The job "setup" runs first, and writes the stages of the others to $ARCSTORE_CI_STAGES_FILE; see .ci/job. A failed job
stops no other, unless it is "setup". The output ends with a summary, and the exit code is 0 only if all jobs passed.
"""

import os
import re
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import failures
import job_processes

# A JUnit timeout only interrupts, and most tests have none. This one applies to a test class, and to a silent job.
HANG_TIMEOUT_SECONDS = int(os.environ.get("ARCSTORE_CI_HANG_TIMEOUT_SECONDS", "1260"))
# It leaves time for the thread dumps and the summary within the 90 minutes of the CI.
RUN_TIMEOUT_SECONDS = int(os.environ.get("ARCSTORE_CI_TIMEOUT_SECONDS", "5100"))
# The timeouts of pytest, node and the manual are longer, and kill their processes without a dump of the JVMs.
SILENT_DUMP_DELAY_SECONDS = 300
MAX_KEPT_FILE_BYTES = 32 << 20
POLL_INTERVAL_SECONDS = 0.2

CLASS_START = re.compile(r"\[INFO\] Running (io\.arcstore\.[\w.]+)$")
CLASS_END = re.compile(r"\] Tests run: .* -- in (io\.arcstore\.[\w.]+)$")

output_lock = threading.Lock()
is_interrupted = threading.Event()


class Job:
    def __init__(self, name: str, run_directory: Path) -> None:
        self.name = name
        self.directory = run_directory / name
        self.log_path = run_directory / f"{name}.log"
        self.dump_path = run_directory / f"{name}.threads"
        self.result = "not run"
        self.failures: list[str] = []
        self._class_start_times: dict[str, float] = {}
        self._incomplete_line = b""

    def run(self, command: list[str], deadline: float) -> None:
        if is_interrupted.is_set() or time.monotonic() > deadline:
            return
        start_time = time.monotonic()
        self.directory.mkdir()
        self.directory.chmod(0o1777)
        environment = {"TMPDIR": str(self.directory), job_processes.MARKER_VARIABLE: f"{self.directory}/"}
        # Its own session gives the job its own share of the CPU; see .ci/jvm/bin/java.
        process = subprocess.Popen(
            [command[0], self.name, *command[1:]],
            env=os.environ | environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        stop_reason = self._forward_output(process, deadline)
        self._record_output(b"\n" if self._incomplete_line else b"")
        if process.returncode == 0:
            self.result = f"passed ({time.monotonic() - start_time:.0f} s)"
            return
        self.result = f"FAILED ({time.monotonic() - start_time:.0f} s)"
        job_processes.stop_processes(self.directory)
        output = self.log_path.read_text(errors="replace") if self.log_path.exists() else ""
        self.failures = failures.find_failed_tests(output)
        if stop_reason:
            self.failures.insert(0, failures.normalize_text(f"{stop_reason}: {self._describe_position(output)}"))
        elif not self.failures:
            self.failures.append(failures.find_error(output))
        delete_large_files(self.directory)

    def has_passed(self) -> bool:
        return self.result.startswith("passed")

    def _forward_output(self, process: subprocess.Popen[bytes], deadline: float) -> str | None:
        """Returns None when `process` has exited, or the reason to stop it. A daemon can keep the pipe open."""
        assert process.stdout
        last_output_time = last_dump_time = time.monotonic()
        while True:
            has_exited = process.poll() is not None
            is_readable = select.select([process.stdout], [], [], POLL_INTERVAL_SECONDS)[0]
            # One read empties the pipe.
            if is_readable and (chunk := os.read(process.stdout.fileno(), 1 << 20)):
                self._record_output(chunk)
                last_output_time = time.monotonic()
            elif is_readable and not has_exited:
                with suppress(subprocess.TimeoutExpired):
                    process.wait(POLL_INTERVAL_SECONDS)
            if has_exited:
                return None
            if is_interrupted.is_set():
                return "interrupted"
            now = time.monotonic()
            if now > min(deadline, min([last_output_time, *self._class_start_times.values()]) + HANG_TIMEOUT_SECONDS):
                self._dump_threads()
                if now > deadline:
                    return f"timeout of the run after {RUN_TIMEOUT_SECONDS} s"
                return f"hung for {HANG_TIMEOUT_SECONDS} s"
            if not self._class_start_times and now > max(last_output_time, last_dump_time) + SILENT_DUMP_DELAY_SECONDS:
                self._dump_threads()
                last_dump_time = time.monotonic()

    def _record_output(self, chunk: bytes) -> None:
        with self.log_path.open("ab") as log:
            log.write(chunk)
        *lines, self._incomplete_line = (self._incomplete_line + chunk).split(b"\n")
        with output_lock:
            sys.stdout.buffer.write(b"".join(b"[%s] %s\n" % (self.name.encode(), line) for line in lines))
            sys.stdout.buffer.flush()
        for line in (line.decode(errors="replace") for line in lines):
            if match := CLASS_START.search(line):
                self._class_start_times[match[1]] = time.monotonic()
            elif match := CLASS_END.search(line):
                self._class_start_times.pop(match[1], None)

    def _dump_threads(self) -> None:
        with self.dump_path.open("a") as dumps:
            dumps.write(f"{time.ctime()}\n{job_processes.collect_thread_dumps(self.directory)}")

    def _describe_position(self, output: str) -> str:
        """Returns the running test classes, oldest first and with their methods, or else the last output."""
        dumps = self.dump_path.read_text() if self.dump_path.exists() else ""
        positions = []
        for class_name in self._class_start_times:
            frames = re.findall(rf"\tat ({re.escape(class_name)}\.(?!lambda\$)\w+)\(", dumps)
            positions.append(frames[-1] if frames else class_name)
        return ", ".join(positions) or "after " + output.strip().rpartition("\n")[2]


def delete_large_files(directory: Path) -> None:
    """Deletes disk images, ballast and the like, and keeps logs and histories of any size."""
    for parent, _, file_names in os.walk(directory):
        for path in (Path(parent, name) for name in file_names):
            with suppress(OSError):
                is_text = path.suffix in (".txt", ".jsonl") or path.parent.name == "logs"
                if path.lstat().st_size > MAX_KEPT_FILE_BYTES and not is_text:
                    path.unlink()


def run_all_jobs(command: list[str], run_directory: Path, jobs: list[Job]) -> None:
    """Appends each job to `jobs` before any of them runs."""
    deadline = time.monotonic() + RUN_TIMEOUT_SECONDS
    stages_path = run_directory / "stages"
    os.environ["ARCSTORE_CI_STAGES_FILE"] = str(stages_path)

    def add_job(name: str) -> Job:
        jobs.append(Job(name, run_directory))
        return jobs[-1]

    def run_sequence(sequence: list[Job]) -> None:
        for job in sequence:
            job.run(command, deadline)

    run_sequence([add_job("setup")])
    if not jobs[0].has_passed():
        return
    stages = [
        [[add_job(name) for name in word.split(",")] for word in line.split()]
        for line in stages_path.read_text().splitlines()
    ]
    for sequences in stages:
        with ThreadPoolExecutor(len(sequences)) as executor:
            list(executor.map(run_sequence, sequences))


def main() -> int:
    run_directory = Path(tempfile.mkdtemp(prefix="arcstore-"))
    run_directory.chmod(0o755)
    job_processes.start_guard(run_directory)
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) != signal.SIG_IGN:
            signal.signal(signal_number, lambda *_: is_interrupted.set())
    jobs: list[Job] = []
    run_all_jobs(sys.argv[1:], run_directory, jobs)
    job_processes.stop_processes(run_directory)

    header = "Jobs: " + ", ".join(f"{job.name} {job.result}" for job in jobs) + "."
    has_passed = all(job.has_passed() for job in jobs)
    for directory in [run_directory] if has_passed else [job.directory for job in jobs if job.has_passed()]:
        shutil.rmtree(directory, ignore_errors=True)
    if not has_passed:
        header += f"\nLogs, thread dumps and the files of failed tests: {run_directory}"
    print(failures.format_summary(header, {job.name: job.failures for job in jobs}), end="", flush=True)
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
