"""A client's connections share a context of TLS."""

import asyncio
import os
import shutil
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path

import redis
import redis.asyncio
import regrid_redis
import regrid_redis.asyncio
from test_package import HOST, SECURE


class Contexts(unittest.TestCase):
    def setUp(self) -> None:
        self.ca = Path(shutil.copy(os.environ["SECURE_CA"], self.enterContext(tempfile.TemporaryDirectory())))
        self.options = SECURE | {"host": HOST, "port": int(os.environ["SECURE_PORT"]), "ssl_ca_certs": str(self.ca)}

    def check(self, context_of_a_dial: Callable) -> None:
        first = context_of_a_dial()
        self.assertIs(context_of_a_dial(), first)
        self.assertIsNot(context_of_a_dial(ssl_cert_reqs="optional"), first)
        before = context_of_a_dial()
        self.ca.write_text(self.ca.read_text() + "\n")
        self.assertIsNot(context_of_a_dial(), before)

    def test_blocking(self) -> None:
        pool = self.enterContext(regrid_redis.exactly_once(redis.Redis(**self.options))).connection_pool

        def dial(**changed: object) -> object:
            connection = pool.connection_class(**pool.connection_kwargs | changed)
            with connection._dial((HOST, self.options["port"]), 60) as socket:
                return socket.context

        self.check(dial)

    def test_asyncio(self) -> None:
        pool = regrid_redis.asyncio.exactly_once(redis.asyncio.Redis(**self.options)).connection_pool

        async def dial(**changed: object) -> object:
            _, writer = await pool.connection_class(**pool.connection_kwargs | changed)._dial((HOST, self.options["port"]))
            context = writer.get_extra_info("sslcontext")
            writer.transport.abort()
            await asyncio.sleep(0)
            return context

        self.check(lambda **changed: asyncio.run(dial(**changed)))
