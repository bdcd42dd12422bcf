"""Tests that the package refuses a redis-py with which it has not been tried. ../run.sh runs it."""

import subprocess
import sys
import unittest


class Versions(unittest.TestCase):
    def test_other_versions_of_redis_py_are_refused(self) -> None:
        for version, refused in {"4.6.0": True, "5.0.1": True, "5.0.2": False, "8.10.0rc1": False, "9.0.0b1": True}.items():
            program = f"import redis; redis.__version__ = {version!r}; import regrid_redis.asyncio"
            result = subprocess.run([sys.executable, "-B", "-c", program], capture_output=True, text=True, check=False)
            self.assertEqual(result.returncode != 0, refused, version)
            self.assertEqual(f"this is {version}" in result.stderr, refused, result.stderr)
