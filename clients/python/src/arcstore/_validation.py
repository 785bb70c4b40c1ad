import re
from urllib.parse import urlsplit

from ._errors import create_error

MAX_TIMEOUT_SECONDS = 300
"""Half of the time for which the server keeps an idempotency key."""

_HEADER_VALUE = re.compile("[!-~]([ -~]*[!-~])?")
_URL = re.compile(r"https?://(\[[0-9a-f:.]+\]|[\w.-]+)(:(?P<port>\d{1,5}))?(/[\w./%~-]*)?", re.ASCII | re.IGNORECASE)
_LOOPBACK_HOST = re.compile(r"localhost|127(\.\d+){3}|::1")
_MAX_PORT = 65535


def validate_timeout(timeout: float) -> float:
    if not 0 < timeout <= MAX_TIMEOUT_SECONDS:
        message = f"timeout is {timeout}; expected above 0 and at most {MAX_TIMEOUT_SECONDS} seconds"
        raise create_error("INVALID_REQUEST", message)
    return timeout


def validate_count(name: str, count: int) -> int:
    if not isinstance(count, int) or count < 1:
        raise create_error("INVALID_REQUEST", f"{name} is {count!r}; expected a positive integer")
    return count


def validate_header_value(name: str, value: str) -> str:
    """The message omits `value`, which can be a secret."""
    if not isinstance(value, str) or not _HEADER_VALUE.fullmatch(value):
        raise create_error("INVALID_REQUEST", f"{name} must be printable ASCII text without outer whitespace")
    return value


def normalize_url(text: str) -> str:
    match = _URL.fullmatch(text)
    if not match or int(match["port"] or 0) > _MAX_PORT:
        raise create_error("INVALID_REQUEST", "each of urls must have the form http[s]://HOST[:PORT][/PATH]")
    url = urlsplit(text)
    if url.scheme == "http" and not _LOOPBACK_HOST.fullmatch(url.hostname or ""):
        raise create_error("INVALID_REQUEST", f"urls has {text}, which would expose the token; use https off loopback")
    return url.geturl().rstrip("/")
