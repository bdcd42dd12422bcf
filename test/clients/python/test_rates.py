"""A package's pipelines, at a user's rate."""

import os
import shutil
import tempfile
import unittest
from pathlib import Path

import redis
import regrid_redis
from test_package import HOST, SECURE, Rig

FIELDS = range(100)


class Rate(unittest.TestCase):
    def test_no_item_is_deleted_unread(self) -> None:
        creds = Path(self.enterContext(tempfile.TemporaryDirectory())) / "creds"
        shutil.copytree(os.environ["SECURE_CREDS"], creds)
        with (creds / "users.acl").open("a") as users:
            users.write("user slow on >secret ~* +@all rate=2000\n")
        rig = Rig("-creds", str(creds))
        self.addCleanup(rig.stop)
        free, slow = (
            self.enterContext(regrid_redis.exactly_once(redis.Redis(HOST, rig.ports[0], **SECURE | login), timeout=60))
            for login in ({}, {"username": "slow", "password": "secret"})
        )
        for key in map(str, range(30)):
            free.hset(key, mapping=dict.fromkeys(FIELDS, "item"))
            pipeline = slow.pipeline(transaction=False)
            for field in FIELDS:
                pipeline.hget(key, field).hdel(key, field)
            replies = pipeline.execute(raise_on_error=False)
            self.assertEqual(replies[::2], [b"item"] * len(FIELDS))
            self.assertEqual(free.hlen(key), len(FIELDS) - replies[1::2].count(1))  # a delete may be overtaken
