"""Starts an agent that lives for as long as this process or any fork of it."""

import os
import subprocess
import tempfile
from collections.abc import Iterable, Mapping
from typing import Any

# The shell holds the pipe, and ends the agent once every process has closed that.
_KEEPER = 'dir=$1; shift; "$@" & read -r _; kill $!; wait; rm -r "$dir"'
_running: list[subprocess.Popen[bytes]] = []


def start(options: Mapping[str, Any], timeout: float | None, nodes: Iterable[str], discover: bool) -> str:
    """Return the path of its socket."""
    folder = tempfile.mkdtemp(prefix="regrid")
    path, own = f"{folder}/socket", f"{options.get('host', 'localhost')}:{options.get('port', 6379)}"
    seconds = timeout or options.get("socket_timeout") or 5
    words = [os.environ["REGRID"], "agent", "--addr", ",".join([own, *nodes]), "--listen", f"unix:{path}", f"--timeout={seconds}s"]
    words += [f"--no-discovery={not discover}".lower(), *os.environ.get("REGRID_THIN_FLAGS", "").split()]
    if authority := options.get("ssl_ca_certs"):
        words += ["--ca", authority]
    keeper = subprocess.Popen(["sh", "-c", _KEEPER, "sh", folder, *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
    _running.append(keeper)
    if not keeper.stdout or not keeper.stdout.readline().startswith(b"ready"):
        raise OSError("the agent did not start")
    return path
