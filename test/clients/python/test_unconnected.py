"""A client that has never connected."""

import socket
import unittest

import redis.asyncio
from regrid_redis import unknown_id
from regrid_redis.asyncio import exactly_once
from test_package import HOST


class Unconnected(unittest.IsolatedAsyncioTestCase):
    async def test_a_cluster_pipeline_in_a_block_gives_the_callers_id(self) -> None:
        closed = self.enterContext(socket.socket())
        closed.bind((HOST, 0))
        client = exactly_once(redis.asyncio.RedisCluster(*closed.getsockname()), timeout=0.5)
        self.addAsyncCleanup(client.aclose)
        with self.assertRaises(redis.ResponseError) as raised:
            async with client.pipeline() as pipeline:
                await pipeline.execute_command("ONCE", "till:1", "INCR", "key").execute()
        self.assertEqual(unknown_id(raised.exception), "till:1")

    async def test_a_pipeline_that_is_not_to_raise_gives_each_id(self) -> None:
        closed = self.enterContext(socket.socket())
        closed.bind((HOST, 0))
        client = exactly_once(redis.asyncio.Redis(host=HOST, port=closed.getsockname()[1]), timeout=0.5)
        self.addAsyncCleanup(client.aclose)
        pipeline, ids = client.pipeline(transaction=False), ["a:1", "b:1"]
        for own in ids:
            pipeline.execute_command("ONCE", own, "INCR", "key")
        self.assertEqual([unknown_id(reply) for reply in await pipeline.execute(raise_on_error=False)], ids)
