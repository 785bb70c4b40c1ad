"""Extracts the failed tests from the output of a job, and formats the summary of a run."""

import re
from itertools import chain, zip_longest

MAX_SUMMARY_LENGTH = 1000
MIN_FAILURE_LENGTH = 120

# Each pattern yields the name of a test and the start of its message.
TEST_PATTERNS = [
    # Surefire and Failsafe. The message ends at the stack trace.
    r"^\[ERROR\] (?!Tests run:)(?P<name>.+?) -- Time elapsed: .*<<< (?:FAILURE|ERROR)!\n(?P<message>(?:(?!\tat ).*\n){0,12})",
    # pytest
    r"^(?:FAILED|ERROR) (?:\S*/)?(?P<name>\w+\.py\b.*?)(?: - (?P<message>.*))?$",
    # The TAP output of node --test
    r"^ *not ok \d+ - (?:/\S*/)?(?P<name>.*)\n(?: .*\n)*? +error: (?:\|-\n)?(?P<message>(?:(?! +(?:code|stack): ).*\n){1,6})",
    # .ci/check-manual and .ci/check-examples
    r"^FAILED (?P<name>\S+\.md|check-examples:\d+): (?P<message>.*(?:\n(?!FAILED ).*){0,3})",
]

# For a job without a failed test, the first of these that matches yields the cause.
ERROR_PATTERNS = [
    r"^\[(?:ERROR|WARNING)\] \S*/(\w+\.java:\[\d+.*)",  # The compiler
    r"^\[ERROR\] Crashed tests:\n\[ERROR\] (.*)",
    r"^\[ERROR\] Failed to execute goal \S+ (?:\(\S+\) )?on project (.*\n.*)",
    r"^(?:\S*/)?(\S+(?::\d+: error:|\(\d+,\d+\): error) .*)",  # mypy and tsc
    r"^(\S+\.py:\d+:\d+: .*|Would reformat: .*)",  # ruff
    r"^(\S+\.(?:ts|json)(?::\d+:\d+)? (?:lint|format|assist|parse)\S*) ",  # Biome
    r"^ +name: (.*\n +alertname: .*)",  # promtool
]


def normalize_text(text: str) -> str:
    """Removes package names, repeated whitespace, and characters that take several bytes."""
    text = re.sub(r"\b(?:java|io|org|net)\.(?:[a-z0-9]+\.)+(?=[A-Z])", "", text)
    return " ".join(text.split()).encode("ascii", "replace").decode()


def find_failed_tests(output: str) -> list[str]:
    failures = (
        normalize_text(f"{match['name']}: {match['message'] or ''}")
        for pattern in TEST_PATTERNS
        for match in re.finditer(pattern, output, re.MULTILINE)
    )
    return list(dict.fromkeys(failures))


def find_error(output: str) -> str:
    """Returns the first known error message, or else the last lines."""
    for pattern in ERROR_PATTERNS:
        if match := re.search(pattern, output, re.MULTILINE):
            return normalize_text(match[1])
    last_lines = [line for line in output.splitlines() if line.strip()][-4:]
    # In reverse order, a truncation keeps the last line.
    return normalize_text(" | ".join(reversed(last_lines))) or "no output"


def format_summary(header: str, failures_by_job: dict[str, list[str]]) -> str:
    """Divides the space after `header` among the failures. If some must be omitted, the jobs take turns."""
    labelled = [[f"[{job}] {failure}" for failure in failures] for job, failures in failures_by_job.items()]
    lines = [line for line in chain.from_iterable(zip_longest(*labelled)) if line]
    free_length = MAX_SUMMARY_LENGTH - len(header) - 1
    if len(lines) * MIN_FAILURE_LENGTH > free_length:
        omission = " The logs have {} more failures."
        free_length -= len(omission.format(len(lines)))
        shown_count = max(free_length // MIN_FAILURE_LENGTH, sum(map(bool, labelled)))
        if shown_count < len(lines):
            header += omission.format(len(lines) - shown_count)
            lines = lines[:shown_count]
    # A short line leaves its unused space to the longer ones.
    for rank, index in enumerate(sorted(range(len(lines)), key=lambda index: len(lines[index]))):
        lines[index] = lines[index][: free_length // (len(lines) - rank) - 1]
        free_length -= len(lines[index]) + 1
    return "\n".join([header, *lines]) + "\n"
