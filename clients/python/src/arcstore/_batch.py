from collections.abc import Callable, Mapping
from typing import Any, Generic, Self, TypedDict, TypeVar, Unpack

from ._caller import Caller
from ._coordinate import Coordinate, format_coordinate
from ._json import format_json
from ._openapi import BatchResult, Number, Operation, Predicate
from ._steps import Steps

Commit = TypeVar("Commit")


class Conditions(TypedDict, total=False):
    """At most one of the first three can be set."""

    if_version: str | None
    if_absent: bool
    if_exists: bool
    if_: list[Predicate] | None
    """All must hold."""


class Expiry(TypedDict, total=False):
    """At most one can be set. Without either, a put clears the expiry time, and a patch or an increment keeps it."""

    ttl_seconds: int | None
    expires_at: str | None
    """An RFC 3339 time, as in a document that was read."""


class StoreOptions(Conditions, Expiry, total=False):
    """Those of an operation that stores a document."""


class Batch(Generic[Commit]):
    """Operations that take effect in order, and all or none. Each document is serialized when it is added."""

    def __init__(self, caller: Caller, path: str, run_steps: Callable[[Steps[BatchResult]], Commit]) -> None:
        self._caller = caller
        self._path = path
        self._run_steps = run_steps
        self._operations: list[str] = []
        self._coordinates: list[str] = []
        self._is_compare_and_set = False
        self._has_write = False

    def put(self, coordinate: Coordinate, document: object, **options: Unpack[StoreOptions]) -> Self:
        operation = Operation(op="put", coordinate=format_coordinate(coordinate), document=document)
        return self._add_operation(operation, **options)

    def create(self, coordinate: Coordinate, document: object, **expiry: Unpack[Expiry]) -> Self:
        """Like `put`, but the batch fails if the document exists."""
        return self.put(coordinate, document, if_absent=True, **expiry)

    def patch(self, coordinate: Coordinate, merge_patch: Mapping[str, Any], **options: Unpack[StoreOptions]) -> Self:
        """Applies a JSON Merge Patch to a document that must exist."""
        operation = Operation(op="patch", coordinate=format_coordinate(coordinate), document=merge_patch)
        return self._add_operation(operation, **options)

    def delete(self, coordinate: Coordinate, *, recursive: bool = False, **conditions: Unpack[Conditions]) -> Self:
        operation = Operation(op="delete", coordinate=format_coordinate(coordinate), recursive=recursive)
        return self._add_operation(operation, **conditions)

    def increment(
        self,
        coordinate: Coordinate,
        field: str,
        amount: Number,
        *,
        min: Number | None = None,
        max: Number | None = None,
        create_if_absent: bool = False,
        **options: Unpack[StoreOptions],
    ) -> Self:
        """Adds `amount` to the number at the JSON Pointer `field`, exactly. A missing member counts as 0.

        The batch fails if the sum is below `min` or above `max`, or if the document is absent and not to be created.
        """
        operation = Operation(op="increment", coordinate=format_coordinate(coordinate), field=field, by=amount)
        if min is not None:
            operation["min"] = min
        if max is not None:
            operation["max"] = max
        if create_if_absent:
            operation["create_if_absent"] = True
        return self._add_operation(operation, **options)

    def get(self, coordinate: Coordinate, **conditions: Unpack[Conditions]) -> Self:
        """Returns the document in the result, with the effects of the earlier operations."""
        return self._add_operation(Operation(op="get", coordinate=format_coordinate(coordinate)), **conditions)

    def check(self, coordinate: Coordinate, **conditions: Unpack[Conditions]) -> Self:
        """Only tests the conditions."""
        return self._add_operation(Operation(op="check", coordinate=format_coordinate(coordinate)), **conditions)

    def commit(self, *, idempotency_key: str | None = None, timeout: float | None = None) -> Commit:
        """Applies the operations. The batch of an `AsyncArcstore` returns a coroutine.

        Operations that change nothing need no idempotency key, so a token with the read role can send their gets.
        """
        body = f'{{"operations":[{",".join(self._operations)}]}}'
        if not self._has_write and idempotency_key is None:
            return self._run_steps(
                self._caller.run_read(self._path, body, "version", timeout, coordinates=self._coordinates)
            )
        steps = self._caller.run_write(
            self._path, body, self._coordinates, self._is_compare_and_set, idempotency_key, timeout
        )
        return self._run_steps(steps)

    def _add_operation(
        self,
        operation: Operation,
        *,
        if_version: str | None = None,
        if_absent: bool = False,
        if_exists: bool = False,
        if_: list[Predicate] | None = None,
        ttl_seconds: int | None = None,
        expires_at: str | None = None,
    ) -> Self:
        if ttl_seconds is not None:
            operation["ttl_seconds"] = ttl_seconds
        if expires_at is not None:
            operation["expires_at"] = expires_at
        if if_version is not None:
            operation["if_version"] = if_version
        if if_absent:
            operation["if_absent"] = True
        if if_exists:
            operation["if_exists"] = True
        if if_ is not None:
            operation["if"] = if_
        self._operations.append(format_json(operation))
        self._coordinates.append(operation["coordinate"])
        self._is_compare_and_set = len(self._operations) == 1 and if_version is not None
        self._has_write |= operation["op"] not in ("get", "check")
        return self
