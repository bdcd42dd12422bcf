"""Tests what subscribers of channels get. ../run.sh runs it, with hiredis too."""

import asyncio
import os
import queue
import threading
import unittest
import unittest.mock
import uuid

import redis
import redis.asyncio
import regrid_redis
import regrid_redis.asyncio
from test_package import HOST, Rig

PORT = int(os.environ["OPEN_PORT"])


class Channels(unittest.TestCase):
    def setUp(self) -> None:
        self.name = f"redisson_{uuid.uuid4()}"  # which is a channel in a rig too
        self.client = self.connect(PORT)
        self.client.execute_command("REGRID", "channels", '{"add": ["redisson_"]}')

    def connect(self, port: int, timeout: float = 60) -> redis.Redis:
        return self.enterContext(regrid_redis.exactly_once(redis.Redis(HOST, port), timeout=timeout))

    def kinds_heard(self, subscription: redis.client.PubSub, count: int) -> list[str]:
        return [(subscription.get_message(timeout=60) or {}).get("type") for _ in range(count)]

    def test_a_subscription_leaves_before_its_first_read(self) -> None:
        with self.client.pubsub() as subscription:
            subscription.subscribe(self.name)
            self.client.publish(self.name, "answer")
            self.assertEqual(subscription.get_message(timeout=60)["type"], "subscribe")
            self.client.publish(self.name, "later")
            self.assertEqual(subscription.get_message(timeout=60)["data"], b"answer")

    def listen_in_a_thread(self, **handlers: object) -> redis.client.PubSub:
        subscription = self.enterContext(self.client.pubsub())
        subscription.subscribe(**handlers)
        listener = subscription.run_in_thread(sleep_time=0.1)
        self.addCleanup(listener.join)
        self.addCleanup(listener.stop)
        return subscription

    def test_so_it_does_beside_a_thread_that_listens(self) -> None:
        subscription, heard = self.listen_in_a_thread(**{self.name: print}), queue.Queue()
        for name in (f"{self.name}:{i}" for i in range(10)):
            subscription.subscribe(**{name: heard.put})
            self.client.publish(name, "answer")
            self.client.publish(name, "later")
            self.assertEqual([heard.get(timeout=20)["data"] for _ in range(2)], [b"answer", b"later"])

    def test_so_it_does_in_asyncio(self) -> None:
        async def run() -> None:
            client = regrid_redis.asyncio.exactly_once(redis.asyncio.Redis(host=HOST, port=PORT), timeout=60)
            async with client, client.pubsub() as subscription:
                for name in (f"{self.name}:{i}" for i in range(3)):
                    await subscription.subscribe(name)
                    self.client.publish(name, "answer")
                    self.assertEqual((await subscription.get_message(timeout=60))["type"], "subscribe")
                    await client.publish(name, "later")
                    self.assertEqual((await subscription.get_message(timeout=60))["data"], b"answer")
                    self.assertEqual((await subscription.get_message(timeout=60))["data"], b"later")

        asyncio.run(run())

    def test_a_listener_gets_messages_while_commands_keep_coming(self) -> None:
        heard, enough = queue.Queue(), threading.Event()
        subscription = self.listen_in_a_thread(**{self.name: heard.put})
        self.addCleanup(enough.set)
        subscriber = subscription.connection._channel._subscriber
        run, running = subscriber.run, threading.Event()

        async def run_and_add_another(*args: object) -> bytes:
            running.set()
            if not enough.is_set():
                subscription.execute_command("SUBSCRIBE", f"{self.name}:other")
            return await run(*args)

        subscriber.run = run_and_add_another
        subscription.subscribe(f"{self.name}:other")
        running.wait()
        self.client.publish(self.name, "hello")
        self.assertEqual(heard.get(timeout=20)["data"], b"hello")

    def test_subscriptions_wait_for_a_reader_that_is_far_behind(self) -> None:
        with self.client.pubsub() as subscription, unittest.mock.patch("regrid_redis._blocking._MAX_UNREAD", 1):
            subscription.subscribe(self.name)
            subscription.subscribe(f"{self.name}:other")
            self.assertEqual(len(subscription.connection._sock._later), 1)
            self.assertEqual(self.kinds_heard(subscription, 2), ["subscribe", "subscribe"])

    def test_a_subscriber_that_connects_anew_resumes(self) -> None:
        with self.client.pubsub() as subscription:
            subscription.subscribe(self.name)
            self.assertEqual(self.kinds_heard(subscription, 1), ["subscribe"])
            subscription.connection.disconnect()
            self.client.publish(self.name, "meanwhile")
            self.assertEqual(self.kinds_heard(subscription, 1), ["subscribe"])
            self.client.publish(self.name, "later")
            self.assertEqual(subscription.get_message(timeout=60)["data"], b"meanwhile")
        with self.client.pubsub() as next_user, self.client.pubsub() as other:  # one has that connection
            for subscription in next_user, other:
                subscription.subscribe(self.name)
            self.client.publish(self.name, "new")
            for subscription in next_user, other:
                self.assertEqual(self.kinds_heard(subscription, 1), ["subscribe"])
                self.assertEqual(subscription.get_message(timeout=60)["data"], b"new")

    def test_or_is_told_of_what_it_had_left_unread(self) -> None:
        with self.client.pubsub() as subscription:
            subscription.subscribe(self.name)
            self.client.publish(self.name, "unread")
            subscription.unsubscribe(self.name)
            subscription.connection.disconnect()
            self.assertEqual(self.kinds_heard(subscription, 1), ["subscribe"])
            self.client.publish(self.name, "later")
            with self.assertRaisesRegex(redis.ResponseError, "were missed"):
                subscription.get_message(timeout=60)
            self.assertEqual(subscription.get_message(timeout=60)["data"], b"later")

    def test_unsubscriptions_that_wait_together_share_one_timeout(self) -> None:
        rig, names = Rig(), [f"{self.name}:{i}" for i in range(4)]
        self.addCleanup(rig.stop)
        with self.connect(rig.ports[0], timeout=3).pubsub() as subscription:
            subscription.subscribe(*names)
            self.assertEqual(self.kinds_heard(subscription, 4), ["subscribe"] * 4)
            for node in range(3):
                rig.cause(f"kill {node}")
            for name in names:
                subscription.execute_command("UNSUBSCRIBE", name)
            subscriber = subscription.connection._channel._subscriber
            with unittest.mock.patch.object(subscriber, "_insist", wraps=subscriber._insist) as insist:
                for _ in names:
                    with self.assertRaisesRegex(redis.ResponseError, "were missed"):
                        subscription.get_message(timeout=60)
                    self.assertEqual(self.kinds_heard(subscription, 1), ["unsubscribe"])
            self.assertEqual(insist.call_count, 1)

    def test_an_unsubscription_hides_no_message_of_a_node_that_has_died(self) -> None:
        rig = Rig()
        self.addCleanup(rig.stop)
        with self.connect(rig.ports[0]).pubsub() as subscription:
            subscription.subscribe(self.name)
            self.assertEqual(self.kinds_heard(subscription, 1), ["subscribe"])
            rig.cause("kill 0")
            self.connect(rig.ports[1]).publish(self.name, "last")
            subscription.unsubscribe(self.name)
            try:
                self.assertEqual(self.kinds_heard(subscription, 1), ["message"])
            except redis.ResponseError as error:
                self.assertIn("were missed", str(error))

    def test_an_asyncio_subscriber_that_is_stuck_leaves_messages_to_the_node(self) -> None:
        count, payload = 80, b"x" * 100_000

        async def run() -> None:
            client = regrid_redis.asyncio.exactly_once(redis.asyncio.Redis(host=HOST, port=PORT), timeout=60)
            async with client, client.pubsub() as subscription:
                await subscription.subscribe(self.name)
                await subscription.get_message(timeout=60)
                await client.publish(self.name, "small")
                while not subscription.connection._reader._buffer:
                    await asyncio.sleep(0.01)
                for _ in range(count):
                    await client.publish(self.name, payload)
                held = subscription.connection._channel._subscriber._streams._news
                self.assertLess(len(held), count // 4)
                heard = [(await subscription.get_message(timeout=60))["data"] for _ in range(1 + count)]
                self.assertEqual(heard, [b"small", *[payload] * count])

        asyncio.run(run())
