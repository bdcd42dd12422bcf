"""Tests what ../suite cannot see of the package's leases and subscribers. ../run.sh runs it."""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import threading
import time
import unittest
import unittest.mock
import uuid

import redis
import redis.asyncio
import regrid_redis
import regrid_redis.asyncio


def await_a_renewal(lease: regrid_redis.Lease) -> None:
    least = lease.remaining()
    while 0 < (left := lease.remaining()) <= least:
        least = left
        time.sleep(0.01)


class LeasesAndSubscribers(unittest.TestCase):
    def setUp(self) -> None:
        self.key = str(uuid.uuid4())
        self.client = self.enterContext(
            regrid_redis.exactly_once(redis.Redis("127.0.0.1", int(os.environ["OPEN_PORT"])), timeout=60)
        )

    def test_a_lease_runs_out_while_the_machine_is_suspended(self) -> None:
        stopped = time.monotonic()
        lease = regrid_redis.Registers(self.client).acquire(self.key, "me", 0.2)
        with unittest.mock.patch("time.monotonic", return_value=stopped):
            time.sleep(0.2)
            self.assertEqual(lease.remaining(), 0)

    def test_a_wait_has_the_login_that_the_program_made(self) -> None:
        secure = {"ssl": True, "ssl_ca_certs": os.environ["SECURE_CA"], "single_connection_client": True}
        secure["password"] = os.environ["SECURE_PASSWORD"]
        client = self.enterContext(
            regrid_redis.exactly_once(redis.Redis("127.0.0.1", int(os.environ["SECURE_PORT"]), **secure), timeout=60)
        )
        client.connection_pool.connection_kwargs["password"] = "retired"
        client.auth(os.environ["SECURE_PASSWORD"])
        client.set(self.key, 1)
        self.assertEqual(regrid_redis.Registers(client).wait(self.key, 0, 60).value, b"1")

    def test_the_time_for_which_a_silent_node_is_heard_out_counts(self) -> None:
        link, now = unittest.mock.AsyncMock(openings=0, hear_until=0), [100.0]
        link.broke = unittest.mock.Mock(return_value="CLUSTERDOWN")

        def silence(patience: float) -> None:
            now[0] = max(now[0] + patience, link.hear_until)
            raise regrid_redis._trouble.Silence

        link.receive.side_effect = silence
        with unittest.mock.patch("time.monotonic", lambda: now[0]):
            subscriber = regrid_redis._subscriber.Subscriber(
                link, unittest.mock.Mock(), 5, regrid_redis._mirrors.Mirrors(), regrid_redis._streams.Streams()
            )
            subscriber._keys[b""][b"key"], subscriber._served_at, subscriber._due = None, 100, 100.75
            while not regrid_redis._link.run_blocking(subscriber.listen(0.05, lambda: True)):
                self.assertLess(now[0], 106)
        self.assertLess(now[0], 106)

    def test_a_block_leaves_its_clients_connections_to_the_programs_threads(self) -> None:
        """A single connection has no lock before redis-py 5.3."""
        users, send = set(), self.client.execute_command

        def note(*words: object) -> object:
            users.add(threading.get_ident())
            return send(*words)

        with unittest.mock.patch.object(self.client, "execute_command", note):
            registers = regrid_redis.Registers(self.client)
            with registers.lease(self.key, "me", 9) as lease:
                least = lease.remaining()
                while 0 < (left := lease.remaining()) <= least:
                    least = left
                    time.sleep(0.01)
                with self.assertRaises(TimeoutError), registers.lease(self.key, "other", 9, wait=0.1):
                    pass
        self.assertEqual(users, {threading.get_ident()})

    def test_waiters_that_wake_together_need_no_pooled_connection(self) -> None:
        async def run() -> None:
            client = redis.asyncio.Redis(host="127.0.0.1", port=int(os.environ["OPEN_PORT"]), max_connections=2)
            registers = regrid_redis.asyncio.Registers(regrid_redis.asyncio.exactly_once(client, timeout=60))
            first, asked, send = await registers.acquire(self.key, "first", 600), asyncio.Queue(), client.execute_command

            async def note(*words: object) -> object:
                reply = await send(*words)
                asked.put_nowait(words)
                return reply

            async def wait() -> None:
                async with registers.lease(self.key, "waiter", 600):
                    pass

            client.execute_command = note
            async with client, asyncio.TaskGroup() as waiters:
                for _ in range(10):
                    waiters.create_task(wait())
                    await asked.get()
                await first.release()

        asyncio.run(run())

    def test_a_forked_child_leaves_the_lease_to_its_parent(self) -> None:
        registers, child = regrid_redis.Registers(self.client), None
        try:
            with registers.lease(self.key, "parent", 600):
                if (child := os.fork()) == 0:
                    raise SystemExit
                os.waitpid(child, 0)
                self.assertIsNone(registers.acquire(self.key, "other", 600))
        finally:
            if child == 0:
                os._exit(0)

    def test_a_forked_child_sees_that_its_parent_has_released(self) -> None:
        fork = multiprocessing.get_context("fork")
        ours, its = fork.Pipe()

        def report() -> None:
            while its.recv():
                its.send((lease.remaining() > 0, other.remaining() > 0))

        other = regrid_redis.Registers(self.client).acquire(f"{self.key}:other", "parent", 600)
        with regrid_redis.Registers(self.client).lease(self.key, "parent", 600) as lease:
            (child := fork.Process(target=report)).start()
            self.addCleanup(child.join)
            self.addCleanup(ours.send, False)
            ours.send(True)
            self.assertEqual(ours.recv(), (True, True))
        ours.send(True)
        self.assertEqual(ours.recv(), (False, True))

    def test_a_block_is_released_though_the_pool_is_full(self) -> None:
        stock = redis.Redis("127.0.0.1", int(os.environ["OPEN_PORT"]), max_connections=1)
        client = self.enterContext(regrid_redis.exactly_once(stock, timeout=60))
        with regrid_redis.Registers(client).lease(self.key, "me", 600):
            self.enterContext(client.pubsub()).subscribe(f"{self.key}:other")
        self.assertEqual(self.client.exists(self.key), 0)

    def test_a_lease_is_kept_while_its_release_waits(self) -> None:
        send = self.client.execute_command

        def wait_for_a_renewal(*words: object) -> object:
            least = float("inf")
            while words[0] == "LEASE.RELEASE" and 0 < (left := lease._hold._left()) <= least:
                least = left
                time.sleep(0.01)
            if words[0] == "LEASE.RELEASE":
                self.assertEqual((left > 0, lease.remaining()), (True, 0))
            return send(*words)

        self.enterContext(unittest.mock.patch.object(self.client, "execute_command", wait_for_a_renewal))
        with regrid_redis.Registers(self.client).lease(self.key, "me", 9) as lease:
            pass

    def test_a_lease_is_not_kept_for_a_release_that_waits_for_ever(self) -> None:
        send = self.client.execute_command

        def wait_for_the_end(*words: object) -> object:
            until = time.monotonic() + 60
            while words[0] == "LEASE.RELEASE" and send("EXISTS", self.key) and time.monotonic() < until:
                time.sleep(0.05)
            return send(*words)

        self.enterContext(unittest.mock.patch.object(self.client, "execute_command", wait_for_the_end))
        with self.assertRaises(regrid_redis.LeaseLost), regrid_redis.Registers(self.client).lease(self.key, "me", 3):
            pass

    def test_a_stock_cluster_client_renews_though_the_first_node_is_gone(self) -> None:
        def to_a_dead_node(kind: type) -> object:
            connection = unittest.mock.create_autospec(kind, instance=True)
            connection.send_command.side_effect = redis.ConnectionError
            return unittest.mock.patch("regrid_redis._waiting._connection_like", return_value=connection)

        async def run() -> None:
            client = redis.asyncio.RedisCluster(*address)
            async with client, regrid_redis.asyncio.Registers(client).lease(self.key, "me", 9) as lease:
                await asyncio.to_thread(await_a_renewal, lease)

        address = "127.0.0.1", int(os.environ["OPEN_PORT"])
        with to_a_dead_node(redis.asyncio.Connection):
            asyncio.run(run())
        client = self.enterContext(redis.RedisCluster(*address))
        with to_a_dead_node(redis.Connection), regrid_redis.Registers(client).lease(self.key, "me", 9) as lease:
            await_a_renewal(lease)

    def test_blocks_leave_the_program_half_of_its_files(self) -> None:
        def files() -> int:
            return len(os.listdir("/proc/self/fd"))

        async def run() -> None:
            pool = redis.asyncio.BlockingConnectionPool(host="127.0.0.1", port=int(os.environ["OPEN_PORT"]), max_connections=2)
            async with contextlib.AsyncExitStack() as stack:
                stock = redis.asyncio.Redis.from_pool(pool)
                client = await stack.enter_async_context(regrid_redis.asyncio.exactly_once(stock, timeout=60))
                registers = regrid_redis.asyncio.Registers(client)
                leases = [await stack.enter_async_context(registers.lease(f"{self.key}:{n}", "me", 12)) for n in range(40)]
                gc.collect()
                before = files()
                await asyncio.to_thread(await_a_renewal, leases[-1])
                self.assertLess(files(), before + 20)

        with unittest.mock.patch("os.sysconf", return_value=10):
            asyncio.run(run())

    def test_a_block_releases_its_lease_however_often_it_is_cancelled(self) -> None:
        async def work(inside: asyncio.Event) -> None:
            stock = redis.asyncio.Redis(host="127.0.0.1", port=int(os.environ["OPEN_PORT"]))
            client = regrid_redis.asyncio.exactly_once(stock, timeout=60)
            async with client, regrid_redis.asyncio.Registers(client).lease(self.key, "me", 600):
                await client.connection_pool.disconnect()  # as a cancelled command does, so the release must wait to connect
                inside.set()
                await asyncio.Event().wait()

        async def run() -> bool:
            task = asyncio.create_task(work(inside := asyncio.Event()))
            await inside.wait()
            while task.cancel():  # at each of its waits, as in a cancelled scope of anyio
                await asyncio.sleep(0)
            return task.cancelled()

        with unittest.mock.patch("regrid_redis._waiting._TIDY_PATIENCE", 60):
            self.assertTrue(asyncio.run(run()))
        self.assertEqual(self.client.exists(self.key), 0)

    def test_a_block_that_gets_no_thread_releases_its_lease(self) -> None:
        registers = regrid_redis.Registers(self.client)
        with unittest.mock.patch("regrid_redis._waiting.threading", wraps=threading) as threads:
            threads.Thread.side_effect = RuntimeError("no more threads")
            with self.assertRaises(RuntimeError), registers.lease(self.key, "me", 600):
                pass
        self.assertEqual(self.client.exists(self.key), 0)

    def test_a_slow_subscriber_skips_to_the_newest(self) -> None:
        def write() -> None:
            for value in range(101):
                self.client.set(self.key, value)

        async def run() -> int:
            stock = redis.asyncio.Redis(host="127.0.0.1", port=int(os.environ["OPEN_PORT"]))
            async with regrid_redis.asyncio.exactly_once(stock, timeout=60) as client, client.pubsub() as subscription:
                await subscription.subscribe(self.key)
                news, heard = subscription.listen(), 0
                await anext(news), await anext(news)
                await asyncio.to_thread(write)
                while not (await anext(news))["data"].endswith(b" 100"):
                    heard += 1
                    await asyncio.sleep(0.02)
                return heard

        self.assertLess(asyncio.run(run()), 20)
        self.client.delete(self.key)
        subscription = self.enterContext(self.client.pubsub())
        subscription.subscribe(self.key)
        news, heard = subscription.listen(), 0
        next(news), next(news)
        write()
        while not next(news)["data"].endswith(b" 100"):
            heard += 1
            time.sleep(0.02)
        self.assertLess(heard, 20)

    def test_an_asyncio_poller_ends_on_the_newest(self) -> None:
        async def run() -> bytes:
            stock = redis.asyncio.Redis(host="127.0.0.1", port=int(os.environ["OPEN_PORT"]))
            async with regrid_redis.asyncio.exactly_once(stock, timeout=60) as client, client.pubsub() as subscription:
                await subscription.subscribe(self.key)  # and its confirmation stays unread
                stream, subscriber = subscription.connection._reader, subscription.connection._channel._subscriber
                while not stream._buffer:
                    await asyncio.sleep(0.01)
                await client.set(self.key, "newest")
                while b"newest" not in bytes(stream._buffer) and "newest" not in str(subscriber._news):
                    await asyncio.sleep(0.01)
                while message := await subscription.get_message():
                    last = message["data"]
                return last

        self.assertIn("newest", str(asyncio.run(run())))

    def test_the_present_state_follows_a_second_confirmation(self) -> None:
        subscription = self.enterContext(self.client.pubsub())
        subscription.subscribe(self.key)
        news = subscription.listen()
        self.assertEqual([next(news)["type"], next(news)["type"]], ["subscribe", "message"])
        for value in range(4):
            self.client.set(self.key, value)
            time.sleep(0.05)  # so that each makes a message
        subscription.subscribe(self.key)
        while next(news)["type"] != "subscribe":
            pass
        self.assertEqual(next(news)["data"].split()[1], b"3")
