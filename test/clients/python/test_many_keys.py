"""Tests Django's cache, and the calls of redis-py that name several keys. ../run.sh starts the clusters and runs it."""

import asyncio
import os
import unittest
import unittest.mock
import uuid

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
