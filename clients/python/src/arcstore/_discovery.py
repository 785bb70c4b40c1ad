import math
import time
from typing import cast

from . import _openapi
from ._attempt import AttemptFailure, classify_attempt
from ._balancer import Balancer
from ._errors import ArcstoreError
from ._routes import RouteTable
from ._steps import HttpRequest, Steps
from ._validation import normalize_url

_REFRESH_INTERVAL_SECONDS = 60
_MIN_REFRESH_INTERVAL_SECONDS = 1
_REFRESH_TIMEOUT_SECONDS = 1


class Discovery:
    """Keeps the routes and the nodes of `balancer` current. Without routes, the seeds forward the calls."""

    def __init__(self, balancer: Balancer, headers: dict[str, str]) -> None:
        self.routes: RouteTable | None = None
        self._balancer = balancer
        self._headers = headers
        self._last_refresh_time = -math.inf
        self._refresh_interval = 0

    def expire_routes(self) -> None:
        """Makes the next refresh due within a second of the last."""
        self._refresh_interval = min(self._refresh_interval, _MIN_REFRESH_INTERVAL_SECONDS)

    def is_refresh_due(self) -> bool:
        return time.monotonic() >= self._last_refresh_time + self._refresh_interval

    def refresh_routes(self, source_url: str, deadline: float) -> Steps[None]:
        self._last_refresh_time = time.monotonic()
        self._refresh_interval = _MIN_REFRESH_INTERVAL_SECONDS
        timeout = min(_REFRESH_TIMEOUT_SECONDS, deadline - time.monotonic())
        if timeout <= 0:
            return
        outcome = yield HttpRequest(source_url, "/v1/routes", self._headers, None, timeout)
        assert outcome is not None
        table = classify_attempt(source_url, outcome, "routes")
        if isinstance(table, AttemptFailure) or not table["routes"]:
            return
        self._refresh_interval = _REFRESH_INTERVAL_SECONDS
        try:
            urls = list(map(normalize_url, table["urls"]))
        except ArcstoreError:
            return
        # The transport has the authority of the cluster only if a seed uses TLS.
        if source_url.startswith("https:") or not any(url.startswith("https:") for url in urls):
            self._balancer.set_nodes(urls)
            self.routes = RouteTable(cast(_openapi.RouteTable, table), urls)
