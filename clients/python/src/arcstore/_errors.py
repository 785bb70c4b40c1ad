class ArcstoreError(Exception):
    """A failed call. A write has had no effect and never will, unless this is an `OutcomeUnknownError`.

    `code` is the error code of the HTTP API, or UNEXPECTED_RESPONSE if another server has answered.
    """

    operation_index: int | None = None
    """The operation that has made its batch fail, if the server has named one."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class InvalidRequestError(ArcstoreError, ValueError):
    """INVALID_COORDINATE, INVALID_DOCUMENT, INVALID_REQUEST, NOT_LOCAL or TOO_LARGE."""


class UnauthenticatedError(ArcstoreError):
    """The token is not valid."""


class ForbiddenError(ArcstoreError):
    """The role or the prefixes of the token exclude the call."""


class NotFoundError(ArcstoreError):
    """The document of a patch or an increment, a feed or an index is absent."""


class ConditionFailedError(ArcstoreError):
    """A condition or a bound does not hold; `operation_index` names its operation."""


class UniqueViolationError(ArcstoreError):
    """Another document has the values that the operation at `operation_index` gives its own in a unique index."""

    index: str | None = None
    """The name of that index."""


class CursorExpiredError(ArcstoreError):
    """The changes at the cursor of a feed are lost. Start again from a scan."""


class OverloadedError(ArcstoreError):
    """The servers have refused the call until its timeout, or the end of the retry budget."""


class DrainingError(ArcstoreError):
    """An operator has drained the nodes, which refuse writes until the resume."""


class UnavailableError(ArcstoreError):
    """No server could complete the call within its timeout and the retry budget."""


class DiskFullError(ArcstoreError):
    """The nodes have no space for the write."""


class DataDamagedError(ArcstoreError):
    """The call needs data of which no intact copy exists."""


class OutcomeUnknownError(ArcstoreError):
    """The write may have been applied, or may be later. `__cause__` is the failure that ended the retries."""

    idempotency_key: str
    """A repetition of the write with this key, within 10 minutes of the first attempt, has no second effect."""


_ERROR_CLASSES: dict[str, type[ArcstoreError]] = {
    "INVALID_COORDINATE": InvalidRequestError,
    "INVALID_DOCUMENT": InvalidRequestError,
    "INVALID_REQUEST": InvalidRequestError,
    "NOT_LOCAL": InvalidRequestError,
    "TOO_LARGE": InvalidRequestError,
    "UNAUTHENTICATED": UnauthenticatedError,
    "FORBIDDEN": ForbiddenError,
    "NOT_FOUND": NotFoundError,
    "CONDITION_FAILED": ConditionFailedError,
    "UNIQUE_VIOLATION": UniqueViolationError,
    "CURSOR_EXPIRED": CursorExpiredError,
    "OVERLOADED": OverloadedError,
    "DRAINING": DrainingError,
    "UNAVAILABLE": UnavailableError,
    "DISK_FULL": DiskFullError,
    "DATA_DAMAGED": DataDamagedError,
}


def create_error(code: str, message: str, cause: BaseException | None = None) -> ArcstoreError:
    error = _ERROR_CLASSES.get(code, ArcstoreError)(code, message)
    error.__cause__ = cause
    return error


def create_outcome_unknown_error(idempotency_key: str, cause: ArcstoreError) -> OutcomeUnknownError:
    error = OutcomeUnknownError("OUTCOME_UNKNOWN", f"the write may have been applied; its last failure was: {cause}")
    error.idempotency_key = idempotency_key
    error.__cause__ = cause
    return error
