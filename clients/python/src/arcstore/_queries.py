"""The queries of indexes, without I/O. `_client` binds each as a blocking and as an asynchronous method."""

from collections.abc import Sequence
from typing import Literal, TypedDict, Unpack

from ._caller import Caller
from ._coordinate import Coordinate, format_coordinate
from ._errors import create_error
from ._json import format_json
from ._openapi import Number, Predicate, QueryPage, QueryRequest, VersionedDocument
from ._reads import MAX_PAGE_DOCUMENTS, PageFetcher, list_fields
from ._steps import Steps
from ._validation import validate_count


class QueryFilter(TypedDict, total=False):
    root: Coordinate | None
    """The root to search. A global index takes none."""
    equals: Sequence[str | Number | bool | None]
    """The values of the first fields, or of all fields of a global index."""
    after: str | Number | None
    """With `before`, exclusive bounds of the next field, in either order."""
    before: str | Number | None
    where: Sequence[Predicate]
    timeout: float | None


class QueryOptions(QueryFilter, total=False):
    order: Literal["asc", "desc"]
    fields: Sequence[str] | None
    page_size: int


def query_page(
    caller: Caller,
    index: str,
    *,
    cursor: str | None = None,
    order: Literal["asc", "desc"] = "asc",
    fields: Sequence[str] | None = None,
    page_size: int = MAX_PAGE_DOCUMENTS,
    **query_filter: Unpack[QueryFilter],
) -> Steps[QueryPage]:
    """Returns one page of a `query`. It can be short and still have a cursor."""
    limit = validate_count("page_size", page_size)
    request = QueryRequest(index=index, order=order, fields=list_fields(fields), limit=limit, cursor=cursor)
    return _send_query(caller, request, **query_filter)


def query_documents(
    caller: Caller, index: str, *, cursor: str | None = None, **options: Unpack[QueryOptions]
) -> PageFetcher[VersionedDocument]:
    """Yields the documents that `index` finds, in its order. Each page has every write acknowledged before it."""

    def fetch_page(next_cursor: str | None) -> Steps[tuple[list[VersionedDocument], str | None]]:
        page = yield from query_page(caller, index, cursor=next_cursor or cursor, **options)
        return page["documents"], page["cursor"]

    return fetch_page


def count_matches(caller: Caller, index: str, **query_filter: Unpack[QueryFilter]) -> Steps[int]:
    """Counts what `query` would yield. Beyond the work limit of one request, it adds up several."""
    request = QueryRequest(index=index, select="count")
    total = 0
    while True:
        page = yield from _send_query(caller, request, **query_filter)
        total += page["count"]
        if page["cursor"] is None:
            return total
        request["cursor"] = page["cursor"]


def _send_query(
    caller: Caller,
    request: QueryRequest,
    *,
    root: Coordinate | None = None,
    equals: Sequence[str | Number | bool | None] = (),
    after: str | Number | None = None,
    before: str | Number | None = None,
    where: Sequence[Predicate] = (),
    timeout: float | None = None,
) -> Steps[QueryPage]:
    if isinstance(equals, str):
        raise create_error("INVALID_REQUEST", "equals is a string; expected a list")
    path = None if root is None else format_coordinate(root)
    body = {**request, "root": path, "equals": list(equals), "after": after, "before": before, "where": list(where)}
    is_page = not where and "limit" in request and request["limit"] <= MAX_PAGE_DOCUMENTS
    coordinates = None if path is None else [path]
    return caller.run_read(
        "/v1/query", format_json(body), "documents", timeout, coordinates=coordinates, is_page=is_page
    )
