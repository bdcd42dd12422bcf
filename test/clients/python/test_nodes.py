"""The package's choice of a node."""

import itertools
import unittest
from unittest import mock

from regrid_redis._nodes import Nodes


class Turns(unittest.TestCase):
    def test_every_address_gets_a_turn_however_long_a_try_takes(self) -> None:
        nodes = Nodes(5, [f"node:{port}" for port in range(10)], discover=True)
        tried = []
        with mock.patch("regrid_redis._nodes.time", monotonic=itertools.count(step=60).__next__):
            for _ in range(20):
                tried.append(nodes.another(("home", 1)))
                nodes.failed(tried[-1])
        self.assertEqual((len(set(tried)), tried[:10]), (10, tried[10:]))
