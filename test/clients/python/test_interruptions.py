"""Tests what a signal's handler or a cancellation leaves behind. ../run.sh runs it."""

import asyncio
import functools
import itertools
import signal
import socket
import sys
import threading
import unittest
import unittest.mock
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import redis
import redis.asyncio
import regrid_redis
import regrid_redis.asyncio
from test_package import HOST, Rig

TIMEOUT = 60


class Interrupt(BaseException):
    """What a handler raises."""


def interrupt(run: Callable[[], object], step: int) -> bool:
    """Raise as a handler would, at that call of a function, and tell whether there were so many."""
    steps = itertools.count()

    def trace(*_: object) -> None:
        if next(steps) == step:
            raise Interrupt

    with suppress(Interrupt):
        sys.settrace(trace)
        try:
            run()
        finally:
            sys.settrace(None)
    return next(steps) > step


def each_step(run: Callable[[], object], prepare: Callable[[], object]) -> Iterator[int]:
    """Run it again and again, and interrupt it one step later each time."""
    for step in itertools.count():
        prepare()
        if not interrupt(run, step):
            return
        yield step


@contextmanager
def alarm_in(owner: type, name: str, handler: Callable[..., None]) -> Iterator[None]:
    """Have a real signal land in the next call of a method."""
    method, signals = getattr(owner, name), [signal.SIGUSR1]

    def signalled(*args: object, **options: object) -> object:
        if signals and threading.get_ident() == threading.main_thread().ident:  # and not in a scout
            signal.raise_signal(signals.pop())
        return method(*args, **options)

    before = signal.signal(signal.SIGUSR1, handler)
    try:
        with unittest.mock.patch.object(owner, name, signalled):
            yield
    finally:
        signal.signal(signal.SIGUSR1, before)


def too_slow(*_: object) -> None:
    raise TimeoutError("too slow")


def too_slow_without_arguments(number: int, frame: object) -> None:
    del number, frame
    raise TimeoutError("too slow")


def raising(error: type, _number: int, _frame: object) -> None:
    raise error("too slow")


