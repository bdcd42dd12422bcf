"""Tests Django's cache, limits' sliding counter, and the calls of redis-py that name several keys. ../run.sh starts the clusters and runs it."""

import asyncio
import os
import unittest
import unittest.mock
import uuid

import limits
import redis
import redis.asyncio
import regrid_redis
import regrid_redis.asyncio
from django.core.cache.backends.redis import RedisCache

HOST, PORT = "127.0.0.1", int(os.environ["OPEN_PORT"])


class ManyKeys(unittest.TestCase):
    def setUp(self) -> None:
        self.values = {uuid.uuid4().hex: number for number in range(300)}

    def test_djangos_cache(self) -> None:
        cache = RedisCache(f"redis://{HOST}:{PORT}", {})
        for key, value in self.values.items():
            cache.set(key, value)
        self.assertEqual(cache.get_many([*self.values, "absent"]), self.values)
        cache.delete_many(self.values)
        self.assertEqual(cache.get_many(self.values), {})
        with self.assertRaises(redis.exceptions.ClusterCrossSlotError):
            cache.set_many(self.values)

    def test_djangos_cache_under_a_hash_tag(self) -> None:
        cache = RedisCache(f"redis://{HOST}:{PORT}", {"KEY_PREFIX": "{site}"})
        cache.set_many(self.values, timeout=600)
        self.assertEqual(cache.get_many(self.values), self.values)
        cache.delete_many(self.values)
        self.assertEqual(cache.get_many(self.values), {})

    def clients(self) -> list:
        both = [[self.enterContext(kind(HOST, PORT)) for _ in range(2)] for kind in (redis.Redis, redis.RedisCluster)]
        return [client for stock, other in both for client in (stock, regrid_redis.exactly_once(other, timeout=60))]

    def test_a_sliding_counter(self) -> None:
        for client in self.clients()[:2]:
            storage = limits.storage.RedisStorage("redis://", connection_pool=client.connection_pool)
            limiter, key = limits.strategies.SlidingWindowCounterRateLimiter(storage), uuid.uuid4().hex
            rate = limits.RateLimitItemPerDay(300)
            self.assertEqual([limiter.hit(rate, key, cost=cost) for cost in (200, 101, 99)], [True, False, True])
            [current] = client.scan_iter(f"*{key}*", count=10000)
            client.expire(current, 12 * 3600)  # Half of the next day has passed, so it is renamed, and half of it counts.
            self.assertEqual([limiter.hit(rate, key, cost=cost) for cost in (160, 140, 20)], [False, True, False])

    def test_a_guarded_transaction(self) -> None:
        for client in self.clients():
            a, b = (f"{{{tag}}}{name}" for tag in [uuid.uuid4().hex] for name in "ab")
            client.mset({a: 5, b: 0})
            reads = []

            def move_all(pipeline: redis.client.Pipeline, a: str = a, b: str = b, reads: list = reads) -> None:
                reads.append(int(pipeline.get(a)))
                if len(reads) == 1:
                    self.enterContext(redis.Redis(HOST, PORT)).incr(a)
                pipeline.multi()
                pipeline.incrby(b, reads[-1]).decrby(a, reads[-1])

            self.assertEqual([client.transaction(move_all, b, a), reads], [[6, 0], [5, 6]])

    def test_writes_under_a_lease(self) -> None:
        for client in self.clients()[1::2]:
            registers, name = regrid_redis.Registers(client), uuid.uuid4().hex
            a, b = f"{{{name}}}a", f"{{{name}}}b"
            with registers.lease(name, "me", 600) as lease:
                self.assertTrue(registers.set(a, "1", bound=lease).applied and registers.add(b, 2, if_lease=lease).applied)
                with self.assertRaises(TypeError):
                    registers.delete(b, if_lease=registers.acquire(name, "late", 600))
            late = [registers.patch(b, 0, "9", if_lease=lease), registers.delete(b, if_lease=(name, lease.token))]
            self.assertEqual([client.mget(a, b), [verdict.applied for verdict in late]], [[None, b"2"], [False, False]])

    def test_a_cluster_client_sends_one_command(self) -> None:
        client = self.enterContext(regrid_redis.exactly_once(redis.RedisCluster(HOST, PORT), timeout=60))
        client.mset_nonatomic(dict([*self.values.items()][:2]))
        with unittest.mock.patch.object(client, "pipeline", side_effect=AssertionError("it was split")):
            self.assertEqual(client.mget(self.values)[:3], [b"0", b"1", None])
            self.assertEqual([call(*self.values) for call in (client.exists, client.delete, client.touch)], [2, 2, 0])

    def test_so_does_an_asyncio_one(self) -> None:
        async def run() -> list:
            async with regrid_redis.asyncio.exactly_once(redis.asyncio.RedisCluster(HOST, PORT), timeout=60) as client:
                await client.mset_nonatomic(dict([*self.values.items()][:2]))
                with unittest.mock.patch.object(client, "pipeline", side_effect=AssertionError("it was split")):
                    return [(await client.mget(self.values))[:3], await client.unlink(*self.values)]

        self.assertEqual(asyncio.run(run()), [[b"0", b"1", None], 2])
