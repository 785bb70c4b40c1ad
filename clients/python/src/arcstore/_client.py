import functools
import os
import ssl
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar

from . import _operations, _queries, _reads
from ._async_transport import AsyncTransport
from ._batch import Batch
from ._caller import Caller
from ._errors import create_error
from ._feed import AsyncFeed, Feed
from ._openapi import BatchResult
from ._operations import BATCH_PATH, TRANSACTION_PATH
from ._reads import PageFetcher
from ._steps import Result, Steps
from ._sync_transport import SyncTransport
from ._validation import normalize_url, validate_count

Parameters = ParamSpec("Parameters")
Transport = TypeVar("Transport", SyncTransport, AsyncTransport)


class _Client(Generic[Transport]):
    _transport_class: type[Transport]

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 15,
        max_connections: int = 64,
        discover_nodes: bool = True,
    ) -> None:
        """Connects at the first call.

        Args:
            urls: Some nodes, through which the client finds the others; or gateways. Off loopback they must be https.
            ca_file: The PEM certificate of the cluster's authority. Default: the authorities of the system.
            timeout: The seconds that a call may take by default, retries included. At most 300.
            max_connections: For each node or gateway. Further calls wait for a connection.
            discover_nodes: If false, all calls go to `urls`, which forward them. For nodes behind a proxy.
        """
        if isinstance(urls, str) or not urls:
            raise create_error("INVALID_REQUEST", "urls must be a list with at least one URL")
        base_urls = list(map(normalize_url, urls))
        uses_tls = any(url.startswith("https:") for url in base_urls)
        self._caller = Caller(base_urls, token, timeout, discover_nodes)
        self._transport: Transport = self._transport_class(
            ssl.create_default_context(cafile=ca_file) if uses_tls else None,
            validate_count("max_connections", max_connections),
        )


def _bind_blocking(
    operation: Callable[Concatenate[Caller, Parameters], Steps[Result]],
) -> Callable[Concatenate["Arcstore", Parameters], Result]:
    @functools.wraps(operation)
    def run_operation(client: "Arcstore", /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        return client._transport.run_steps(operation(client._caller, *args, **kwargs))

    return run_operation


def _bind_async(
    operation: Callable[Concatenate[Caller, Parameters], Steps[Result]],
) -> Callable[Concatenate["AsyncArcstore", Parameters], Coroutine[Any, Any, Result]]:
    @functools.wraps(operation)
    async def run_operation(client: "AsyncArcstore", /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        return await client._transport.run_steps(operation(client._caller, *args, **kwargs))

    return run_operation


def _bind_blocking_iterator(
    operation: Callable[Concatenate[Caller, Parameters], PageFetcher[Result]],
) -> Callable[Concatenate["Arcstore", Parameters], Iterator[Result]]:
    @functools.wraps(operation)
    def iterate_items(client: "Arcstore", /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Iterator[Result]:
        fetch_page = operation(client._caller, *args, **kwargs)
        cursor = None
        while True:
            items, cursor = client._transport.run_steps(fetch_page(cursor))
            yield from items
            if cursor is None:
                return

    return iterate_items


def _bind_async_iterator(
    operation: Callable[Concatenate[Caller, Parameters], PageFetcher[Result]],
) -> Callable[Concatenate["AsyncArcstore", Parameters], AsyncIterator[Result]]:
    @functools.wraps(operation)
    async def iterate_items(
        client: "AsyncArcstore", /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> AsyncIterator[Result]:
        fetch_page = operation(client._caller, *args, **kwargs)
        cursor = None
        while True:
            items, cursor = await client._transport.run_steps(fetch_page(cursor))
            for item in items:
                yield item
            if cursor is None:
                return

    return iterate_items


class Arcstore(_Client[SyncTransport]):
    """A blocking client of one cluster. Create one per process. Threads can share it, and it works after a fork."""

    _transport_class = SyncTransport

    get = _bind_blocking(_reads.get_document)
    get_many = _bind_blocking(_reads.get_documents)
    read = _bind_blocking(_reads.read_page)
    list = _bind_blocking_iterator(_reads.list_documents)
    count = _bind_blocking(_reads.count_documents)
    scan = _bind_blocking_iterator(_reads.scan_documents)
    scan_page = _bind_blocking(_reads.scan_page)
    query = _bind_blocking_iterator(_queries.query_documents)
    query_page = _bind_blocking(_queries.query_page)
    query_count = _bind_blocking(_queries.count_matches)
    put = _bind_blocking(_operations.put_document)
    create = _bind_blocking(_operations.create_document)
    patch = _bind_blocking(_operations.patch_document)
    delete = _bind_blocking(_operations.delete_document)
    increment = _bind_blocking(_operations.increment_field)
    update = _bind_blocking(_operations.update_document)

    def batch(self) -> Batch[BatchResult]:
        """Starts an atomic batch within one root."""
        return Batch(self._caller, BATCH_PATH, self._transport.run_steps)

    def transaction(self) -> Batch[BatchResult]:
        """Starts a transaction, which is an atomic batch in up to 100 roots."""
        return Batch(self._caller, TRANSACTION_PATH, self._transport.run_steps)

    def feed(self, name: str) -> Feed:
        """Returns a reader of the feed `name`."""
        return Feed(self._caller, self._transport, name)

    def close(self) -> None:
        """Closes the connections of this process. A later call opens new ones."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


class AsyncArcstore(_Client[AsyncTransport]):
    """An asyncio client of one cluster. A cancelled write may still take effect."""

    _transport_class = AsyncTransport

    get = _bind_async(_reads.get_document)
    get_many = _bind_async(_reads.get_documents)
    read = _bind_async(_reads.read_page)
    list = _bind_async_iterator(_reads.list_documents)
    count = _bind_async(_reads.count_documents)
    scan = _bind_async_iterator(_reads.scan_documents)
    scan_page = _bind_async(_reads.scan_page)
    query = _bind_async_iterator(_queries.query_documents)
    query_page = _bind_async(_queries.query_page)
    query_count = _bind_async(_queries.count_matches)
    put = _bind_async(_operations.put_document)
    create = _bind_async(_operations.create_document)
    patch = _bind_async(_operations.patch_document)
    delete = _bind_async(_operations.delete_document)
    increment = _bind_async(_operations.increment_field)
    update = _bind_async(_operations.update_document)

    def batch(self) -> Batch[Coroutine[Any, Any, BatchResult]]:
        """Starts an atomic batch within one root."""
        return Batch(self._caller, BATCH_PATH, self._transport.run_steps)

    def transaction(self) -> Batch[Coroutine[Any, Any, BatchResult]]:
        """Starts a transaction, which is an atomic batch in up to 100 roots."""
        return Batch(self._caller, TRANSACTION_PATH, self._transport.run_steps)

    def feed(self, name: str) -> AsyncFeed:
        """Returns a reader of the feed `name`."""
        return AsyncFeed(self._caller, self._transport, name)

    async def close(self) -> None:
        """Closes the connections of the running event loop. A later call opens new ones."""
        await self._transport.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()
