import math
import random
import time

_MAX_TOKENS = 100.0
_TOKENS_PER_SUCCESS = 0.1
_TOKENS_PER_SECOND = 10
_FIRST_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 1.0
_MIN_PAGE_TIMEOUT_SECONDS = 0.05
_TIMEOUT_PER_MEAN_LATENCY = 4
_TIMEOUT_GROWTH = 4
_SAMPLE_WEIGHT = 1 / 16

# It has no state that forked children would share, and leaves the application's seeded sequence alone.
RANDOM = random.SystemRandom()


class RetryBudget:
    """A token bucket that keeps an outage from multiplying the load of a client. A retry takes one token.

    It has no lock, which a forked child could inherit in its held state. A race miscounts one token.
    """

    def __init__(self) -> None:
        self._token_count = _MAX_TOKENS
        self._refill_time = time.monotonic()

    def record_success(self) -> None:
        self._token_count = min(_MAX_TOKENS, self._token_count + _TOKENS_PER_SUCCESS)

    def take_token(self) -> bool:
        now = time.monotonic()
        self._token_count = min(_MAX_TOKENS, self._token_count + (now - self._refill_time) * _TOKENS_PER_SECOND)
        self._refill_time = now
        if self._token_count < 1:
            return False
        self._token_count -= 1
        return True


class PageLatency:
    """Decides when a node is too late with a page. A blocking call cannot wait for two nodes, so it gives one up."""

    def __init__(self) -> None:
        self._mean_seconds = _MIN_PAGE_TIMEOUT_SECONDS

    def record_sample(self, seconds: float) -> None:
        self._mean_seconds += _SAMPLE_WEIGHT * (seconds - self._mean_seconds)

    def compute_timeout(self, retry_index: int) -> float:
        first_timeout = max(_MIN_PAGE_TIMEOUT_SECONDS, _TIMEOUT_PER_MEAN_LATENCY * self._mean_seconds)
        return first_timeout * math.pow(_TIMEOUT_GROWTH, min(retry_index, 8))


def compute_backoff(retry_index: int, retry_after: float = 0) -> float:
    """Exponential, with full jitter. A server's Retry-After is extended by up to a half."""
    backoff = min(_MAX_BACKOFF_SECONDS, _FIRST_BACKOFF_SECONDS * (1 << min(retry_index, 16)))
    return retry_after + RANDOM.random() * max(backoff, retry_after / 2)
