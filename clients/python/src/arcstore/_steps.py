"""The effects of a call. A call is a generator of them, which either transport can run."""

from collections.abc import Generator
from dataclasses import dataclass
from typing import TypeAlias, TypeVar

Result = TypeVar("Result")


@dataclass(slots=True)
class HttpRequest:
    """One POST, or a GET without `body`. It is sent once; a timeout or a cancellation closes its connection."""

    base_url: str
    path: str
    headers: dict[str, str]
    body: bytes | None
    timeout: float
    silence_timeout: float | None = None
    """Limits the wait for the head of the response. It starts once a connection is free, and again once it is open."""


@dataclass(slots=True)
class Sleep:
    seconds: float


@dataclass(slots=True)
class HttpResponse:
    status: int
    retry_after: str | None
    body: bytes
    history: str | None


@dataclass(slots=True)
class TransportFailure:
    cause: Exception
    is_sent: bool
    """If false, no byte of the request has been or will be sent."""
    is_certificate_error: bool = False
    is_timeout: bool = False


Outcome: TypeAlias = HttpResponse | TransportFailure

Steps: TypeAlias = Generator[HttpRequest | Sleep, Outcome | None, Result]
