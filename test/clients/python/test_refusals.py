"""Tests which errors abort a transaction, and that a busy program makes none up. ../run.sh runs it."""

import asyncio
import os
import time
import unittest
import unittest.mock
import uuid

import redis
import redis.asyncio
import regrid_redis
import regrid_redis.asyncio

ADDRESS = {"host": "127.0.0.1", "port": int(os.environ["OPEN_PORT"])}


class Refusals(unittest.TestCase):
    def setUp(self) -> None:
        self.key = str(uuid.uuid4())
        self.client = self.enterContext(regrid_redis.exactly_once(redis.Redis(**ADDRESS), timeout=60))

    def last_reply(self, *lines: str) -> object:
        pool = self.client.connection_pool
        connection = pool.get_connection()
        self.addCleanup(pool.release, connection)
        connection.send_packed_command(connection.pack_commands([line.replace("key", self.key).split() for line in lines]))
        for _ in lines:
            try:
                reply = connection.read_response()
            except redis.ResponseError as error:
                reply = error
        return reply

    def test_a_refusal_within_a_transaction_aborts_it(self) -> None:
        for odd in "DISCARD now", "MULTI", "WATCH key":
            with self.subTest(odd):
                self.assertIsInstance(self.last_reply("MULTI", "INCR key", odd, "INCR key", "EXEC"), redis.ResponseError)
                self.assertIsNone(self.client.get(self.key))

    def test_so_does_one_behind_its_watch(self) -> None:
        for odd in "SUNION {key}a {elsewhere}b", "UNWATCH now":
            with self.subTest(odd):
                self.assertIsInstance(self.last_reply("WATCH key", odd, "MULTI", "INCR key", "EXEC"), redis.ResponseError)
                self.assertIsNone(self.client.get(self.key))

    def test_an_error_of_the_data_or_of_a_greeting_does_not(self) -> None:
        for count, odd in enumerate(["LSET {key}absent 0 a", "CLIENT NOVELTY"], 1):
            self.assertEqual(self.last_reply("WATCH key", odd, "MULTI", "INCR key", "EXEC"), [count])

    def test_a_pop_outlasts_a_loop_that_stands_still(self) -> None:
        timeout, write = 3, regrid_redis._nonblocking._Wire.write

        def stall() -> None:
            self.client.rpush(self.key, "job")
            time.sleep(timeout + 1)

        async def stall_behind_a_wait(wire: object, data: bytes, patience: float) -> None:
            await write(wire, data, patience)
            if b"REG.WAIT" in data and not self.client.exists(self.key):
                asyncio.get_running_loop().call_soon(stall)

        async def run() -> object:
            async with regrid_redis.asyncio.exactly_once(redis.asyncio.Redis(**ADDRESS), timeout=timeout) as client:
                return await client.blpop(self.key, 0)

        with unittest.mock.patch.object(regrid_redis._nonblocking._Wire, "write", stall_behind_a_wait):
            self.assertEqual(asyncio.run(run()), (self.key.encode(), b"job"))
