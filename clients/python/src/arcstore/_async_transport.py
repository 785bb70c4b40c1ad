import asyncio
import io
import math
import os
import ssl
from typing import cast

import aiohttp

from ._steps import HttpRequest, HttpResponse, Outcome, Result, Sleep, Steps, TransportFailure

_KEEP_ALIVE_SECONDS = 60

# aiohttp warns of a larger body that is not a stream.
_MAX_INLINE_BYTES = 1 << 20

# A connection timeout that precedes the total one tells that the request was not sent.
_CONNECT_TIMEOUT_FRACTION = 0.9


class AsyncTransport:
    """Runs calls on the running event loop, with aiohttp."""

    def __init__(self, ssl_context: ssl.SSLContext | None, max_connections: int) -> None:
        self._ssl_context = ssl_context
        self._max_connections = max_connections
        # A forked child keeps its parent's sessions, whose finalizers would change the epoll instance that both share.
        self._sessions: dict[tuple[int, asyncio.AbstractEventLoop], aiohttp.ClientSession] = {}

    async def run_steps(self, steps: Steps[Result]) -> Result:
        outcome: Outcome | None = None
        while True:
            try:
                step = steps.send(outcome)
            except StopIteration as end:
                return cast(Result, end.value)
            if isinstance(step, Sleep):
                await asyncio.sleep(step.seconds)
                outcome = None
            else:
                outcome = await self._send_request(step)

    async def close(self) -> None:
        if session := self._sessions.pop((os.getpid(), asyncio.get_running_loop()), None):
            await session.close()

    async def _send_request(self, request: HttpRequest) -> Outcome:
        try:
            async with self._get_session().request(
                "GET" if request.body is None else "POST",
                request.base_url + request.path,
                data=io.BytesIO(request.body)
                if request.body and len(request.body) > _MAX_INLINE_BYTES
                else request.body,
                headers=request.headers,
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(
                    total=request.timeout,
                    connect=request.timeout * _CONNECT_TIMEOUT_FRACTION,
                    sock_connect=request.silence_timeout,
                    sock_read=request.silence_timeout,
                    ceil_threshold=math.inf,
                ),
            ) as response:
                headers, body = response.headers, await response.read()
                return HttpResponse(response.status, headers.get("retry-after"), body, headers.get("arcstore-history"))
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            is_certificate_error = isinstance(error, aiohttp.ClientConnectorCertificateError)
            return TransportFailure(error, False, is_certificate_error, isinstance(error, TimeoutError))
        except (aiohttp.ClientError, OSError) as error:
            return TransportFailure(error, is_sent=True, is_timeout=isinstance(error, TimeoutError))

    def _get_session(self) -> aiohttp.ClientSession:
        key = (os.getpid(), asyncio.get_running_loop())
        if key not in self._sessions:
            for old_key in list(self._sessions):
                if old_key[1].is_closed():
                    self._sessions.pop(old_key, None)
            connector = aiohttp.TCPConnector(
                limit=0,
                limit_per_host=self._max_connections,
                keepalive_timeout=_KEEP_ALIVE_SECONDS,
                ssl=self._ssl_context or True,
            )
            self._sessions[key] = aiohttp.ClientSession(connector=connector, cookie_jar=aiohttp.DummyCookieJar())
        return self._sessions[key]
