"""Tests redis-py and its Lock. ../run.sh starts the clusters and runs it."""

import os
import time
import unittest
import uuid

import redis

HOST = "127.0.0.1"


class Alone(unittest.TestCase):
    def connect(self) -> redis.Redis | redis.RedisCluster:
        return redis.Redis(HOST, int(os.environ["OPEN_PORT"]))

    def setUp(self) -> None:
        self.client = self.enterContext(self.connect())
        self.key = uuid.uuid4().hex

    def test_strings_and_counters(self) -> None:
        self.assertIsNone(self.client.get(self.key))
        self.assertTrue(self.client.set(self.key, 1, nx=True, ex=3600))
        self.assertIsNone(self.client.set(self.key, 2, nx=True))
        self.assertEqual(self.client.incrby(self.key, 4), 5)
        self.assertGreater(self.client.ttl(self.key), 3000)
        self.assertEqual(self.client.getdel(self.key), b"5")
        self.assertTrue(self.client.mset({"{a}1": 1, "{a}2": 2}))

    def test_each_key_comes_once_from_each_node(self) -> None:
        keys = sorted(f"{self.key}:{i}".encode() for i in range(100))
        for key in keys:
            self.client.set(key, 1)
        nodes = 4 if isinstance(self.client, redis.RedisCluster) else 1  # one by both of its ports
        self.assertEqual(sorted(self.client.scan_iter(f"{self.key}:*", count=1000)), sorted(keys * nodes))
        self.assertGreaterEqual(self.client.dbsize(), 100)
        self.assertEqual(self.client.delete(*keys), 100)

    def test_once(self) -> None:
        op_id = f"py:{time.time_ns() // 1000}"
        replies = [self.client.execute_command("ONCE", op_id, "REG.ADD", self.key, 7) for _ in range(2)]
        self.assertEqual(replies[0], replies[1])
        self.assertEqual(self.client.execute_command("REG.GET", self.key), [replies[0][1], b"7"])

    def test_pipeline(self) -> None:
        pipeline = self.client.pipeline(transaction=False)
        for i in range(5000):
            pipeline.incr(f"{self.key}{i % 50}")
        self.assertEqual(pipeline.execute(), [i // 50 + 1 for i in range(5000)])
        self.assertEqual(len(set(self.client.scan_iter(f"{self.key}*", count=1000))), 50)

    def test_transaction(self) -> None:
        pipeline = self.client.pipeline(transaction=True)
        self.assertEqual(pipeline.incr(self.key).expire(self.key, 60).execute(), [1, True])

    def test_subscribe(self) -> None:
        first = self.client.execute_command("REG.SET", self.key, "1.5")[1]
        subscription = self.enterContext(self.client.pubsub(ignore_subscribe_messages=True))
        subscription.subscribe(self.key)
        messages = subscription.listen()
        self.assertEqual(next(messages)["data"], b"%d 1.5" % first)
        deleted = self.client.execute_command("REG.DEL", self.key)[1]
        self.assertEqual(next(messages)["data"], b"%d" % deleted)

    def test_lock(self) -> None:
        first, second = (self.client.lock(self.key, timeout=60) for _ in range(2))
        with first:
            self.assertFalse(second.acquire(blocking=False))
            self.assertTrue(first.extend(60))
            self.assertGreater(self.client.ttl(self.key), 60)
            self.assertTrue(first.reacquire())
        self.assertTrue(second.acquire(blocking=False))


class Resp3(Alone):
    def connect(self) -> redis.Redis:
        return redis.Redis(HOST, int(os.environ["OPEN_PORT"]), protocol=3)


class Secure(Alone):
    def connect(self) -> redis.Redis:
        return redis.Redis(
            HOST,
            int(os.environ["SECURE_PORT"]),
            password=os.environ["SECURE_PASSWORD"],
            ssl=True,
            ssl_ca_certs=os.environ["SECURE_CA"],
        )


class Cluster(Alone):
    def connect(self) -> redis.RedisCluster:
        return redis.RedisCluster(HOST, int(os.environ["OPEN_PORT"]))

    def test_no_sum_of_sizes_is_wrong(self) -> None:
        with self.assertRaisesRegex(redis.ResponseError, "plain client"):
            self.client.dbsize(target_nodes="primaries")


if __name__ == "__main__":
    print("redis-py", redis.__version__)
    unittest.main()
