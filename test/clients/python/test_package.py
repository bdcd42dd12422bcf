"""Tests the package in clients/python, as installed. ../run.sh runs it."""

import asyncio
import os
import subprocess
import threading
import time
import unittest
import unittest.mock
import uuid
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import limits
import redis
import redis.asyncio
import regrid_redis
import regrid_redis.asyncio

HOST = "127.0.0.1"
SCRIPT = "return redis.call('INCR', KEYS[1])"
SECURE = {"ssl": True, "ssl_ca_certs": os.environ["SECURE_CA"], "password": os.environ["SECURE_PASSWORD"]}
RATE = limits.RateLimitItemPerDay(10**9)


class Rig:
    """Runs ../rig."""

    def __init__(self, *flags: str) -> None:
        self.process = subprocess.Popen([os.environ["RIG"], *flags], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        *self.ports, self.proxy = (int(address.split(":")[1]) for address in self.process.stdout.readline().split())

    def cause(self, fault: str) -> None:
        print(fault, file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == "ok\n"

    def stop(self) -> None:
        self.process.communicate()


def blocking_round(client: redis.Redis, shared: str, own: str) -> list:
    """Add 1 to each key in every way, and return what a pipeline saw of the worker's own."""
    registers = regrid_redis.Registers(client)
    client.incr(shared + "plain")
    client.register_script(SCRIPT)([shared + "script"])
    client.pipeline(transaction=True).incr(shared + "transaction").expire(shared + "transaction", 3600).execute()
    registers.add(shared + "register", 1)
    assert registers.acquire(own + "lease", "me", 600).release()
    with client.lock(own + "lock", timeout=600, blocking=False):
        return client.pipeline(transaction=False).get(own).incr(own).get(own).execute()


async def async_round(client: redis.asyncio.Redis, shared: str, own: str) -> list:
    registers = regrid_redis.asyncio.Registers(client)
    await client.incr(shared + "plain")
    await client.register_script(SCRIPT)([shared + "script"])
    await client.pipeline(transaction=True).incr(shared + "transaction").expire(shared + "transaction", 3600).execute()
    await registers.add(shared + "register", 1)
    assert await (await registers.acquire(own + "lease", "me", 600)).release()
    async with client.lock(own + "lock", timeout=600, blocking=False):
        return await client.pipeline(transaction=False).get(own).incr(own).get(own).execute()


@dataclass
class Worker:
    shared: str
    run_round: Callable[[str, str], Awaitable[list]]
    rounds: int = 0
    longest: float = 0
    running: bool = True

    async def work(self) -> None:
        own = uuid.uuid4().hex
        while self.running:
            began, number = time.monotonic(), self.rounds
            seen = await self.run_round(self.shared, own)
            assert seen == [b"%d" % number if number else None, number + 1, b"%d" % (number + 1)], (seen, number)
            self.rounds, self.longest = number + 1, max(self.longest, time.monotonic() - began)


class Faults(unittest.IsolatedAsyncioTestCase):
    def workers_at(self, port: int) -> list[Worker]:
        rounds = []
        for kind in redis.Redis, redis.RedisCluster:
            client = self.enterContext(regrid_redis.exactly_once(kind(HOST, port, **SECURE)))
            rounds.append(lambda *keys, client=client: asyncio.to_thread(blocking_round, client, *keys))
        for kind in redis.asyncio.Redis, redis.asyncio.RedisCluster:
            client = regrid_redis.asyncio.exactly_once(kind(host=HOST, port=port, **SECURE))
            self.addAsyncCleanup(client.aclose)
            rounds.append(lambda *keys, client=client: async_round(client, *keys))
        return [Worker(f"{port}:{i}:", run_round) for i, run_round in enumerate(rounds) for _ in range(2)]

    async def test_counts_are_exact_through_kills_and_freezes(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(16))
        rig = Rig("-creds", os.environ["SECURE_CREDS"])
        self.addCleanup(rig.stop)
        workers = self.workers_at(rig.ports[0]) + self.workers_at(rig.ports[1])
        async with asyncio.TaskGroup() as tasks:
            for worker in workers:
                tasks.create_task(worker.work())
            for fault in "thaw 0", "kill 0", "mend", "freeze 1", "thaw 1":
                await asyncio.to_thread(rig.cause, fault)
                for worker, goal in [(worker, worker.rounds + 3) for worker in workers]:
                    while worker.rounds < goal:
                        await asyncio.sleep(0.01)
                print(f"{fault}: the longest round took {max(worker.longest for worker in workers):.3f} s")
                for worker in workers:
                    worker.longest = 0
            for worker in workers:
                worker.running = False
        reader = self.enterContext(redis.Redis(HOST, rig.ports[2], **SECURE))
        for shared in {worker.shared for worker in workers}:
            rounds = sum(worker.rounds for worker in workers if worker.shared == shared)
            for way in "plain", "script", "transaction", "register":
                self.assertEqual(int(reader.get(shared + way)), rounds, shared + way)


class EachFault(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.rig = Rig()
        cls.addClassCleanup(cls.rig.stop)

    def setUp(self) -> None:
        self.addCleanup(self.rig.cause, "mend")
        self.key = uuid.uuid4().hex
        self.client = self.connect(self.rig.proxy)

    def connect(self, port: int, **settings: object) -> redis.Redis:
        client = self.enterContext(regrid_redis.exactly_once(redis.Redis(HOST, port, protocol=3), **settings))
        client.ping()
        return client

    def test_lost_replies_are_the_first_replies(self) -> None:
        key, sha = self.key, self.client.script_load(SCRIPT)
        self.rig.cause("deafen")
        pipeline = self.client.pipeline(transaction=False).get(key).incr(key).get(key).evalsha(sha, 1, key).get(key)
        self.assertEqual(pipeline.execute(), [None, 1, b"1", 2, b"2"])

    def test_a_script_that_only_the_lost_node_knew_is_resolved(self) -> None:
        sha = self.connect(self.rig.ports[0]).script_load(f"{SCRIPT} -- {self.key}")
        self.rig.cause("deafen")
        self.assertEqual(self.client.evalsha(sha, 1, self.key), 1)

    def test_a_rate_limiter_counts_once(self) -> None:
        storage = limits.storage.RedisStorage("redis://", connection_pool=self.client.connection_pool)
        limiter = limits.strategies.FixedWindowRateLimiter(storage)
        self.assertTrue(limiter.hit(RATE, self.key))
        self.rig.cause("deafen")
        self.assertTrue(limiter.hit(RATE, self.key))
        self.assertEqual(limiter.get_window_stats(RATE, self.key).remaining, RATE.amount - 2)

    def test_a_watch_outlives_its_node(self) -> None:
        pipeline = self.enterContext(self.client.pipeline())
        pipeline.watch(self.key)
        pipeline.multi()
        self.rig.cause("deafen")
        self.assertEqual(pipeline.incr(self.key).execute(), [1])
        pipeline.watch(self.key)
        pipeline.multi()
        self.connect(self.rig.ports[2]).incr(self.key)
        self.assertRaises(redis.WatchError, pipeline.incr(self.key).execute)
        self.assertRaises(redis.ResponseError, pipeline.watch, self.key, "other")
        self.assertRaises(redis.exceptions.ExecAbortError, pipeline.incr(self.key).execute)
        self.assertEqual(self.client.get(self.key), b"2")

    def test_errors_that_valkey_gives_too_abort_no_transaction(self) -> None:
        pipeline = self.enterContext(self.client.pipeline())
        pipeline.watch(self.key)
        self.assertRaises(redis.exceptions.NoScriptError, pipeline.evalsha, "0" * 40, 1, self.key)
        self.assertRaisesRegex(
            redis.ResponseError, "^SOLDOUT$", pipeline.eval, "return redis.error_reply('SOLDOUT')", 1, self.key
        )
        self.assertRaisesRegex(redis.ResponseError, "command$", pipeline.set, self.key, 1, ex=0)
        pipeline.multi()
        self.assertEqual(pipeline.incr(self.key).execute(), [1])

    def test_registers_and_leases(self) -> None:
        key, registers = self.key, regrid_redis.Registers(self.client)
        version = registers.set(key, "10", if_version=0, ttl=600).version
        self.assertEqual(registers.add(key, 5, maximum=12), (False, version, 10))
        patched = registers.patch(key, 1, "1", if_version=version)
        self.assertEqual(registers.wait(key, version, 60), (patched.version, b"11"))
        self.assertFalse(registers.delete(key, if_version=version).applied)
        self.assertTrue(registers.delete(key).applied)
        self.assertEqual(registers.get(key), (0, None))

        self.rig.cause("deafen")
        lease = registers.acquire(key, "me", 60)
        self.assertTrue(0 < lease.remaining() < 59.6, "the stopwatch counts from the first attempt")
        self.assertIsNone(registers.acquire(key, "other", 60))
        self.assertTrue(lease.renew(600) and lease.remaining() > 60)
        registers.delete(key)
        self.assertEqual((lease.renew(600), lease.remaining(), lease.release()), (False, 0, False))

    def test_subscriptions_keep_their_replies(self) -> None:
        for protocol in 2, 3:
            client = self.enterContext(regrid_redis.exactly_once(redis.Redis(HOST, self.rig.ports[0], protocol=protocol)))
            subscription = self.enterContext(client.pubsub())

            def heard(subscription: redis.client.PubSub = subscription) -> tuple:
                message = subscription.get_message(timeout=60)
                return message["type"], message["data"]

            for count, channel in enumerate([self.key, self.key + "2"], 1):
                subscription.subscribe(channel)
                self.assertEqual([heard(), heard()[0]], [("subscribe", count), "message"])
            subscription.subscribe("k" * 2000)
            self.assertRaisesRegex(redis.ResponseError, "at most 1024 bytes", heard)
            subscription.ping("echo")
            self.assertEqual(heard(), ("pong", b"echo"))
            self.assertIsNone(subscription.get_message(timeout=0.01))
            subscription.unsubscribe()
            self.assertEqual([heard(), heard()], [("unsubscribe", 1), ("unsubscribe", 0)])

    def test_a_pipeline_that_lacks_one_nodes_connection_runs_once(self) -> None:
        async def run() -> list:
            client = redis.asyncio.RedisCluster(host=HOST, port=self.rig.ports[0], max_connections=1)
            async with regrid_redis.asyncio.exactly_once(client):
                keys = [f"{self.key}{i}" for i in range(30)]
                busy = asyncio.create_task(client.execute_command("REG.WAIT", keys[0], 0, 400))
                await asyncio.sleep(0.1)
                pipeline = client.pipeline()
                for key in keys:
                    pipeline.setbit(key, 0, 1)  # redis-py would take its reply of 0 for none
                replies = await pipeline.execute()
                await busy
                return replies

        self.assertEqual(asyncio.run(run()), [0] * 30)

    def test_a_pipeline_beside_a_frozen_node_hides_no_write(self) -> None:
        keys = [f"{self.key}{i}" for i in range(30)]

        async def run() -> list:
            stock = redis.asyncio.RedisCluster(host=HOST, port=self.rig.ports[0], protocol=3)
            async with regrid_redis.asyncio.exactly_once(stock) as client:
                client.connection_kwargs["connection_class"].nodes.timeout = 0.4  # once it knows the slots
                self.rig.cause("freeze 1")
                pipeline = client.pipeline()
                for key in keys:
                    pipeline.incr(key)
                try:
                    return await pipeline.execute(raise_on_error=False)
                except redis.RedisError as error:
                    await asyncio.sleep(1)  # for any part that goes on
                    return [error] * len(keys)

        results = asyncio.run(run())
        self.rig.cause("mend")
        for key, result in zip(keys, results, strict=True):
            if isinstance(result, Exception) and not regrid_redis.unknown_id(result):
                self.assertIsNone(self.client.get(key), result)

    def test_nothing_is_first_sent_after_its_deadline(self) -> None:
        client = self.connect(self.rig.ports[0], timeout=3)
        client.get(self.key)  # so that it has learned the commands, and sends the first write
        for node in range(3):
            self.rig.cause(f"freeze {node}")
        large = "x" * (40 << 10)  # so that each has a batch of its own
        first, second = client.pipeline(transaction=False).set(self.key, large).set(self.key, large).execute(raise_on_error=False)
        self.assertIsInstance(first, redis.ResponseError)
        self.assertIn("did not reach its register in time", str(second))

    def test_a_cluster_transaction_does_not_go_on_without_its_watch(self) -> None:
        client = self.enterContext(regrid_redis.exactly_once(redis.RedisCluster(HOST, self.rig.ports[0])))
        pipeline = client.pipeline(transaction=True)
        pipeline.watch(self.key, self.key)
        self.client.set(self.key, 5)
        client.disconnect_connection_pools()
        connection = pipeline._execution_strategy._transaction_connection
        with unittest.mock.patch.object(connection, "_connect", side_effect=ConnectionRefusedError):
            pipeline.multi()
            self.assertRaises(redis.WatchError, pipeline.set(self.key, 1000).execute)
        self.assertEqual(self.client.get(self.key), b"5")

    def test_an_asyncio_client_takes_a_long_line(self) -> None:
        async def run() -> bytes:
            async with regrid_redis.asyncio.exactly_once(redis.asyncio.Redis(host=HOST, port=self.rig.ports[0])) as client:
                return await client.eval("return redis.status_reply(string.rep('x', 100000))", 1, self.key)

        self.assertEqual(asyncio.run(run()), b"x" * 100000)

    def test_an_asyncio_cluster_may_begin_with_a_transaction(self) -> None:
        async def run() -> list:
            client = regrid_redis.asyncio.exactly_once(redis.asyncio.RedisCluster(host=HOST, port=self.rig.ports[0]))
            try:
                return await client.pipeline(transaction=True).incr(self.key).execute()
            finally:
                await client.aclose()

        self.assertEqual(asyncio.run(run()), [1])

    def test_an_asyncio_clusters_transaction_does_not_stop_the_loop_that_is_connecting(self) -> None:
        async def run() -> list:
            client = regrid_redis.asyncio.exactly_once(redis.asyncio.RedisCluster(host=HOST, port=self.rig.ports[0]), timeout=60)
            try:
                connecting = asyncio.create_task(client.incr(self.key + "other"))
                await asyncio.sleep(0)
                with unittest.mock.patch("threading.Thread.join", side_effect=AssertionError("it blocks the loop")):
                    transaction = client.pipeline(transaction=True).incr(self.key)
                return [await transaction.execute(), await connecting]
            finally:
                await client.aclose()

        self.assertEqual(asyncio.run(run()), [[1], 1])

    def test_an_asyncio_clusters_transaction_may_watch_after_it_has_queued(self) -> None:
        async def run() -> list:
            stock = redis.asyncio.RedisCluster(host=HOST, port=self.rig.ports[0])
            async with regrid_redis.asyncio.exactly_once(stock, timeout=60) as client:
                pipeline = client.pipeline(transaction=True).incr("{a}" + self.key)
                await pipeline.watch("{a}" + self.key)
                return await pipeline.execute()

        self.assertEqual(asyncio.run(run()), [1])

    def test_a_cancelled_watch_leaves_no_guard_in_the_pool(self) -> None:
        async def run() -> list:
            async with regrid_redis.asyncio.exactly_once(redis.asyncio.Redis(host=HOST, port=self.rig.ports[0])) as client:
                await client.ping()
                parser = client.connection_pool._available_connections[0]._parser
                read = type(parser).read_response

                async def cancelled(*args: object, **options: object) -> None:
                    await read(*args, **options)
                    raise asyncio.CancelledError

                with (
                    unittest.mock.patch.object(type(parser), "read_response", cancelled),
                    self.assertRaises(asyncio.CancelledError),
                ):
                    async with client.pipeline() as pipeline:
                        await pipeline.watch(self.key + "other")
                return await client.pipeline().incr(self.key).execute()

        self.assertEqual(asyncio.run(run()), [1])

    def test_an_asyncio_cluster_closes_under_its_writes(self) -> None:
        direct = self.connect(self.rig.ports[2])

        async def run() -> list:
            client = regrid_redis.asyncio.exactly_once(redis.asyncio.RedisCluster(host=HOST, port=self.rig.proxy), timeout=30)
            await client.initialize()
            self.rig.cause("deafen")
            writes = asyncio.gather(*(client.incr(self.key) for _ in range(5)), return_exceptions=True)
            while direct.get(self.key) != b"5" and not writes.done():
                await asyncio.sleep(0.01)
            await client.aclose()
            try:
                return await writes
            finally:
                await client.aclose()

        self.assertCountEqual(asyncio.run(run()), [1, 2, 3, 4, 5])

    def test_a_lease_is_renewed_after_a_cluster_client_found_no_node(self) -> None:
        renewals = []

        send_apart = regrid_redis._waiting.BlockingWait.send_apart

        async def send(own: object, *words: object) -> object:
            if words[0] == "LEASE.RENEW":
                renewals.append(words)
                if len(renewals) == 1:
                    raise redis.exceptions.RedisClusterException("Redis Cluster cannot be connected")
            return await send_apart(own, *words)

        with unittest.mock.patch.object(regrid_redis._waiting.BlockingWait, "send_apart", send):
            block = regrid_redis.Registers(self.client).lease(self.key, "me", 9)
            with block as lease:
                while len(renewals) < 2 and lease.remaining() > 0:
                    time.sleep(0.01)
        self.assertGreater(len(renewals), 1)

    def test_no_retry_setting_sends_a_write_again(self) -> None:
        def settings(kind: type) -> dict:
            return {"host": HOST, "port": self.rig.ports[0], "retry": kind(redis.backoff.NoBackoff(), 2, (redis.RedisError,))}

        def failing(client: redis.Redis, key: str, transaction: bool) -> redis.client.Pipeline:
            """Its write runs, and then it raises, as it does at an UNKNOWN."""
            return client.pipeline(transaction=transaction).incr(key).get(key)

        def refuse(*_: object, **_options: object) -> None:
            raise redis.ResponseError("UNKNOWN")

        async def run(kind: type, key: str, transaction: bool) -> None:
            stock = kind(**settings(redis.asyncio.retry.Retry), retry_on_error=[redis.ResponseError])
            async with regrid_redis.asyncio.exactly_once(stock) as client:
                client.set_response_callback("GET", refuse)
                await failing(client, key, transaction).execute()

        for kind in redis.Redis, redis.RedisCluster, redis.asyncio.Redis, redis.asyncio.RedisCluster:
            for transaction in False, True:
                with self.subTest(kind=kind, transaction=transaction):
                    key = uuid.uuid4().hex
                    with self.assertRaisesRegex(redis.ResponseError, "UNKNOWN"):
                        if "asyncio" in kind.__module__:
                            asyncio.run(run(kind, key, transaction))
                        else:
                            client = self.enterContext(regrid_redis.exactly_once(kind(**settings(redis.retry.Retry))))
                            client.set_response_callback("GET", refuse)
                            client.cluster_response_callbacks = {"GET": refuse}
                            failing(client, key, transaction).execute()
                    self.assertEqual(self.client.get(key), b"1")

    def test_an_alarm_that_raises_an_os_error_sends_no_write_again(self) -> None:
        def alarm_after(owner: type, name: str, kind: type) -> object:
            method, alarms = getattr(owner, name), iter([True])

            def interrupted(*args: object, **options: object) -> object:
                result = method(*args, **options)
                if reader.get(key) == b"1" and next(alarms, False):
                    raise kind("too slow")
                return result

            return unittest.mock.patch.object(owner, name, interrupted)

        reader = self.enterContext(redis.Redis(HOST, self.rig.ports[2]))
        for sort in redis.Redis, redis.RedisCluster:
            client = self.enterContext(regrid_redis.exactly_once(sort(HOST, self.rig.ports[0]), timeout=60))
            for place in (regrid_redis._blocking._GridSocket, "recv"), (regrid_redis._blocking._Diverted, "read_response"):
                for kind in TimeoutError, InterruptedError, OSError:
                    for transaction in None, False, True:
                        with self.subTest(sort=sort, place=place, kind=kind, transaction=transaction):
                            key = uuid.uuid4().hex
                            with alarm_after(*place, kind), self.assertRaisesRegex(kind, "too slow"):
                                if transaction is None:
                                    client.incr(key)
                                else:
                                    client.pipeline(transaction=transaction).incr(key).execute()
                            self.assertEqual(client.get(key), b"1")

    def test_an_id_of_any_bytes_is_resolved_by_its_error(self) -> None:
        client = self.connect(self.rig.ports[0], timeout=30)
        own = b"\xe1\x90\xff:%d" % (time.time_ns() // 1000)
        with self.assertRaises(redis.ResponseError) as caught:
            client.execute_command("ONCE", own, "EVALSHA", "0" * 40, 1, self.key)
        self.assertEqual(regrid_redis.unknown_id(caught.exception), own)
        client.execute_command("ONCE", own, "INCR", self.key)
        for name in caught.exception, own:
            self.assertEqual(regrid_redis.Registers(client).resolve(self.key, name), (True, 1))

    def test_a_pipeline_with_no_connection_leaves_the_callers_id_in_doubt(self) -> None:
        own = f"till:{time.time_ns() // 1000}"

        async def run() -> list:
            async with regrid_redis.asyncio.exactly_once(
                redis.asyncio.RedisCluster(HOST, self.rig.ports[0]), timeout=30
            ) as client:
                pipeline = client.pipeline().execute_command("ONCE", own, "INCR", self.key).incr(self.key)
                with unittest.mock.patch.object(
                    redis.asyncio.cluster.ClusterNode, "execute_pipeline", side_effect=redis.ConnectionError
                ):
                    return await pipeline.execute(raise_on_error=False)

        repeat, plain = asyncio.run(run())
        self.assertEqual(regrid_redis.unknown_id(repeat), own)
        self.assertRegex(str(plain), "^TRYAGAIN")

    def test_so_does_any_other_error_of_redis_pys_own(self) -> None:
        own = f"tïll:{time.time_ns() // 1000}"
        wrapped = regrid_redis.exactly_once(redis.Redis(HOST, self.rig.ports[0], max_connections=1, encoding="latin-1"))
        on_its_pool, stock = (
            redis.Redis(connection_pool=wrapped.connection_pool),
            redis.Redis(HOST, self.rig.ports[0], max_connections=1),
        )
        with wrapped.client(), stock.client():  # which take the only connections
            repeat, plain = (
                on_its_pool.pipeline(transaction=False)
                .execute_command("once", own, "INCR", self.key)
                .incr(self.key)
                .execute(False)
            )
            self.assertEqual(regrid_redis.unknown_id(repeat), own.encode("latin-1"))
            self.assertIsInstance(plain, redis.ConnectionError)
            with self.assertRaisesRegex(redis.ResponseError, "^UNKNOWN.*MaxConnectionsError"):
                on_its_pool.pipeline(transaction=False).incr(self.key).execute_command("ONCE", own, "INCR", self.key).execute()
            self.assertRaises(redis.ConnectionError, stock.execute_command, "ONCE", own, "INCR", self.key)

    def test_a_cluster_pipeline_that_runs_in_part_gives_each_result(self) -> None:
        client = self.enterContext(regrid_redis.exactly_once(redis.RedisCluster(HOST, self.rig.ports[0]), timeout=30))
        client.incr(self.key)
        send, writes = regrid_redis._blocking._GridSocket.sendall, []

        def send_only_the_second(socket: object, data: bytes) -> None:
            writes.append(b"INCR" in data)
            if sum(writes) > 2 or (sum(writes) == 1 and writes[-1]):
                raise ConnectionError("the connection was closed")
            send(socket, data)

        with unittest.mock.patch.object(regrid_redis._blocking._GridSocket, "sendall", send_only_the_second):
            ran, refused = client.pipeline().incr(self.key).incr(self.key).execute(raise_on_error=False)
        self.assertEqual((ran, client.get(self.key)), (2, b"2"))
        self.assertIsInstance(refused, redis.ConnectionError)

    def test_another_threads_disconnect_does_not_reach_a_later_call(self) -> None:
        """Its steps are held up until the call has a reply, or is seen to wait for them."""
        client = self.enterContext(
            regrid_redis.exactly_once(redis.Redis(HOST, self.rig.ports[0], single_connection_client=True), timeout=30)
        )
        connection, closing, replied = client.connection, threading.Event(), threading.Event()
        finish = connection._parser.on_disconnect

        def on_disconnect() -> None:
            if threading.current_thread() is closer:
                closing.set()
                replied.wait(1)
            finish()

        def let_it_finish(reply: int) -> int:
            replied.set()
            closer.join()
            return reply

        closer, connection._parser.on_disconnect = threading.Thread(target=connection.disconnect), on_disconnect
        closer.start()
        closing.wait()
        connection.send_packed_command(connection.pack_commands([("INCR", self.key)] * 2))
        self.assertEqual([let_it_finish(connection.read_response()) for _ in range(2)], [1, 2])

    def test_an_unknown_write_is_not_retried(self) -> None:
        stock = redis.Redis(HOST, self.rig.proxy, retry_on_error=[redis.ResponseError])
        client = self.enterContext(regrid_redis.exactly_once(stock))
        client.ping()
        judge, outcomes = regrid_redis._call.Call.judge, iter([True])

        def lose(call: regrid_redis._call.Call, replies: list) -> None:
            if call.id and not replies[-1].startswith(b"-") and next(outcomes, False):
                return call.give_up("CLUSTERDOWN")
            return judge(call, replies)

        with unittest.mock.patch.object(regrid_redis._call.Call, "judge", lose):
            self.assertRaisesRegex(redis.ResponseError, "UNKNOWN", client.incr, self.key)
        self.assertEqual(self.client.get(self.key), b"1")

    def test_a_pipeline_that_raises_between_replies_leaves_the_pool_whole(self) -> None:
        self.client.set_response_callback("GET", int)
        self.assertRaises(TypeError, self.client.pipeline(transaction=False).get(self.key).get(self.key).execute)
        with ThreadPoolExecutor(1) as other:
            self.assertEqual(other.submit(self.client.incr, self.key).result(), 1)

        async def run(protocol: int) -> int:
            stock = redis.asyncio.Redis(host=HOST, port=self.rig.ports[0], protocol=protocol)
            async with regrid_redis.asyncio.exactly_once(stock) as client:
                client.set_response_callback("GET", int)
                with self.assertRaises(TypeError):
                    await client.pipeline(transaction=False).get(self.key + "absent").get(self.key).execute()
                return await asyncio.create_task(client.incr(self.key))

        self.assertEqual([asyncio.run(run(2)), asyncio.run(run(3))], [2, 3])

    def test_a_call_that_is_interrupted_before_its_read_leaves_no_reply_behind(self) -> None:
        client = self.enterContext(regrid_redis.exactly_once(redis.Redis(HOST, self.rig.ports[0], protocol=3)))
        client.set(self.key, 5)
        with unittest.mock.patch.object(redis.connection.AbstractConnection, "read_response", side_effect=KeyboardInterrupt):
            self.assertRaises(KeyboardInterrupt, client.get, self.key)
        self.assertEqual(client.incr(self.key), 6)

    def test_a_retry_may_name_its_errors_in_any_form(self) -> None:
        for errors in redis.ConnectionError, [redis.ConnectionError]:
            retry = redis.retry.Retry(redis.backoff.NoBackoff(), 2, errors)
            with regrid_redis.exactly_once(redis.Redis(HOST, self.rig.ports[0], retry=retry)) as client:
                self.assertTrue(client.set(self.key, 1))

    def test_a_cluster_client_watches_though_nodes_list_no_keys_for_it(self) -> None:
        keyless = {"first_key_pos": 0, "last_key_pos": 0, "step_count": 0}
        client = self.enterContext(regrid_redis.exactly_once(redis.RedisCluster(HOST, self.rig.ports[0])))
        client.commands_parser.commands["watch"].update(keyless)
        with client.pipeline(transaction=True) as pipeline:
            pipeline.watch(self.key)
            self.client.incr(self.key)
            pipeline.multi()
            self.assertRaises(redis.WatchError, pipeline.incr(self.key).execute)

        async def run() -> list:
            async with regrid_redis.asyncio.exactly_once(redis.asyncio.RedisCluster(host=HOST, port=self.rig.ports[0])) as client:
                client.commands_parser.commands["watch"].update(keyless)
                async with client.pipeline(transaction=True) as pipeline:
                    await pipeline.watch(self.key)
                    pipeline.multi()
                    return await pipeline.incr(self.key).execute()

        self.assertEqual(asyncio.run(run()), [2])

    def test_a_loop_may_refuse_writes_to_a_closed_transport_as_uvloop_does(self) -> None:
        async def run() -> int:
            async with regrid_redis.asyncio.exactly_once(redis.asyncio.Redis(host=HOST, port=self.rig.ports[0])) as client:
                await client.ping()
                transport = client.connection_pool._available_connections[0]._channel._link.wire._writer.transport
                transport.abort()
                transport.write = unittest.mock.Mock(side_effect=RuntimeError("the handler is closed"))
                return await client.incr(self.key)

        self.assertEqual(asyncio.run(run()), 1)

    def test_a_subscriber_that_polls_seldom_leaves_a_dead_node(self) -> None:
        writer = self.connect(self.rig.ports[2], timeout=60)
        subscription = self.enterContext(self.connect(self.rig.ports[0], timeout=60).pubsub())
        subscription.subscribe(self.key)
        self.assertEqual([subscription.get_message(timeout=60)["type"] for _ in range(2)], ["subscribe", "message"])
        self.rig.cause("kill 0")
        writer.set(self.key, "new")
        time.sleep(1)  # the caller is away
        self.assertRegex(subscription.get_message()["data"], b" new$")

    def test_other_commands_and_modes(self) -> None:
        self.assertIn(self.client.acl_whoami(), ("default", b"default"))
        self.assertRaisesRegex(TypeError, "Unix sockets", regrid_redis.exactly_once, redis.Redis(unix_socket_path="regrid.sock"))
        self.assertRaisesRegex(TypeError, "Sentinel", regrid_redis.exactly_once, redis.Sentinel([]).master_for("main"))

    def test_a_step_of_the_wall_clock_changes_nothing(self) -> None:
        with unittest.mock.patch("time.time_ns", return_value=time.time_ns() + 3600 * 10**9):
            self.assertEqual(self.client.incr(self.key), 1)
            self.assertEqual(self.connect(self.rig.ports[0]).incr(self.key), 2)
        self.assertEqual(self.client.incr(self.key), 3)

    def test_a_client_that_was_in_use_and_large_pipelines(self) -> None:
        client = self.enterContext(redis.Redis(HOST, self.rig.ports[0], single_connection_client=True))
        self.assertRaisesRegex(redis.ResponseError, "requires an id", client.incr, self.key)
        large = b"x" * (1 << 20)
        self.assertTrue(regrid_redis.exactly_once(client).set(self.key, large))
        pipeline = client.pipeline(transaction=False).getdel(self.key)
        for _ in range(3000):
            pipeline.incr(self.key)
        self.assertEqual(pipeline.execute(), [large, *range(1, 3001)])


if __name__ == "__main__":
    unittest.main()
