"""The reads of both clients, without I/O. `_client` binds each as a blocking and as an asynchronous method."""

from collections.abc import Callable, Sequence
from typing import Literal, TypeAlias, TypedDict, Unpack

from ._caller import Caller
from ._coordinate import Coordinate, Segment, format_coordinate, format_segment
from ._errors import create_error
from ._json import format_json
from ._openapi import (
    GetRequest,
    GetResult,
    Page,
    Predicate,
    ReadRequest,
    ScanPage,
    ScanRequest,
    Subring,
    VersionedDocument,
)
from ._steps import Result, Steps
from ._validation import validate_count

# A larger read can be slow on a healthy node.
MAX_PAGE_DOCUMENTS = 100

PageFetcher: TypeAlias = Callable[[str | None], Steps[tuple[list[Result], str | None]]]
"""Takes a cursor, and returns the items of its page and the next cursor."""


class ScanOptions(TypedDict, total=False):
    segment: int
    """Which of `segment_count` disjoint shares of the roots to visit, from 0. Parallel workers take one each."""
    segment_count: int
    where: Sequence[Predicate]
    fields: Sequence[str] | None
    page_size: int
    timeout: float | None


def get_document(
    caller: Caller, coordinate: Coordinate, *, timeout: float | None = None
) -> Steps[VersionedDocument | None]:
    """Returns the document with its version, or None if it is absent."""
    page = yield from read_page(caller, coordinate, [{"depth": 0}], timeout=timeout)
    return next(iter(page["subrings"][0]["documents"]), None)


def read_page(
    caller: Caller, coordinate: Coordinate, subrings: Sequence[Subring], *, timeout: float | None = None
) -> Steps[Page]:
    """Reads one snapshot of several subrings of one root."""
    request = ReadRequest(coordinate=format_coordinate(coordinate), subrings=list(map(_format_subring, subrings)))
    is_page = all(map(_is_page_subring, subrings))
    return caller.run_read(
        "/v1/read", format_json(request), "subrings", timeout, coordinates=[request["coordinate"]], is_page=is_page
    )


def list_documents(
    caller: Caller,
    coordinate: Coordinate,
    *,
    depth: int = 1,
    order: Literal["asc", "desc"] = "asc",
    after: Segment | None = None,
    before: Segment | None = None,
    where: Sequence[Predicate] = (),
    fields: Sequence[str] | None = None,
    page_size: int = 1000,
    timeout: float | None = None,
) -> PageFetcher[VersionedDocument]:
    """Yields the document at `coordinate`, if any, and its descendants. Each page has its own snapshot and timeout."""
    subring = Subring(
        depth=depth, order=order, after=after, before=before, limit=validate_count("page_size", page_size)
    )
    subring["where"], subring["fields"] = list(where), list_fields(fields)

    def fetch_page(cursor: str | None) -> Steps[tuple[list[VersionedDocument], str | None]]:
        page = yield from read_page(caller, coordinate, [{**subring, "cursor": cursor}], timeout=timeout)
        return page["subrings"][0]["documents"], page["subrings"][0]["cursor"]

    return fetch_page


def get_documents(
    caller: Caller, coordinates: Sequence[Coordinate], *, timeout: float | None = None
) -> Steps[list[VersionedDocument | None]]:
    """Returns up to 1,000 documents of any roots, in order, with None for an absent one. They are no snapshot."""
    if isinstance(coordinates, str):
        raise create_error("INVALID_REQUEST", "coordinates is a string; expected a list")
    request = GetRequest(coordinates=list(map(format_coordinate, coordinates)))
    result: GetResult = yield from caller.run_read(
        "/v1/get",
        format_json(request),
        "results",
        timeout,
        coordinates=request["coordinates"],
        is_page=len(coordinates) <= MAX_PAGE_DOCUMENTS,
    )
    return result["results"]


def count_documents(
    caller: Caller,
    coordinate: Coordinate,
    *,
    depth: int = 1,
    after: Segment | None = None,
    before: Segment | None = None,
    where: Sequence[Predicate] = (),
    timeout: float | None = None,
) -> Steps[int]:
    """Counts what `list` would yield. Beyond the work limit of one request, it adds up several snapshots."""
    subring = Subring(depth=depth, after=after, before=before, where=list(where), select="count")
    total = 0
    while True:
        result = (yield from read_page(caller, coordinate, [subring], timeout=timeout))["subrings"][0]
        total += result["count"]
        if result["cursor"] is None:
            return total
        subring["cursor"] = result["cursor"]


def scan_page(
    caller: Caller,
    pattern: str,
    *,
    cursor: str | None = None,
    segment: int = 0,
    segment_count: int = 1,
    where: Sequence[Predicate] = (),
    fields: Sequence[str] | None = None,
    page_size: int = 1000,
    timeout: float | None = None,
) -> Steps[ScanPage]:
    """Returns one page of a `scan`, for a worker that saves its cursor."""
    if not isinstance(pattern, str):
        raise create_error("INVALID_REQUEST", f"pattern has the type {type(pattern).__name__}; expected a string")
    request = ScanRequest(
        pattern=pattern,
        segment=segment,
        segment_count=segment_count,
        where=list(where),
        fields=list_fields(fields),
        limit=validate_count("page_size", page_size),
        cursor=cursor,
    )
    return caller.run_read("/v1/scan", format_json(request), "documents", timeout)


def scan_documents(
    caller: Caller, pattern: str, *, cursor: str | None = None, **options: Unpack[ScanOptions]
) -> PageFetcher[VersionedDocument]:
    """Yields the documents of all roots that match `pattern`: `*` matches one segment, and a final `**` any number.

    It is no snapshot: it yields each document that matches throughout exactly once.
    """

    def fetch_page(next_cursor: str | None) -> Steps[tuple[list[VersionedDocument], str | None]]:
        page = yield from scan_page(caller, pattern, cursor=next_cursor or cursor, **options)
        return page["documents"], page["cursor"]

    return fetch_page


def list_fields(fields: Sequence[str] | None) -> list[str] | None:
    if isinstance(fields, str):
        raise create_error("INVALID_REQUEST", "fields is a string; expected a list")
    return None if fields is None else list(fields)


def _is_page_subring(subring: Subring) -> bool:
    is_small = subring.get("limit", 0) <= MAX_PAGE_DOCUMENTS
    return is_small and not subring.get("where") and subring.get("select") != "count"


def _format_subring(subring: Subring) -> Subring:
    formatted = subring.copy()
    if (after := subring.get("after")) is not None:
        formatted["after"] = format_segment(after)
    if (before := subring.get("before")) is not None:
        formatted["before"] = format_segment(before)
    return formatted
