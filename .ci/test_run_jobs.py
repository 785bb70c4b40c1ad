"""Runs run_jobs.py with stub jobs."""

import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

import failures
import job_processes

JUNIT_FAILURE = r"""
echo '[ERROR] io.arcstore.SomeIT.someTest -- Time elapsed: 1.0 s <<< FAILURE!'
printf 'java.lang.AssertionError: \nVIOLATION of P1\n\tat io.arcstore.SomeIT.someTest(SomeIT.java:1)\n'
"""
DAEMON = "setsid sleep 600 &"


class RunJobsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def start_run(self, environment: dict[str, str] | None = None, **job_scripts: str) -> subprocess.Popen[str]:
        job_scripts = {"setup": "printf 'a b,c\\nd\\n' >$ARCSTORE_CI_STAGES_FILE", **job_scripts}
        cases = "".join(f"{name})\n{script}\n;;\n" for name, script in job_scripts.items())
        script_path = self.directory / "job"
        script_path.write_text(f"#!/usr/bin/env bash\ncase $1 in\n{cases}esac\n")
        script_path.chmod(0o755)
        return self.enterContext(
            subprocess.Popen(
                [sys.executable, "-B", Path(__file__).with_name("run_jobs.py"), script_path, "argument"],
                env=os.environ | {"TMPDIR": str(self.directory)} | (environment or {}),
                stdout=subprocess.PIPE,
                text=True,
            )
        )

    def read_summary(self, run: subprocess.Popen[str], expected_exit_code: int) -> str:
        output = run.communicate()[0]
        self.assertEqual(run.returncode, expected_exit_code, output)
        self.assertEqual(job_processes.find_processes(self.directory), [])
        summary = output[output.index("Jobs: ") :]
        self.assertLessEqual(len(summary), failures.MAX_SUMMARY_LENGTH)
        return summary

    def test_a_passed_run_leaves_no_process_and_no_file(self) -> None:
        summary = self.read_summary(self.start_run(a=DAEMON, b="[[ $2 == argument ]]"), 0)
        self.assertEqual(summary.count("passed"), 5)
        self.assertEqual(os.listdir(self.directory), ["job"])

    def test_each_job_can_fail_the_run(self) -> None:
        for name in ("setup", "a", "b", "c", "d"):
            summary = self.read_summary(self.start_run({}, **{name: "printf cause; exit 3"}), 1)
            self.assertTrue(summary.endswith(f"[{name}] cause\n"), summary)
            self.assertEqual(summary.count("passed"), 0 if name == "setup" else 4)

    def test_a_failed_test_is_named_and_its_files_are_kept(self) -> None:
        run = self.start_run(a=f"touch $TMPDIR/history; {JUNIT_FAILURE} seq 20000; exit 1")
        self.assertIn("[a] SomeIT.someTest: AssertionError: VIOLATION of P1\n", self.read_summary(run, 1))
        self.assertEqual(len(list(self.directory.glob("*/a/history"))), 1)

    def test_many_failures_of_one_job_hide_no_other_job(self) -> None:
        run = self.start_run(
            a='for i in {1..99}; do echo "FAILED a.py::test_$i - $(seq -s , 99)"; done; exit 1', d="false"
        )
        self.assertIn("[d] no output", self.read_summary(run, 1))

    def test_a_hung_class_is_named_although_it_prints(self) -> None:
        script = "echo '[INFO] Running io.arcstore.HungTest'; while sleep 0.1; do echo line; done"
        run = self.start_run({"ARCSTORE_CI_HANG_TIMEOUT_SECONDS": "5"}, a=script)
        self.assertIn("[a] hung for 5 s: HungTest", self.read_summary(run, 1))
        self.assertEqual(len(list(self.directory.glob("*/a.threads"))), 1)

    def test_a_signal_ends_all_processes(self) -> None:
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            run = self.start_run(a=f"{DAEMON} echo started; sleep 600")
            assert run.stdout
            self.assertEqual(run.stdout.readline(), "[a] started\n")
            run.send_signal(signal_number)
            if signal_number == signal.SIGTERM:
                self.assertIn("d not run", self.read_summary(run, 1))
            while job_processes.find_processes(self.directory):
                time.sleep(0.1)


if __name__ == "__main__":
    unittest.main()
