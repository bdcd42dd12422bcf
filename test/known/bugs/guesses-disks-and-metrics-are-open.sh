#!/bin/bash
# Expected to fail.
# Wrong passwords must be slowed down, a value must not lie on disk as it was sent, and a team's /metrics must not name another team's user.
# CONTROL=1 makes no guess, and the other team does nothing.
. "$(dirname "$0")/../lib.sh"
secure_cluster 1 <<<$'user a on >a-secret ~a:* +@all\nuser payroll on >payroll-secret ~b:* +@all'
py <<'PY'
import base64, subprocess, urllib.request
from program import *
guesses, end, home = 0, time.monotonic() + 10, os.environ["W"]
if not CONTROL:
    must(login("payroll"), "SET", "b:1", "a-value-in-the-clear")
    while time.monotonic() < end and guesses < 100:
        guesses += sum(r.startswith(b"-WRONGPASS") for r in batch(login("a"), ["AUTH payroll wrong"] * 5))
on_disk = subprocess.run(["grep", "-rqa", "a-value-in-the-clear", home + "/n1"]).returncode == 0
context = ssl.create_default_context(cafile=home + "/creds/ca.pem")
context.check_hostname = False
browser = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
browser.addheaders = [("Authorization", "Basic " + base64.b64encode(b"a:a-secret").decode())]
named = b"payroll" in browser.open(f"https://127.0.0.1:{int(os.environ['P']) + 41}/metrics").read()
print(f"wrong passwords answered: {guesses}; value readable on disk: {on_disk}; other user in /metrics: {named}")
verdict(guesses >= 100 or on_disk or named)
PY
verdict $?
