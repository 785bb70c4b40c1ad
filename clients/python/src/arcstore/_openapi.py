"""Generated from the OpenAPI document by clients/generate_types.py. Do not edit."""

from decimal import Decimal
from typing import Any, Literal, NotRequired, TypeAlias, TypedDict

Predicate = TypedDict("Predicate", {
    "field": str,
    "op": Literal["eq", "ne", "lt", "le", "gt", "ge", "exists"],
    "value": NotRequired[Any],
})

Where: TypeAlias = list[Predicate] | None

Fields: TypeAlias = list[str] | None

Subring = TypedDict("Subring", {
    "path": NotRequired[str],
    "depth": NotRequired[int],
    "limit": NotRequired[int],
    "order": NotRequired[Literal["asc", "desc"]],
    "after": NotRequired[str | int | None],
    "before": NotRequired[str | int | None],
    "cursor": NotRequired[str | None],
    "where": NotRequired[Where],
    "fields": NotRequired[Fields],
    "select": NotRequired[Literal["documents", "count"]],
})

ReadRequest = TypedDict("ReadRequest", {
    "coordinate": str,
    "subrings": NotRequired[list[Subring]],
    "depth": NotRequired[int],
    "limit": NotRequired[int],
    "order": NotRequired[Literal["asc", "desc"]],
    "after": NotRequired[str | int | None],
    "before": NotRequired[str | int | None],
    "cursor": NotRequired[str | None],
    "where": NotRequired[Where],
    "fields": NotRequired[Fields],
    "select": NotRequired[Literal["documents", "count"]],
})

Version: TypeAlias = str

ExpiryTime: TypeAlias = str

Document: TypeAlias = Any

VersionedDocument = TypedDict("VersionedDocument", {
    "coordinate": str,
    "version": Version,
    "expires_at": NotRequired[ExpiryTime],
    "document": Document,
})

SubringResult = TypedDict("SubringResult", {
    "path": str,
    "documents": list[VersionedDocument],
    "cursor": str | None,
    "count": NotRequired[int],
})

History: TypeAlias = str

Page = TypedDict("Page", {
    "epoch": int,
    "nodes": list[str],
    "subrings": list[SubringResult],
    "history": NotRequired[History],
})

Error = TypedDict("Error", {
    "error": str,
    "owners": NotRequired[list[str]],
    "message": str,
    "operation_index": NotRequired[int],
    "index": NotRequired[str],
})

GetRequest = TypedDict("GetRequest", {
    "coordinates": list[str],
})

GetResult = TypedDict("GetResult", {
    "results": list[VersionedDocument | None],
    "history": NotRequired[History],
})

ScanRequest = TypedDict("ScanRequest", {
    "pattern": NotRequired[str],
    "segment": NotRequired[int],
    "segment_count": NotRequired[int],
    "where": NotRequired[Where],
    "fields": NotRequired[Fields],
    "limit": NotRequired[int],
    "cursor": NotRequired[str | None],
})

ScanPage = TypedDict("ScanPage", {
    "documents": list[VersionedDocument],
    "cursor": str | None,
    "history": NotRequired[History],
})

QueryRequest = TypedDict("QueryRequest", {
    "index": str,
    "root": NotRequired[str | None],
    "equals": NotRequired[list[Any]],
    "after": NotRequired[Any],
    "before": NotRequired[Any],
    "order": NotRequired[Literal["asc", "desc"]],
    "limit": NotRequired[int],
    "where": NotRequired[Where],
    "fields": NotRequired[Fields],
    "select": NotRequired[Literal["documents", "count"]],
    "cursor": NotRequired[str | None],
})

QueryPage = TypedDict("QueryPage", {
    "documents": list[VersionedDocument],
    "cursor": str | None,
    "count": NotRequired[int],
    "nodes": list[str],
    "history": NotRequired[History],
})

FeedRequest = TypedDict("FeedRequest", {
    "shard": NotRequired[int],
    "cursor": NotRequired[str | None],
    "limit": NotRequired[int],
    "wait_seconds": NotRequired[float | Decimal],
})

Change = TypedDict("Change", {
    "type": Literal["put", "delete", "delete_subtree", "expire", "gap"],
    "coordinate": NotRequired[str],
    "version": NotRequired[Version],
    "time": str,
    "expires_at": NotRequired[ExpiryTime],
    "document": NotRequired[Document],
    "previous_document": NotRequired[Document],
    "is_previous_omitted": NotRequired[bool],
})

FeedPage = TypedDict("FeedPage", {
    "changes": list[Change],
    "cursor": str,
    "shard_count": int,
})

Number: TypeAlias = float | Decimal

TtlSeconds: TypeAlias = int

Operation = TypedDict("Operation", {
    "op": Literal["put", "patch", "delete", "check", "increment", "get"],
    "coordinate": str,
    "document": NotRequired[Document],
    "if_version": NotRequired[Version | int],
    "if_absent": NotRequired[bool],
    "if_exists": NotRequired[bool],
    "if": NotRequired[list[Predicate]],
    "recursive": NotRequired[bool],
    "field": NotRequired[str],
    "by": NotRequired[Number],
    "min": NotRequired[Number],
    "max": NotRequired[Number],
    "ttl_seconds": NotRequired[TtlSeconds],
    "expires_at": NotRequired[ExpiryTime],
    "create_if_absent": NotRequired[bool],
})

BatchRequest = TypedDict("BatchRequest", {
    "operations": list[Operation],
})

OperationResult = TypedDict("OperationResult", {
    "version": NotRequired[Version],
    "value": NotRequired[Number],
    "expires_at": NotRequired[ExpiryTime],
    "document": NotRequired[Document],
})

BatchResult = TypedDict("BatchResult", {
    "version": Version,
    "results": list[OperationResult],
    "history": NotRequired[History],
})

Route = TypedDict("Route", {
    "start": int,
    "owners": list[int],
    "is_split": bool,
})

RouteTableRootDepthsItem = TypedDict("RouteTableRootDepthsItem", {
    "first_segment": str,
    "depth": int,
})

RouteTable = TypedDict("RouteTable", {
    "root_depths": list[RouteTableRootDepthsItem],
    "urls": list[str],
    "routes": list[Route],
})
