"""The driver of the Python clients; see driver.py. Its argument is sync or async."""

import asyncio
import faulthandler
import inspect
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from arcstore import Arcstore, ArcstoreError, AsyncArcstore, format_json, parse_json

Command = dict[str, Any]


class PythonDriver:
    def __init__(self, is_async: bool) -> None:
        self.is_async = is_async
        self.client: Any = None
        self.threads = ThreadPoolExecutor(max_workers=512)

    async def create_reply(self, command: Command) -> dict[str, Any]:
        try:
            return {"result": await self.run_command(command)}
        except ArcstoreError as error:
            key = getattr(error, "idempotency_key", None)
            return {
                "code": error.code,
                "message": str(error),
                "class_name": type(error).__name__,
                "idempotency_key": key,
                "operation_index": error.operation_index,
                "index": getattr(error, "index", None),
            }

    async def run_command(self, command: Command) -> Any:
        match command["call"]:
            case "connect":
                await self.close()
                self.client = (AsyncArcstore if self.is_async else Arcstore)(**command["settings"])
                return None
            case "parallel":
                return await asyncio.gather(*map(self.create_reply, command["commands"]))
            case "list" | "scan" | "query" if self.is_async:
                return [item async for item in self.start_call(command)]
            case "list" | "scan" | "query":
                return list(self.start_call(command))
            case "follow_feed":
                return await self.follow_feed(command["coordinate"], **command["options"])
            case _ if self.is_async:
                return await self.start_call(command)
        return await asyncio.get_running_loop().run_in_executor(self.threads, self.start_call, command)

    async def follow_feed(self, name: str, count: int, **options: object) -> list[object]:
        events: list[object] = []
        changes = self.client.feed(name).changes(on_cursor=events.append, **options)
        for _ in range(count):
            change = await anext(changes) if self.is_async else next(changes)
            events.append(change)
        return events

    def start_call(self, command: Command) -> Any:
        options = command.get("options", {})
        match command["call"]:
            case "batch" | "transaction":
                batch = getattr(self.client, command["call"])()
                for operation in command["operations"]:
                    call_method(batch, operation)
                return batch.commit(**options)
            case "read_feed":
                return self.client.feed(command["coordinate"]).read(**options)
            case "append":
                return self.client.update(
                    command["coordinate"], lambda old: [*(old or []), command["element"]], **options
                )
        return call_method(self.client, command)

    async def close(self) -> None:
        if self.client and inspect.isawaitable(closing := self.client.close()):
            await closing


def call_method(target: object, command: Command) -> Any:
    arguments = [command[name] for name in ("coordinate", "document", "field", "amount", "subrings") if name in command]
    return getattr(target, command["call"])(*arguments, **command.get("options", {}))


async def main() -> None:
    driver = PythonDriver(is_async=sys.argv[1] == "async")
    while line := await asyncio.to_thread(sys.stdin.readline):
        print(format_json(await driver.create_reply(parse_json(line))), flush=True)
    await driver.close()


if __name__ == "__main__":
    faulthandler.register(signal.SIGQUIT)
    asyncio.run(main())