class Interruptions(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.rig = Rig()
        cls.addClassCleanup(cls.rig.stop)

    def setUp(self) -> None:
        self.key = uuid.uuid4().hex
        self.enterContext(unittest.mock.patch("sys.unraisablehook", id))  # for what lands in a finalizer
        self.other = self.connect()

    def connect(self, kind: type = redis.Redis, **options: object) -> redis.Redis:
        return self.enterContext(regrid_redis.exactly_once(kind(HOST, self.rig.ports[0], **options), timeout=TIMEOUT))

    def connect_async(self, kind: type = redis.asyncio.Redis, **options: object) -> redis.asyncio.Redis:
        return regrid_redis.asyncio.exactly_once(kind(host=HOST, port=self.rig.ports[0], **options), timeout=TIMEOUT)

    def test_the_next_call_gets_its_own_reply(self) -> None:
        key = self.key
        self.other.set(key, "abc")
        clients = {
            "pool": self.connect(protocol=3),
            "single": self.connect(single_connection_client=True),
            "client()": self.enterContext(self.other.client()),
            "on its pool": self.enterContext(
                redis.Redis(connection_pool=self.other.connection_pool, single_connection_client=True)
            ),
            "pipeline": self.enterContext(self.other.pipeline()),
            "cluster pipeline": self.enterContext(self.connect(redis.RedisCluster).pipeline(transaction=True)),
        }
        for name, client in clients.items():
            with self.subTest(name):
                if "pipeline" in name:
                    client.watch(key)
                for step in each_step(functools.partial(client.get, key), functools.partial(client.exists, key)):
                    self.assertEqual(client.strlen(key), 3, step)

    def test_so_it_does_if_the_cleaning_up_is_interrupted_too(self) -> None:
        self.other.set(self.key, "abc")
        large = "x" * 10_000  # which redis-py writes in pieces
        for single in False, True:
            client = self.connect(single_connection_client=single, protocol=3)
            client.ping()
            for owner in regrid_redis._blocking._Diverted, redis.connection.AbstractConnection:
                with self.subTest(single=single, owner=owner):
                    for step in itertools.count():
                        with unittest.mock.patch.object(owner, "disconnect", side_effect=Interrupt):
                            if not interrupt(functools.partial(client.echo, large), step):
                                break
                        self.assertEqual(client.strlen(self.key), 3, step)

    def test_the_next_call_of_a_task_gets_its_own_reply(self) -> None:
        async def run(client: redis.asyncio.Redis) -> int:
            async with client:
                await client.set(self.key, "abc")
                unread = unittest.mock.patch.object(regrid_redis._nonblocking._Diverted, "read_response", side_effect=Interrupt)
                with unread, self.assertRaises(Interrupt):
                    await client.get(self.key)
                return await client.strlen(self.key)

        for client in self.connect_async(single_connection_client=True), self.connect_async(redis.asyncio.RedisCluster):
            with self.subTest(client):
                self.assertEqual(asyncio.run(run(client)), 3)

    def test_a_transaction_never_runs_without_its_guard(self) -> None:
        for kind in redis.Redis, redis.RedisCluster:
            client, pipelines = self.connect(kind), []

            def prepare(client: redis.Redis = client, pipelines: list = pipelines) -> None:
                pipelines[:] = [client.pipeline(transaction=True)]
                pipelines[0].watch(self.key)
                self.other.set(self.key, "newer")
                pipelines[0].multi()
                pipelines[0].set(self.key, "stale")

            def commit(pipelines: list = pipelines) -> None:
                with suppress(redis.WatchError):
                    pipelines[0].execute()

            with self.subTest(kind):
                for step in each_step(commit, prepare):
                    self.assertEqual(self.other.get(self.key), b"newer", step)
                    pipelines[0].reset()

    def test_an_alarm_as_a_transaction_ends_leaves_no_guard_in_the_pool(self) -> None:
        client = self.connect(redis.RedisCluster)
        pipeline = client.pipeline(transaction=True)
        pipeline.watch(self.key)
        self.other.set(self.key, "newer")
        with alarm_in(regrid_redis._blocking._Diverted, "send_command", too_slow):
            pipeline.reset()
        self.assertEqual(client.pipeline(transaction=True).append(self.key, "!").execute(), [6])

    def test_a_program_may_send_ahead_on_a_connection(self) -> None:
        pool = self.other.connection_pool
        connection = pool.get_connection()
        self.addCleanup(pool.release, connection)
        connection.send_command("WATCH", self.key)
        connection.read_response()
        self.other.set(self.key, 5)
        for command in ["MULTI"], ["SET", self.key, 0], ["EXEC"], ["UNWATCH"], ["INCR", self.key]:
            connection.send_command(*command)
        self.assertEqual([connection.read_response() for _ in range(5)], [b"OK", b"QUEUED", None, b"OK", 6])

    def test_an_alarm_in_a_wait_reaches_the_caller(self) -> None:
        for handler in too_slow, too_slow_without_arguments, functools.partial(raising, ConnectionError):
            for place in "connect", "sendall", "recv":
                with self.subTest(handler=handler, place=place):
                    client = self.connect()
                    if place != "connect":
                        client.ping()
                    with alarm_in(socket.socket, place, handler), self.assertRaisesRegex(OSError, "too slow"):
                        client.incr(self.key)
                    self.assertEqual(client.echo("next"), b"next")

    def test_so_does_one_in_a_send_or_in_the_pools_check(self) -> None:
        channel, client = regrid_redis._channel.Channel, self.connect()
        for place in "accept", "hand_out":
            with self.subTest(place):
                client.ping()
                with alarm_in(channel, place, too_slow), self.assertRaisesRegex(TimeoutError, "too slow"):
                    client.incr(self.key)
        with client.pipeline() as pipeline:
            pipeline.watch(self.key)
            pipeline.multi()
            with alarm_in(channel, "accept", too_slow), self.assertRaisesRegex(TimeoutError, "too slow"):
                pipeline.incr(self.key).execute()
        try:  # an alarm that the program is handling must not come again
            with alarm_in(channel, "accept", too_slow):
                client.incr(self.key)
        except TimeoutError:
            self.assertEqual(client.incr(self.key), 1)

    def test_so_does_one_in_a_close(self) -> None:
        client = self.connect()
        client.ping()
        with alarm_in(regrid_redis._channel.Channel, "close", too_slow), self.assertRaisesRegex(TimeoutError, "too slow"):
            client.connection_pool.disconnect()
        self.assertEqual(client.incr(self.key), 1)

    def test_a_handler_that_closes_the_client_lets_its_call_finish(self) -> None:
        for kind, close in (redis.Redis, redis.Redis.close), (redis.RedisCluster, redis.RedisCluster.disconnect_connection_pools):
            client, key = self.connect(kind), uuid.uuid4().hex
            client.set(key, 0)
            pipeline = client.pipeline(transaction=False).incr(key).incr(key)
            with self.subTest(kind), alarm_in(socket.socket, "recv", lambda *_, close=close, client=client: close(client)):
                self.assertEqual(pipeline.execute(), [1, 2])
                self.assertEqual(client.get(key), b"2")

    def test_a_call_that_closes_its_own_connection_is_not_sent_again(self) -> None:
        read = redis._parsers._RESP2Parser.read_response

        def read_as_hiredis(parser: redis._parsers._RESP2Parser, **options: object) -> object:
            if parser._buffer is None:
                raise redis.ConnectionError("Connection closed by server.")
            return read(parser, **options)

        client = self.connect()
        closings = [client.close]
        client.set_response_callback("INCRBY", lambda reply: closings.pop()() if closings else reply)
        with unittest.mock.patch.object(redis._parsers._RESP2Parser, "read_response", read_as_hiredis):
            self.assertRaisesRegex(redis.RedisError, "^UNKNOWN", client.pipeline(False).incr(self.key).incr(self.key).execute)
        self.assertEqual(client.get(self.key), b"2")

    def test_a_subscriber_goes_on_after_an_alarm(self) -> None:
        subscription = self.enterContext(self.other.pubsub())
        self.other.ping()  # so that no alarm lands in the greeting
        with alarm_in(socket.socket, "recv", too_slow), self.assertRaisesRegex(TimeoutError, "too slow"):
            subscription.subscribe(self.key)
        for expected in "subscribe", "message":
            if expected == "message":
                self.assertEqual(subscription.get_message(timeout=TIMEOUT)["data"], b"0")
                self.other.set(self.key, "new")
            with alarm_in(socket.socket, "recv", too_slow), self.assertRaisesRegex(TimeoutError, "too slow"):
                subscription.get_message(timeout=TIMEOUT)
            self.assertEqual(subscription.get_message(timeout=TIMEOUT)["type"], expected)

    def test_an_alarm_in_a_subscribers_command_costs_no_message(self) -> None:
        def check_health(subscription: redis.client.PubSub) -> None:
            subscription.connection.health_check_interval, subscription.connection.next_health_check = 600, 0
            subscription.get_message(timeout=TIMEOUT)

        name = f"redisson_{self.key}"  # which is a channel
        for command in lambda own: own.subscribe(f"{name}:new"), lambda own: own.unsubscribe(f"{name}:old"), check_health:
            with self.subTest(command), self.other.pubsub() as subscription:
                subscription.subscribe(name, f"{name}:old")
                for _ in range(2):
                    self.assertEqual(subscription.get_message(timeout=TIMEOUT)["type"], "subscribe")
                self.other.publish(name, "before")
                with alarm_in(socket.socket, "recv", too_slow), self.assertRaisesRegex(TimeoutError, "too slow"):
                    command(subscription)
                subscription.subscribe(name)
                self.other.publish(name, "after")
                heard = (message["data"] for message in subscription.listen() if message["type"] == "message")
                self.assertEqual(next(heard), b"before")
                self.assertEqual(next(heard), b"after")

    def test_a_handler_may_end_the_listening_that_it_interrupts(self) -> None:
        subscription = self.enterContext(self.other.pubsub())
        subscription.subscribe(f"redisson_{self.key}")
        with alarm_in(socket.socket, "recv", lambda *_: subscription.unsubscribe()):
            self.assertEqual([message["type"] for message in subscription.listen()], ["subscribe", "unsubscribe"])

    def test_a_greeting_that_is_cut_short_is_made_anew(self) -> None:
        client = self.connect(client_name="named")
        with alarm_in(regrid_redis._blocking._Diverted, "send_command", functools.partial(raising, Interrupt)):
            self.assertRaises(Interrupt, client.ping)
        self.assertIn(client.client_getname(), ("named", b"named"))

        async def run() -> object:
            class Slow(redis.CredentialProvider):
                asked = asyncio.Event()

                async def get_credentials_async(self) -> tuple:
                    if not self.asked.is_set():
                        self.asked.set()
                        await asyncio.Event().wait()
                    return ()

            client = self.connect_async(client_name="named", credential_provider=Slow())
            first = asyncio.create_task(client.ping())
            await Slow.asked.wait()
            first.cancel()
            await asyncio.wait([first])
            async with client:
                return await client.client_getname()

        self.assertIn(asyncio.run(run()), ("named", b"named"))


if __name__ == "__main__":
    unittest.main()
