"""The Python client of Arcstore, a distributed JSON document store."""

from ._batch import Batch
from ._client import Arcstore, AsyncArcstore
from ._coordinate import Coordinate, Segment, format_coordinate, split_coordinate
from ._errors import (
    ArcstoreError,
    ConditionFailedError,
    CursorExpiredError,
    DataDamagedError,
    DiskFullError,
    DrainingError,
    ForbiddenError,
    InvalidRequestError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    UnauthenticatedError,
    UnavailableError,
    UniqueViolationError,
)
from ._feed import AsyncFeed, Feed
from ._json import format_json, parse_json
from ._openapi import (
    BatchResult,
    Change,
    FeedPage,
    OperationResult,
    Page,
    Predicate,
    QueryPage,
    ScanPage,
    Subring,
    SubringResult,
    VersionedDocument,
)
from ._test_store import TestStore, start_test_store

__all__ = [
    "Arcstore",
    "ArcstoreError",
    "AsyncArcstore",
    "AsyncFeed",
    "Batch",
    "BatchResult",
    "Change",
    "ConditionFailedError",
    "Coordinate",
    "CursorExpiredError",
    "DataDamagedError",
    "DiskFullError",
    "DrainingError",
    "Feed",
    "FeedPage",
    "ForbiddenError",
    "InvalidRequestError",
    "NotFoundError",
    "OperationResult",
    "OutcomeUnknownError",
    "OverloadedError",
    "Page",
    "Predicate",
    "QueryPage",
    "ScanPage",
    "Segment",
    "Subring",
    "SubringResult",
    "TestStore",
    "UnauthenticatedError",
    "UnavailableError",
    "UniqueViolationError",
    "VersionedDocument",
    "format_coordinate",
    "format_json",
    "parse_json",
    "split_coordinate",
    "start_test_store",
]
