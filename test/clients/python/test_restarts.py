"""A stock RedisCluster, through the restart of the node that counts its keys."""

import time
import unittest

import redis
from test_package import Rig

KEYS = [f"key:{i}" for i in range(30)]


class Restart(unittest.TestCase):
    def test_it_never_counts_nothing(self) -> None:
        rig = Rig("-stock")
        self.addCleanup(rig.stop)
        client = self.enterContext(redis.RedisCluster("127.0.0.1", rig.ports[0]))
        for key in KEYS:
            client.set(key, 0)
        rig.cause(f"kill {rig.ports.index(client.get_default_node().port)}")
        deadline = time.monotonic() + 90
        while len(client.get_primaries()) == 4:  # one by both of its ports
            self.assertLess(time.monotonic(), deadline)
            client.nodes_manager.initialize()
        client.replace_default_node()  # as it does when a call finds that node dead
        rig.cause("mend")
        counter = next(node for node in client.get_primaries() if node.port in rig.ports)
        self.assertEqual(client.dbsize(target_nodes=counter), len(KEYS))  # as another client might
        with self.assertRaisesRegex(redis.ResponseError, "plain client"):
            client.dbsize()
        self.assertEqual(len(set(client.scan_iter(count=1000))), len(KEYS))
