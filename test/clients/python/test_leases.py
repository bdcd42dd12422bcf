"""Tests what ../suite cannot see of the package's leases and subscribers. ../run.sh runs it."""

import os
import time
import unittest
import unittest.mock
import uuid

import redis
import regrid_redis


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
