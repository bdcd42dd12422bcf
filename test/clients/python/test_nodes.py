"""The package's choice of a node."""

import asyncio
import itertools
import time
import unittest
from unittest import mock

import redis.asyncio
from regrid_redis._nodes import Nodes
from regrid_redis.asyncio import exactly_once
from test_package import HOST, Rig


class Turns(unittest.TestCase):
    def test_every_address_gets_a_turn_however_long_a_try_takes(self) -> None:
        nodes = Nodes(5, [f"node:{port}" for port in range(10)], discover=True)
        tried = []
        with mock.patch("regrid_redis._nodes.time", monotonic=itertools.count(step=60).__next__):
            for _ in range(20):
                tried.append(nodes.another(("home", 1)))
                nodes.failed(tried[-1])
        self.assertEqual((len(set(tried)), tried[:10]), (10, tried[10:]))


class ShortLoops(unittest.TestCase):
    def test_a_caller_with_a_loop_for_each_call_leaves_a_frozen_node(self) -> None:
        async def writes_within(seconds: float) -> bool:
            try:
                return await asyncio.wait_for(client.set("key", 1), seconds)
            except TimeoutError:
                return False

        rig = Rig()
        self.addCleanup(rig.stop)
        client = exactly_once(redis.asyncio.Redis(host=HOST, port=rig.ports[0]), timeout=60)
        self.assertTrue(asyncio.run(writes_within(60)))
        rig.cause("freeze 0")
        deadline = time.monotonic() + 60
        while not asyncio.run(writes_within(0.4)):
            self.assertLess(time.monotonic(), deadline)
