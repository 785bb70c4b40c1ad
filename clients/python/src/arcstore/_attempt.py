import re
from collections.abc import Sequence
from dataclasses import dataclass
from json import JSONDecodeError
from typing import Any, Literal

from ._errors import ArcstoreError, UniqueViolationError, create_error
from ._json import parse_json
from ._steps import HttpResponse, Outcome, TransportFailure


@dataclass(slots=True)
class AttemptFailure:
    """What a failed attempt means for its call."""

    error: ArcstoreError
    kind: Literal["final", "server", "overload", "certificate", "route"]
    """server: the URL is to blame. overload: only waiting helps. certificate: only another URL. route: an owner."""
    is_ambiguous: bool = False
    """Whether a write of this attempt may take effect."""
    is_unanswered: bool = False
    retry_after: float = 0
    owners: Sequence[str] = ()


def classify_attempt(url: str, outcome: Outcome, required_field: str) -> dict[str, Any] | AttemptFailure:
    """`required_field` distinguishes a result from the 200 of another server."""
    if isinstance(outcome, TransportFailure):
        return AttemptFailure(
            create_error("UNAVAILABLE", f"{url}: {str(outcome.cause) or type(outcome.cause).__name__}", outcome.cause),
            "certificate" if outcome.is_certificate_error else "server",
            is_ambiguous=outcome.is_sent,
            is_unanswered=True,
        )
    try:
        body = _parse_object(outcome.body)
    except ArcstoreError as error:
        # The result has a number that Python cannot represent, but its write has taken effect.
        return AttemptFailure(error, "final", is_ambiguous=True)
    return body if outcome.status == 200 and required_field in body else _classify_refusal(url, outcome, body)


def _classify_refusal(url: str, response: HttpResponse, body: dict[str, Any]) -> AttemptFailure:
    status = response.status
    retry_after = int(response.retry_after) if response.retry_after and response.retry_after.isdecimal() else 0
    code, message = body.get("error"), body.get("message")
    if status < 400 or not isinstance(code, str) or not re.fullmatch("[A-Z_]+", code) or not isinstance(message, str):
        description = f"{url} has answered with status {status} and a body that is not Arcstore's"
        if 300 <= status < 500 and status not in (408, 429):
            return AttemptFailure(create_error("UNEXPECTED_RESPONSE", description), "final")
        error = create_error("UNAVAILABLE", description)
        return AttemptFailure(error, "server", is_ambiguous=True, retry_after=retry_after)
    match code:
        case "OUTCOME_UNKNOWN":
            return AttemptFailure(create_error("UNAVAILABLE", message), "server", is_ambiguous=True)
        case "UNAVAILABLE":
            return AttemptFailure(create_error(code, message), "server", retry_after=retry_after)
        case "NOT_OWNER":
            return AttemptFailure(create_error("UNAVAILABLE", message), "route", owners=body.get("owners", ()))
        case "OVERLOADED":
            return AttemptFailure(create_error(code, message), "overload", retry_after=retry_after)
    error = create_error(code, message)
    error.operation_index = body.get("operation_index")
    if isinstance(error, UniqueViolationError):
        error.index = body.get("index")
    return AttemptFailure(error, "final")


def _parse_object(body: bytes) -> dict[str, Any]:
    try:
        value = parse_json(body.decode())
    except (JSONDecodeError, UnicodeDecodeError):
        return {}
    return value if isinstance(value, dict) else {}
