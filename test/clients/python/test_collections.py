"""Tests redis-py's calls on collections, and the moving window of limits. ../run.sh starts the clusters and runs it."""

import os
import unittest
import uuid

import limits
import redis
import regrid_redis

HOST, PORT = "127.0.0.1", int(os.environ["OPEN_PORT"])


class Collections(unittest.TestCase):
    def clients(self, **options: int) -> list[redis.Redis]:
        stock, other = (self.enterContext(redis.Redis(HOST, PORT, **options)) for _ in range(2))
        return [stock, regrid_redis.exactly_once(other, timeout=60)]

    def test_replies_have_their_types(self) -> None:
        for client in [*self.clients(protocol=2), *self.clients(protocol=3)]:
            h, s, z = (uuid.uuid4().hex for _ in range(3))
            self.assertEqual(client.pipeline().hset(h, "a", 1).hincrby(h, "a", 2).hgetall(h).execute(), [1, 3, {b"a": b"3"}])
            self.assertEqual([client.sadd(s, *range(2000)), len(set(client.sscan_iter(s))), len(client.smembers(s))], [2000] * 3)
            self.assertEqual([client.zadd(z, {"a": 1.5, "b": float("inf")}), client.zincrby(z, 1, "a")], [2, 2.5])
            self.assertEqual(dict(client.zrange(z, 0, -1, withscores=True)), {b"a": 2.5, b"b": float("inf")})

    def test_a_moving_window(self) -> None:
        for client in self.clients():
            storage = limits.storage.RedisStorage("redis://", connection_pool=client.connection_pool)
            limiter, rate, key = (
                limits.strategies.MovingWindowRateLimiter(storage),
                limits.RateLimitItemPerDay(300),
                uuid.uuid4().hex,
            )
            self.assertEqual([limiter.hit(rate, key, cost=cost) for cost in (200, 101, 99)], [True, False, True])
            self.assertEqual(limiter.get_window_stats(rate, key).remaining, 1)
