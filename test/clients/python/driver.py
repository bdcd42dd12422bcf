"""Makes a client's calls for ../suite, whose driver_test.go describes the lines that it reads and writes."""

import asyncio
import contextlib
import inspect
import json
import os
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import redis
import redis.asyncio
import regrid_redis
import regrid_redis.asyncio

Request = dict[str, Any]
Tell = Callable[..., None]

KINDS = {
    "redis-py": redis.Redis,
    "redis-py-cluster": redis.RedisCluster,
    "asyncio": redis.asyncio.Redis,
    "asyncio-cluster": redis.asyncio.RedisCluster,
}


def split(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


class Driven(redis.CredentialProvider):
    """A client of either sort. Each call of a blocking one runs in a thread."""

    async def call(self, function: Callable[..., Any], *args: Any, **options: Any) -> Any:
        if self.blocking:
            return await asyncio.to_thread(function, *args, **options)
        result = function(*args, **options)
        return await result if inspect.isawaitable(result) else result

    def get_credentials(self) -> tuple[str, ...]:
        return (self.secret,) if self.secret else ()

    async def get_credentials_async(self) -> tuple[str, ...]:
        return self.get_credentials()

    async def open(self, request: Request, _: Tell) -> None:
        self.blocking, self.secret = request["kind"].startswith("redis-py"), request.get("password")
        self.cluster, self.left, self.closed = request["kind"].endswith("cluster"), asyncio.Event(), False
        host, port = split(request["addr"])
        options = {"host": host, "port": port, "decode_responses": True}
        if "timeout" in request:
            options["socket_timeout"] = request["timeout"] / 1000
        if request.get("hasty"):
            options["retry"] = (redis.retry if self.blocking else redis.asyncio.retry).Retry(redis.backoff.NoBackoff(), 0)
        if self.secret or request.get("provider"):
            options["credential_provider"] = self
        if mapping := {split(hidden): split(shown) for hidden, shown in request.get("map", {}).items()}:
            options["address_remap"] = lambda address: mapping.get(address, address)
        if "pool" in request and not self.cluster:  # a cluster client's pools do not queue
            library = redis if self.blocking else redis.asyncio
            options = {"connection_pool": library.BlockingConnectionPool(max_connections=request["pool"], **options)}
        package = regrid_redis if self.blocking else regrid_redis.asyncio
        stock = await asyncio.to_thread(KINDS[request["kind"]], **options) if self.blocking else KINDS[request["kind"]](**options)
        self.client = stock if request.get("unwrapped") else package.exactly_once(stock, discover=not request.get("noDiscovery"))
        self.registers = None if request.get("unwrapped") else package.Registers(self.client)

    async def duplicate(self, request: Request, tell: Tell) -> None:
        await self.close()
        if self.cluster:
            return await self.open(request, tell)
        pool, (host, port) = self.client.connection_pool, split(request["addr"])
        changes = {"host": host, "port": port, "password": request["password"], "credential_provider": None}
        self.client = type(self.client)(
            connection_pool=type(pool)(connection_class=pool.connection_class, **pool.connection_kwargs | changes)
        )

    async def transact(self, request: Request, tell: Tell) -> bool:
        pipeline, self.committed = self.client.pipeline(transaction=True), asyncio.Event()
        try:
            if not request.get("unguarded"):
                await self.call(pipeline.watch, request["key"])
                tell(None)
                await self.committed.wait()
                pipeline.multi()
            pipeline.set(request["key"], 1000)
            await self.call(pipeline.execute)
        except redis.WatchError:
            return False
        finally:
            await self.call(pipeline.reset)
        return True

    async def commit(self, *_: object) -> None:
        self.committed.set()

    async def password(self, request: Request, _: Tell) -> None:
        self.secret = request["password"]

    async def send(self, request: Request, tell: Tell) -> Any:
        commands = request["commands"]
        if "wait" in request and not self.blocking:
            return await asyncio.wait_for(self.client.execute_command(*commands[0]), request["wait"] / 1000)
        if commands[0][:2] == ["SCRIPT", "EXISTS"]:  # which a cluster client routes only by this name
            return await self.call(self.client.script_exists, *commands[0][2:])
        if len(commands) == 1:
            return await self.call(self.client.execute_command, *commands[0])
        if self.cluster and commands[0] == ["FLUSHALL"]:  # which its pipelines do not take
            calls = [self.call(self.client.execute_command, *command) for command in commands]
            return tell(*[(await asyncio.gather(call, return_exceptions=True))[0] for call in calls])
        pipeline = self.client.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        tell(*await self.call(pipeline.execute, raise_on_error=False))

    async def resolve(self, request: Request, _: Tell) -> Any:
        ran, reply = await self.call(self.registers.resolve, request["key"], request["id"])
        return ran and reply

    async def wait(self, request: Request, _: Tell) -> str:
        return (await self.call(self.registers.wait, request["key"], request["version"], 3600)).value

    async def subscribe(self, request: Request, tell: Tell) -> None:
        subscription = self.client.pubsub(ignore_subscribe_messages=True)
        await self.call(subscription.subscribe, *request.get("otherKey", "").split(), request["key"])
        while not self.closed:
            if (message := await self.call(subscription.get_message, timeout=0.5)) and message["channel"] == request["key"]:
                tell(message["data"].partition(" ")[2])

    async def follow(self, request: Request, tell: Tell) -> None:
        subscription = self.client.pubsub(ignore_subscribe_messages=True)
        await self.call(subscription.psubscribe, request["key"] + "*")
        self.reconnects = False
        while not self.closed:
            if self.reconnects:
                self.reconnects = False
                await self.call(subscription.connection.disconnect)
                await self.call(subscription.connection.connect)
            if message := await self.call(subscription.get_message, timeout=0.5):
                tell(message["channel"] + "=" + message["data"].partition(" ")[2])

    async def reconnect(self, *_: object) -> None:
        self.reconnects = True

    async def listen(self, request: Request, tell: Tell) -> None:
        self.listening = self.client.pubsub(ignore_subscribe_messages=True)
        await self.call(self.listening.subscribe, request["key"])
        while not self.closed:
            try:
                if message := await self.call(self.listening.get_message, timeout=0.5):
                    tell("pong" if message["type"] == "pong" else message["channel"] + "=" + message["data"].partition(" ")[2])
            except redis.ResponseError as error:
                tell(error)

    async def widen(self, request: Request, _: Tell) -> None:
        await self.call(self.listening.psubscribe, request["key"] + ":*")
        await self.call(self.listening.ping)

    async def lease(self, request: Request, tell: Tell) -> None:
        wait = request["wait"] / 1000 if "wait" in request else None
        block = self.registers.lease(
            request["key"], request["client"], request["ttl"] / 1000, wait=wait if self.blocking else None
        )
        tell((await (self.call(block.__enter__) if self.blocking else asyncio.wait_for(block.__aenter__(), wait))).token)
        await (asyncio.sleep(request["hold"] / 1000) if "hold" in request else self.left.wait())
        await self.call(block.__exit__ if self.blocking else block.__aexit__, None, None, None)

    async def leave(self, *_: object) -> None:
        self.left.set()

    async def disconnect(self, *_: object) -> None:
        if not self.cluster:
            close = self.client.connection_pool.disconnect
        else:
            close = self.client.disconnect_connection_pools if self.blocking else self.client.aclose
        if self.blocking:  # in a thread that no call has used
            thread = threading.Thread(target=close)
            thread.start()
            await asyncio.to_thread(thread.join)
        else:
            await close()

    async def close(self, *_: object) -> None:
        self.closed = True
        with contextlib.suppress(redis.RedisError):
            await self.call(self.client.close if self.blocking else self.client.aclose)


def result_of(value: object) -> dict[str, Any]:
    if isinstance(value, Exception):
        return {"error": f"{type(value).__name__}: {value}", "id": os.fsdecode(regrid_redis.unknown_id(value) or "")}
    return {"value": value}


async def serve(client: Driven, request: Request) -> None:
    def tell(*values: object) -> None:
        print(json.dumps({"n": request["n"], "results": [result_of(value) for value in values]}), flush=True)

    try:
        tell(await getattr(client, request["op"])(request, tell))
    except Exception as error:  # noqa: BLE001 - the case judges it
        tell(error)


async def main() -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(256))
    clients: dict[str, Driven] = {}
    async with asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            request = json.loads(line)
            tasks.create_task(serve(clients.setdefault(request["client"], Driven()), request))
        os._exit(0)


if __name__ == "__main__":
    asyncio.run(main())
