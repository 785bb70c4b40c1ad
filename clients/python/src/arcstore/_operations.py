"""The writes of both clients, without I/O. `_client` binds each as a blocking and as an asynchronous method."""

import time
from collections.abc import Callable, Mapping
from typing import Any, TypedDict, Unpack

from ._backoff import compute_backoff
from ._batch import Batch, Conditions, Expiry, StoreOptions
from ._caller import Caller
from ._coordinate import Coordinate, format_coordinate
from ._errors import ConditionFailedError, create_error
from ._openapi import BatchResult, Number, VersionedDocument
from ._reads import get_document
from ._steps import Sleep, Steps

BATCH_PATH = "/v1/batch"
TRANSACTION_PATH = "/v1/transaction"


class IncrementResult(TypedDict):
    version: str
    value: Number


def put_document(
    caller: Caller,
    coordinate: Coordinate,
    document: object,
    *,
    idempotency_key: str | None = None,
    timeout: float | None = None,
    **options: Unpack[StoreOptions],
) -> Steps[BatchResult]:
    batch = _start_batch(caller).put(coordinate, document, **options)
    return batch.commit(idempotency_key=idempotency_key, timeout=timeout)


def create_document(
    caller: Caller,
    coordinate: Coordinate,
    document: object,
    *,
    idempotency_key: str | None = None,
    timeout: float | None = None,
    **expiry: Unpack[Expiry],
) -> Steps[BatchResult]:
    """Like `put`, but raises `ConditionFailedError` if the document exists."""
    batch = _start_batch(caller).create(coordinate, document, **expiry)
    return batch.commit(idempotency_key=idempotency_key, timeout=timeout)


def patch_document(
    caller: Caller,
    coordinate: Coordinate,
    merge_patch: Mapping[str, Any],
    *,
    idempotency_key: str | None = None,
    timeout: float | None = None,
    **options: Unpack[StoreOptions],
) -> Steps[BatchResult]:
    """Applies a JSON Merge Patch. Raises `NotFoundError` if the document is absent."""
    batch = _start_batch(caller).patch(coordinate, merge_patch, **options)
    return batch.commit(idempotency_key=idempotency_key, timeout=timeout)


def delete_document(
    caller: Caller,
    coordinate: Coordinate,
    *,
    recursive: bool = False,
    idempotency_key: str | None = None,
    timeout: float | None = None,
    **conditions: Unpack[Conditions],
) -> Steps[BatchResult]:
    """Succeeds also if the document is absent. With `recursive` it also deletes every descendant."""
    batch = _start_batch(caller).delete(coordinate, recursive=recursive, **conditions)
    return batch.commit(idempotency_key=idempotency_key, timeout=timeout)


def increment_field(
    caller: Caller,
    coordinate: Coordinate,
    field: str,
    amount: Number,
    *,
    min: Number | None = None,
    max: Number | None = None,
    create_if_absent: bool = False,
    idempotency_key: str | None = None,
    timeout: float | None = None,
    **options: Unpack[StoreOptions],
) -> Steps[IncrementResult]:
    """Adds `amount` to the number at the JSON Pointer `field`, exactly, and returns the sum as `value`."""
    batch = _start_batch(caller)
    batch.increment(coordinate, field, amount, min=min, max=max, create_if_absent=create_if_absent, **options)
    result = yield from batch.commit(idempotency_key=idempotency_key, timeout=timeout)
    return IncrementResult(version=result["version"], value=result["results"][0]["value"])


def update_document(
    caller: Caller, coordinate: Coordinate, transform: Callable[[Any], object], *, timeout: float | None = None
) -> Steps[VersionedDocument | None]:
    """Replaces a document with the result of `transform`, by compare-and-set, and returns what is then stored.

    After a conflict it calls `transform` again, until the timeout. `transform` is not a coroutine. It gets None for an
    absent document, and returns None to write nothing. The document keeps its expiry time.
    """
    deadline = time.monotonic() + caller.resolve_timeout(timeout)
    retry_index = 0
    while True:
        current = yield from get_document(caller, coordinate, timeout=_get_remaining_seconds(deadline))
        document = transform(current["document"] if current else None)
        if document is None:
            return current
        try:
            result = yield from put_document(
                caller,
                coordinate,
                document,
                if_version=current["version"] if current else None,
                if_absent=current is None,
                expires_at=current.get("expires_at") if current else None,
                timeout=_get_remaining_seconds(deadline),
            )
            if current:
                return {**current, "version": result["version"], "document": document}
            return VersionedDocument(
                coordinate=format_coordinate(coordinate), version=result["version"], document=document
            )
        except ConditionFailedError:
            delay = compute_backoff(retry_index)
            if time.monotonic() + delay >= deadline:
                raise
        yield Sleep(delay)
        retry_index += 1


def _start_batch(caller: Caller) -> Batch[Steps[BatchResult]]:
    return Batch(caller, BATCH_PATH, lambda steps: steps)


def _get_remaining_seconds(deadline: float) -> float:
    remaining_seconds = deadline - time.monotonic()
    if remaining_seconds <= 0:
        raise create_error("UNAVAILABLE", "the timeout of the update has passed, and nothing was written")
    return remaining_seconds
