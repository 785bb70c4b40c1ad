import itertools
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from ._attempt import AttemptFailure, classify_attempt
from ._backoff import PageLatency, RetryBudget, compute_backoff
from ._balancer import Balancer
from ._discovery import Discovery
from ._errors import ConditionFailedError, create_outcome_unknown_error
from ._history import History
from ._steps import HttpRequest, HttpResponse, Sleep, Steps, TransportFailure
from ._validation import MAX_TIMEOUT_SECONDS, validate_header_value, validate_timeout

# An attempt gets a third of its call's timeout, but at least this, so that a hung server leaves time for another.
_MIN_ATTEMPT_SECONDS = 1.0


@dataclass(slots=True)
class _Call:
    path: str
    headers: dict[str, str]
    body: str
    required_field: str
    """A member of every successful response."""
    coordinates: Sequence[str] | None
    """The coordinates that the call uses, if it names any. It goes to an owner of the first."""
    wait_seconds: float = 0
    """How long the server may hold each attempt. The timeouts start after that."""
    is_page: bool = False
    """Whether the call is a read that a healthy node answers at once, so that a late one is repeated at another."""


class Caller:
    """Runs calls with failover, timeouts and retries. The TypeScript client has the same rules, but hedges pages."""

    def __init__(self, urls: list[str], token: str, timeout: float, discovers_nodes: bool = True) -> None:
        self._timeout = validate_timeout(timeout)
        self._balancer = Balancer(urls)
        self._budget = RetryBudget()
        self._headers = {
            "authorization": f"Bearer {validate_header_value('token', token)}",
            "content-type": "application/json",
        }
        self._discovers_nodes = discovers_nodes
        self._discovery = Discovery(self._balancer, self._headers)
        self._history = History()
        self._page_latency = PageLatency()

    def resolve_timeout(self, timeout: float | None) -> float:
        return self._timeout if timeout is None else validate_timeout(timeout)

    def run_read(
        self,
        path: str,
        body: str,
        required_field: str,
        timeout: float | None,
        wait_seconds: float = 0,
        coordinates: Sequence[str] | None = None,
        is_page: bool = False,
    ) -> Steps[Any]:
        """See `_Call` for the arguments."""
        call = _Call(path, self._headers, body, required_field, coordinates, wait_seconds, is_page)
        result, _ = yield from self._run_attempts(call, timeout)
        if isinstance(result, AttemptFailure):
            raise result.error
        return result

    def run_write(
        self,
        path: str,
        body: str,
        coordinates: Sequence[str],
        is_compare_and_set: bool,
        idempotency_key: str | None,
        timeout: float | None,
    ) -> Steps[Any]:
        """`is_compare_and_set` means one operation with if_version.

        A version never recurs, so once that condition has failed, no earlier attempt can take effect; and had one done
        so, its key would have yielded a success. Any other error describes only its own attempt.
        """
        key = str(uuid.uuid4()) if idempotency_key is None else idempotency_key
        headers = {**self._headers, "idempotency-key": validate_header_value("idempotency_key", key)}
        result, is_ambiguous = yield from self._run_attempts(
            _Call(path, headers, body, "version", coordinates), timeout
        )
        if not isinstance(result, AttemptFailure):
            return result
        if not is_ambiguous or (is_compare_and_set and isinstance(result.error, ConditionFailedError)):
            raise result.error
        raise create_outcome_unknown_error(key, result.error)

    def _run_attempts(self, call: _Call, timeout: float | None) -> Steps[tuple[dict[str, Any] | AttemptFailure, bool]]:
        """Returns the result of the last attempt, and whether any failed attempt may take effect."""
        timeout = self.resolve_timeout(timeout)
        remaining_seconds = call.wait_seconds + timeout
        deadline = time.monotonic() + remaining_seconds
        # The monotonic clock stops while the machine is suspended, but the key expires.
        wall_clock_deadline = time.time() + MAX_TIMEOUT_SECONDS
        attempt_seconds = call.wait_seconds + max(_MIN_ATTEMPT_SECONDS, timeout / 3)
        # This turns an unpaired surrogate into its JSON escape.
        body_bytes = call.body.encode(errors="backslashreplace")
        routes = self._discovery.routes
        hashes = list(map(routes.compute_hash, call.coordinates)) if routes and call.coordinates else None
        owners = routes.find_owners(hashes[0]) if routes and hashes else ()
        is_ambiguous = False
        for retry_index in itertools.count():
            url = self._balancer.select_url(owners, is_retry=retry_index > 0)
            # Only a first attempt at an owner asks to be refused, which reveals outdated routes.
            headers = self._create_headers(call, hashes, is_forwarded=retry_index > 0 or url not in owners)
            request = HttpRequest(url, call.path, headers, body_bytes, min(attempt_seconds, remaining_seconds))
            if call.is_page and routes and self._balancer.has_healthy_url(excluded_url=url):
                request.silence_timeout = self._page_latency.compute_timeout(retry_index)
            start_time = time.monotonic()
            outcome = yield request
            assert outcome is not None
            if isinstance(outcome, HttpResponse) and outcome.history:
                self._history.record_header(outcome.history)
            result = classify_attempt(url, outcome, call.required_field)
            if not isinstance(result, AttemptFailure):
                if further_entries := result.pop("history", None):
                    self._history.record_header(further_entries)
                self._balancer.record_response(url)
                self._budget.record_success()
                if call.is_page:
                    self._page_latency.record_sample(time.monotonic() - start_time)
                # Only nodes have a history.
                if self._discovers_nodes and not self._history.is_empty() and self._discovery.is_refresh_due():
                    yield from self._discovery.refresh_routes(url, deadline)
                break
            is_ambiguous |= result.is_ambiguous
            if result.kind == "route" and retry_index == 0:
                self._discovery.expire_routes()
                owners = self._balancer.filter_nodes(result.owners)
            elif request.silence_timeout and isinstance(outcome, TransportFailure) and outcome.is_timeout:
                self._balancer.record_slowness(url)
            else:
                # The address of a node may have passed to another cluster, or the node may have missed a rotation.
                if routes and retry_index == 0 and result.error.code == "UNAUTHENTICATED":
                    result.kind = "server"
                delay = self._plan_retry(url, result, retry_index, deadline)
                if delay is None:
                    break
                yield Sleep(delay)
            remaining_seconds = deadline - time.monotonic()
            if remaining_seconds <= 0 or time.time() >= wall_clock_deadline:
                break
        return result, is_ambiguous

    def _create_headers(self, call: _Call, root_hashes: Sequence[int] | None, is_forwarded: bool) -> dict[str, str]:
        headers = call.headers.copy()
        if not self._history.is_empty():
            headers["arcstore-history"] = self._history.format_header(root_hashes)
        if is_forwarded:
            headers["arcstore-forward"] = "true"
        return headers

    def _plan_retry(self, url: str, failure: AttemptFailure, retry_index: int, deadline: float) -> float | None:
        """Records `failure`, and returns the delay before the next attempt, if there is one."""
        is_server_failure = failure.kind in ("server", "certificate")
        if is_server_failure:
            self._balancer.record_failure(url)
            self._discovery.expire_routes()
        else:
            self._balancer.record_response(url)
        is_failover = is_server_failure and self._balancer.has_healthy_url()
        if failure.kind == "final" or (failure.kind == "certificate" and not is_failover):
            return None
        delay = compute_backoff(retry_index, 0 if is_failover else failure.retry_after)
        # An unsent request has loaded no server. When a server dies, all of its calls must move, however many they are.
        is_free = failure.is_unanswered and (not failure.is_ambiguous or (is_failover and retry_index == 0))
        return delay if time.monotonic() + delay < deadline and (is_free or self._budget.take_token()) else None
