"""The readers of a feed. The cluster does not remember how far they have read."""

import inspect
import re
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass
from typing import TypedDict, Unpack

from ._async_transport import AsyncTransport
from ._caller import Caller
from ._errors import create_error
from ._json import format_json
from ._openapi import Change, FeedPage, FeedRequest
from ._steps import Steps
from ._sync_transport import SyncTransport
from ._validation import validate_count

_ITERATOR_WAIT_SECONDS = 10
_MAX_WAIT_SECONDS = 60


class FeedOptions(TypedDict, total=False):
    shard: int
    """Default: 0."""
    timeout: float | None
    """For each page. It starts after the wait."""


def _read_page(
    caller: Caller,
    name: str,
    cursor: str | None,
    limit: int,
    wait_seconds: float,
    *,
    shard: int = 0,
    timeout: float | None = None,
) -> Steps[FeedPage]:
    if not isinstance(name, str) or not re.fullmatch("[A-Za-z0-9][A-Za-z0-9._-]{0,63}", name):
        raise create_error("INVALID_REQUEST", f"{name!r} is not the name of a feed")
    if not 0 <= wait_seconds <= _MAX_WAIT_SECONDS:
        raise create_error("INVALID_REQUEST", f"wait_seconds is {wait_seconds}; expected 0 to {_MAX_WAIT_SECONDS}")
    request = FeedRequest(shard=shard, cursor=cursor, limit=limit, wait_seconds=wait_seconds)
    return caller.run_read(f"/v1/feeds/{name}/read", format_json(request), "changes", timeout, wait_seconds)


@dataclass(frozen=True, slots=True)
class Feed:
    _caller: Caller
    _transport: SyncTransport
    name: str

    def read(
        self, *, cursor: str | None = None, limit: int = 1000, wait_seconds: float = 0, **options: Unpack[FeedOptions]
    ) -> FeedPage:
        """Reads one page, by default from the oldest change. It has no changes only if the shard has no further one."""
        return self._transport.run_steps(_read_page(self._caller, self.name, cursor, limit, wait_seconds, **options))

    def changes(
        self,
        *,
        cursor: str | None = None,
        page_size: int = 1000,
        on_cursor: Callable[[str], object] | None = None,
        **options: Unpack[FeedOptions],
    ) -> Iterator[Change]:
        """Yields the changes of one shard, and waits for more until a page fails.

        `on_cursor` gets each new cursor once the loop has processed all changes before it.
        """
        validate_count("page_size", page_size)
        while True:
            page = self.read(cursor=cursor, limit=page_size, wait_seconds=_ITERATOR_WAIT_SECONDS, **options)
            yield from page["changes"]
            if on_cursor and page["cursor"] != cursor:
                on_cursor(page["cursor"])
            cursor = page["cursor"]


@dataclass(frozen=True, slots=True)
class AsyncFeed:
    _caller: Caller
    _transport: AsyncTransport
    name: str

    async def read(
        self, *, cursor: str | None = None, limit: int = 1000, wait_seconds: float = 0, **options: Unpack[FeedOptions]
    ) -> FeedPage:
        """Like `Feed.read`."""
        steps = _read_page(self._caller, self.name, cursor, limit, wait_seconds, **options)
        return await self._transport.run_steps(steps)

    async def changes(
        self,
        *,
        cursor: str | None = None,
        page_size: int = 1000,
        on_cursor: Callable[[str], object] | None = None,
        **options: Unpack[FeedOptions],
    ) -> AsyncIterator[Change]:
        """Like `Feed.changes`. `on_cursor` may be a coroutine function."""
        validate_count("page_size", page_size)
        while True:
            page = await self.read(cursor=cursor, limit=page_size, wait_seconds=_ITERATOR_WAIT_SECONDS, **options)
            for change in page["changes"]:
                yield change
            if on_cursor and page["cursor"] != cursor and inspect.isawaitable(result := on_cursor(page["cursor"])):
                await result
            cursor = page["cursor"]
