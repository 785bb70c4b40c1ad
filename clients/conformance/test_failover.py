"""Updates while the leader of their arc and a gateway are killed."""

from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import Cluster
from driver import Driver, create_command

DOCUMENT_COUNT = 8
WRITERS_PER_DOCUMENT = 2
ROUNDS_WITHOUT_FAULTS = 10


class Workload:
    """Appends distinct numbers to some documents, and records each reply."""

    def __init__(self, client: Driver, root: str) -> None:
        self.client = client
        self.root = root
        self.replies: list[dict[str, Any]] = []

    def run_rounds(self, round_count: int) -> None:
        for _ in range(round_count):
            numbers = range(len(self.replies), len(self.replies) + DOCUMENT_COUNT * WRITERS_PER_DOCUMENT)
            self.replies += self.client.run_parallel(
                [create_command("append", f"{self.root}/{number % DOCUMENT_COUNT}", number) for number in numbers]
            )

    def run_through_fault(self, inject_fault: Callable[[], None], round_count: int) -> None:
        """Runs `round_count` rounds before and after `inject_fault`, and further ones beside it."""
        with ThreadPoolExecutor() as threads:
            self.run_rounds(round_count)
            fault = threads.submit(inject_fault)
            while not fault.done():
                self.run_rounds(1)
            fault.result()
            self.run_rounds(round_count)

    def check_results(self) -> None:
        assert [reply for reply in self.replies if "code" in reply] == []
        stored_counts = Counter(number for item in self.client.call("list", self.root) for number in item["document"])
        assert stored_counts == Counter(range(len(self.replies)))


def test_each_update_takes_effect_once_through_a_kill(client: Driver, cluster: Cluster, root: str) -> None:
    workload = Workload(client, root)
    # This round creates the documents. An attempt that times out in a cold gateway and then loses that race has an
    # unknown outcome by contract, since a later delete would let it take effect.
    workload.run_rounds(1)
    try:
        with cluster.run_extra_gateway() as gateway:
            if client.name != "java":
                client.connect(urls=[f"http://127.0.0.1:{cluster.extra_port}", cluster.url], token=cluster.token)

            def kill_processes() -> None:
                cluster.kill_leader(root)
                gateway.kill()

            workload.run_through_fault(kill_processes, ROUNDS_WITHOUT_FAULTS)
    finally:
        cluster.restart_nodes()
    workload.check_results()
