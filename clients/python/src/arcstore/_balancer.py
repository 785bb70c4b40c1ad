import itertools
import time
from collections.abc import Iterator, Sequence

from ._backoff import RANDOM

_FAILURE_COOLDOWN_SECONDS = 5
_SLOWNESS_COOLDOWN_SECONDS = 1


class Balancer:
    """Chooses the first healthy owner, or else alternates between the healthy seeds, or else between the other nodes.

    A failed URL gets one call per cooldown, until it answers again.
    """

    def __init__(self, seeds: list[str]) -> None:
        self._seeds = list(dict.fromkeys(seeds))
        self._nodes: list[str] = []
        self._cooldown_ends: dict[str, float] = {}
        self._indexes = itertools.count(RANDOM.randrange(1 << 16))
        self._probe_indexes = itertools.count()

    def set_nodes(self, urls: list[str]) -> None:
        self._nodes = urls
        for url in set(self._cooldown_ends).difference(self._seeds, urls):
            self._cooldown_ends.pop(url, None)

    def filter_nodes(self, urls: Sequence[str]) -> list[str]:
        return [url for url in urls if url in self._nodes]

    def has_healthy_url(self, excluded_url: str | None = None) -> bool:
        urls = itertools.chain(self._seeds, self._nodes)
        return any(url != excluded_url and url not in self._cooldown_ends for url in urls)

    def select_url(self, owners: Sequence[str], is_retry: bool) -> str:
        """A retry never probes a failed URL while there is a healthy one."""
        for url in self._iterate_urls(owners):
            cooldown_end = self._cooldown_ends.get(url)
            if cooldown_end is None:
                return url
            if not is_retry and time.monotonic() >= cooldown_end:
                break
        else:
            urls = list(dict.fromkeys([*owners, *self._seeds, *self._nodes]))
            url = urls[next(self._probe_indexes) % len(urls)]
        self.record_failure(url)
        return url

    def record_failure(self, url: str) -> None:
        self._cooldown_ends[url] = time.monotonic() + _FAILURE_COOLDOWN_SECONDS

    def record_slowness(self, url: str) -> None:
        self._cooldown_ends[url] = time.monotonic() + _SLOWNESS_COOLDOWN_SECONDS

    def record_response(self, url: str) -> None:
        self._cooldown_ends.pop(url, None)

    def _iterate_urls(self, owners: Sequence[str]) -> Iterator[str]:
        yield from owners
        start_index = next(self._indexes)
        for urls in (self._seeds, self._nodes):
            yield from (urls[(start_index + offset) % len(urls)] for offset in range(len(urls)))
