"""Forks beside the package's threads."""

import os
import posix
import signal
import socket
import ssl
import threading
import time
import unittest
import uuid
from collections.abc import Callable
from types import FrameType
from unittest import mock

import redis
import regrid_redis
from regrid_redis import _blocking, _threads
from regrid_redis._leases import Hold
from regrid_redis._link import run_blocking
from test_package import HOST, SECURE

LONG = 60


def child_finds(condition: Callable, fork: Callable | None = None) -> bool:
    if (child := (fork or os.fork)()) == 0:
        os._exit(0 if condition() else 1)
    return os.waitpid(child, 0)[1] == 0


class Forks(unittest.TestCase):
    """The lock stands for those of OpenSSL and of credential providers."""

    def setUp(self) -> None:
        self.enterContext(mock.patch.object(_threads, "_FORK_SECONDS", LONG))
        self.lock, self.entered, self.leave = threading.Lock(), threading.Event(), threading.Event()
        self.addCleanup(self.leave.set)
        self.provider = redis.UsernamePasswordCredentialProvider(password=SECURE["password"])
        options = SECURE | {"password": None, "credential_provider": self.provider}
        stock = redis.Redis(HOST, int(os.environ["SECURE_PORT"]), socket_timeout=LONG, **options)
        self.client = self.enterContext(regrid_redis.exactly_once(stock))

    def catch_renewer_in(self, owner: object, name: str) -> None:
        """Have a lease's thread connect anew, and hold the lock in that call until it may leave."""
        plain = getattr(owner, name)

        def locking(*args: object, **options: object) -> object:
            if threading.current_thread() is not threading.main_thread() and not self.entered.is_set():
                with self.lock:
                    self.entered.set()
                    self.leave.wait(LONG)
            return plain(*args, **options)

        async def keep(hold: Hold, ttl: float, _: object, send: Callable) -> None:
            await hold.renew(ttl, send)
            renewed.set()

        renewed = threading.Event()
        self.enterContext(mock.patch.object(owner, name, locking))
        self.enterContext(mock.patch.object(Hold, "keep", keep))
        self.enterContext(regrid_redis.Registers(self.client).lease(uuid.uuid4().hex, "me", ttl=600))
        self.addCleanup(renewed.wait, LONG)
        self.addCleanup(self.leave.set)
        self.assertTrue(self.entered.wait(LONG))

    def check_fork_beside(self, owner: object, name: str, fork: Callable | None = None) -> None:
        self.catch_renewer_in(owner, name)
        threading.Timer(0.3, self.leave.set).start()
        self.assertTrue(child_finds(lambda: not self.lock.locked(), fork))

    def test_a_fork_waits_for_a_dial(self) -> None:
        self.check_fork_beside(ssl.SSLContext, "wrap_socket")

    def test_a_fork_waits_for_a_provider(self) -> None:
        self.check_fork_beside(self.provider, "get_credentials")

    def test_a_fork_is_refused_while_a_provider_hangs(self) -> None:
        self.catch_renewer_in(self.provider, "get_credentials")
        with mock.patch.object(_threads, "_FORK_SECONDS", 0.1):
            self.assertRaises(BlockingIOError, child_finds, bool)
        self.leave.set()
        self.assertTrue(child_finds(lambda: not self.lock.locked()))

    def test_a_fork_waits_for_encryption(self) -> None:
        self.check_fork_beside(ssl.SSLSocket, "sendall")

    def test_a_fork_waits_for_decryption(self) -> None:
        self.check_fork_beside(ssl.SSLSocket, "recv")

    def test_a_fork_past_the_wrapper_waits_too(self) -> None:
        self.check_fork_beside(ssl.SSLContext, "wrap_socket", posix.fork)

    def test_a_fork_waits_for_a_scout_that_dials(self) -> None:
        def dial(*_: object) -> None:
            with self.lock:
                self.entered.set()
                time.sleep(0.3)

        wire = _blocking._Wire(dial)
        wire.start(wire.open((HOST, 0), LONG))
        self.assertTrue(self.entered.wait(LONG))
        self.assertTrue(child_finds(lambda: not self.lock.locked()))

    def test_a_signal_ends_the_wait(self) -> None:
        def interrupt(_: int, frame: FrameType) -> None:
            if frame.f_code.co_filename == _threads.__file__:
                signal.setitimer(signal.ITIMER_REAL, 0)
                raise KeyboardInterrupt

        self.catch_renewer_in(ssl.SSLContext, "wrap_socket")
        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, interrupt))
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
        self.assertRaises(KeyboardInterrupt, child_finds, bool)

    def test_a_fork_does_not_wait_for_a_silent_node(self) -> None:
        async def visit() -> None:
            self.entered.set()
            await wire.read(2 * LONG)
            self.leave.set()

        wire = _blocking._Wire(self.client.connection_pool.make_connection()._dial)
        run_blocking(wire.open((HOST, int(os.environ["SECURE_PORT"])), LONG))
        self.addCleanup(wire.close)
        wire.start(visit())
        self.assertTrue(self.entered.wait(LONG))
        time.sleep(0.3)  # for the session's ticket, which is no reply
        began = time.monotonic()
        self.assertTrue(child_finds(lambda: not self.leave.is_set()))
        self.assertLess(time.monotonic() - began, LONG / 2)
        socket.socket.shutdown(wire._socket, socket.SHUT_RD)
        self.assertTrue(self.leave.wait(LONG))
