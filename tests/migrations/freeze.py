"""Makes the frozen state directories in `frozen/`, by running an earlier release.

    python tests/migrations/freeze.py CHECKOUT/.venv/bin/lanternfall RELEASE [KIND ...]

Each archive holds `state/`, and `expected.json` with the keys, the requests and what that release said of them.
A request has up to two answers: `before` the cluster was stopped or killed, and `after` the same release was
started again on a copy of the directory. The script uses only the release's commands and its HTTP API.

A release that has `lanternfall tenants` also has aliases, usage and backups, so its directory holds those too.
If it was stopped in good order, the archive has its `backup/` as well.

The streams of `09c286b` drop a record after 48 hours, whichever release opens them. So its archives were made with
that release's `RETENTION_S` set to 50 years, and with no other change.
"""

import hashlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import httpx2
import psutil

KEYS = {"search": "the key of search", "batch": "the key of batch", "revoked": "a key that was revoked"}
KEYS_BY_COMMAND = {"added": "the key of added", "removed": "the key of a tenant that was removed"}
ALIASES = "[aliases]\nlatest = { lanternfall = 1 }\n"
DEADLINE_MS = 8000
SETTLED_S = 25  # By then, each release has made final whatever it can.
BARE_FLEET = """
name = "bare"
stores = 1
controllers = 0
[[regions]]
name = "home"
cloud = "aws"
prefill_pods = 0
decode_pods = 1
schedulers = 2
"""
BARE_SCHEDULERS = ("home-scheduler-0", "home-scheduler-1")
LEFT_OUT = ("logs", "cluster.json", "targets.json", "admission.log", "nats.log", "archive.log")


def tenants(*search_keys):
    def hashes(*names):
        return json.dumps([hashlib.sha256(KEYS[name].encode()).hexdigest() for name in names])

    return f"""
[[tenants]]
name = "default"
[[tenants]]
name = "search"
key_sha256 = {hashes(*search_keys)}
[[tenants]]
name = "batch"
key_sha256 = {hashes("batch")}
max_requests_per_s = 2
"""


def wait_until(is_done, within_s=120):
    give_up_s = time.monotonic() + within_s
    while time.monotonic() < give_up_s:
        with suppress(OSError, httpx2.TransportError):
            if is_done():
                return
        time.sleep(0.2)
    raise TimeoutError


class Cluster:
    """A cluster of the earlier release, whose processes are all children of this one."""

    def __init__(self, program, state):
        self.program, self.state = program, state
        self.processes, self.urls, self.store_pids, self.access = [], [], [], []
        self.has_tenant_commands = not subprocess.run(
            [program, "tenants", "--help"], capture_output=True
        ).returncode

    def command(self, *words):
        return subprocess.check_output([self.program, *words, *self.access])

    def spawn(self, *words):
        self.processes.append(subprocess.Popen([self.program, *words], stdout=subprocess.DEVNULL))

    def publish(self, *search_keys):
        path = self.state.with_suffix(".toml")
        path.write_text(self.fleet_text() + tenants(*search_keys) + ALIASES * self.has_tenant_commands)
        self.command("publish", f"--fleet={path}")

    def edit_tenants(self):
        for name, key in KEYS_BY_COMMAND.items():
            self.command("tenants", "add", name, f"--key-sha256={hashlib.sha256(key.encode()).hexdigest()}")
        self.command("tenants", "set", "added", "max_tokens_per_min=90000")
        self.command("tenants", "remove", "removed")

    def cluster_key(self):
        lines = subprocess.check_output([self.program, "keys", f"--secret-file={self.state / 'secret'}"])
        return lines.decode().splitlines()[0].removeprefix("API_KEY=")

    def stop(self):
        for process in reversed(self.processes):
            process.terminate()
            process.wait()

    def kill(self):
        parents = [psutil.Process(process.pid) for process in self.processes]
        family = [*parents, *(child for parent in parents for child in parent.children(recursive=True))]
        for number in (signal.SIGSTOP, signal.SIGKILL):  # So that none of them sees another go.
            for process in family:
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(number)
        psutil.wait_procs(family, timeout=10)


class UnderUp(Cluster):
    """The built-in `laptop` fleet. A fleet file would count as newly written wherever it was unpacked."""

    def fleet_text(self):
        return next(Path(self.program).parents[2].glob("src/**/laptop.toml")).read_text()

    def start(self):
        manifest = self.state / "cluster.json"
        manifest.unlink(missing_ok=True)
        self.spawn("up", f"--state={self.state}", "--sizer=fixed")
        wait_until(manifest.exists)
        nodes = json.loads(manifest.read_text())["nodes"]
        self.urls = [node["url"] for node in nodes if node["role"] == "scheduler"]
        self.store_pids = [node["pid"] for node in nodes if node["role"] == "store"]
        self.access = [f"--state={self.state}"]


class Bare(Cluster):
    """A cluster of `store`, `publish` and `node`, with a store of one."""

    def fleet_text(self):
        return BARE_FLEET

    def start(self):
        if is_new := not self.state.exists():
            self.state.mkdir()
            (self.state / "secret").write_text("the secret of a frozen cluster")
        self.access = [f"--store=127.0.0.1:{free_port()}", f"--secret-file={self.state / 'secret'}"]
        self.spawn("store", "--name=store", f"--state={self.state / 'store'}", *self.access)
        self.store_pids = [self.processes[0].pid]
        if is_new:
            self.publish("search")
        where = "--region=home", f"--state={self.state}", *self.access
        self.spawn("node", "decode", "--name=home-pod-0", *where)  # By that name it is the third recorder.
        for name in BARE_SCHEDULERS:
            self.spawn("node", "scheduler", f"--name={name}", f"--http-port={(port := free_port())}", *where)
            self.urls.append(f"http://127.0.0.1:{port}")
        wait_until(lambda: all(HTTP.get(f"{url}/health").is_success for url in self.urls))
        time.sleep(12)  # A new scheduler vouches for nothing until it has settled its clock.


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


HTTP = httpx2.Client(trust_env=False, timeout=30)


def stream(url, key, body, headers, events=None):
    """Reads that many events and hangs up. Returns the request id, the last event id and the tokens."""
    headers = headers | {"Authorization": f"Bearer {key}", "X-Deadline-Ms": str(DEADLINE_MS)}
    event_id, tokens = None, []
    with HTTP.stream("POST", f"{url}/v1/completions", json=body, headers=headers) as response:
        response.raise_for_status()
        for line in response.iter_lines():
            if line.startswith("id:"):
                event_id = line[3:].strip()
            elif line.startswith("data: {") and (choices := json.loads(line[5:]).get("choices")):
                tokens += choices[0].get("token_ids") or ()
                if events and tokens and (events := events - 1) == 0:
                    break
        return response.headers["X-Request-Id"], event_id, tokens


def send(cluster, keys, number, tenant, story):
    first, second = (cluster.urls[(number + step) % len(cluster.urls)] for step in (0, 1))
    length = {"completed": 12, "resumed": 60}.get(story.removesuffix(" resumable"), 20_000)
    body = {"model": "lanternfall", "prompt": list(range(1000, 1300 + 40 * number)), "max_tokens": length}
    body |= {"stream": True, "ignore_eos": True, "return_token_ids": True}
    headers = {"X-Resumable": "1"} if story.endswith("resumable") else {}
    events = None if story.startswith(("completed", "failed")) else 2
    request_id, event_id, tokens = stream(first, keys[tenant], body, headers, events)
    if story.startswith("resumed"):
        tokens += stream(second, keys[tenant], body, {"Last-Event-ID": event_id})[2]
    return {"id": request_id, "tenant": tenant, "story": story, "received_tokens": len(tokens)}


def look_up(cluster, keys, requests, label):
    for request in requests:
        headers = {"Authorization": f"Bearer {keys[request['tenant']]}"}
        response = HTTP.get(f"{cluster.urls[0]}/v1/requests/{request['id']}", headers=headers)
        request[label] = response.json() if response.is_success else None
        answer = request[label] or {}
        print(label, request["story"], response.status_code, answer.get("status"), answer.get("final"))


def run(cluster, is_killed):
    cluster.start()
    cluster.publish("search", "revoked")
    cluster.publish("search")
    keys = KEYS | {"default": cluster.cluster_key()}
    if cluster.has_tenant_commands:
        cluster.edit_tenants()
        keys |= KEYS_BY_COMMAND
    stories = ["completed", "cancelled", "failed"]
    stories += [f"{story} resumable" for story in (*stories, "resumed")]
    plan = [(tenant, story) for tenant in ("default", "search") for story in stories]
    requests = [send(cluster, keys, n, *each) for n, each in enumerate([*plan, ("batch", "completed")])]
    time.sleep(SETTLED_S)
    look_up(cluster, keys, requests, "before")
    late = [story for story in stories if not story.startswith("failed")]
    # Nobody looks these up, so the store has their records and no final record.
    requests += [send(cluster, keys, n, "search", story) for n, story in enumerate(late)]
    if is_killed:
        time.sleep(2)
        for pid in cluster.store_pids:  # The next records reach only the schedulers' own logs.
            os.kill(pid, signal.SIGSTOP)
        requests += [send(cluster, keys, n, "default", story) for n, story in enumerate(late)]
        time.sleep(1.5)
        cluster.kill()
    else:
        time.sleep(SETTLED_S)
        if cluster.has_tenant_commands:
            cluster.command("store", "backup", str(cluster.state.with_name("backup")))
        cluster.stop()
    return keys, requests


def pack(folder, target):
    def anonymous(entry):
        entry.uid = entry.gid = 0
        entry.uname = entry.gname = ""
        return None if Path(entry.name).name in LEFT_OUT else entry

    for path in folder.glob("state/**/nats.conf"):
        path.write_text(path.read_text().replace(str(folder), "."))
    with tarfile.open(target, "w:xz") as archive:
        for name in ("expected.json", "state", "backup"):
            if (folder / name).exists():
                archive.add(folder / name, name, filter=anonymous)
    with tarfile.open(target) as archive:
        contents = (archive.extractfile(each).read() for each in archive if each.isfile())
        assert not any(str(folder.parent).encode() + b"/" in each for each in contents)


def freeze(program, release, kind):
    make = Bare if kind.startswith("bare") else UnderUp
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name).resolve()
        cluster, again = make(program, folder / "state"), make(program, folder / "again")
        try:
            keys, requests = run(cluster, kind.endswith("killed"))
            shutil.copytree(cluster.state, again.state)
            again.start()
            time.sleep(SETTLED_S)
            look_up(again, keys, requests, "after")
        finally:
            for each in (cluster, again):
                with suppress(psutil.NoSuchProcess):
                    each.kill()
        (folder / "expected.json").write_text(json.dumps({"keys": keys, "requests": requests}, indent=1))
        pack(folder, Path(__file__).with_name("frozen") / f"{release}-{kind}.tar.xz")


if __name__ == "__main__":
    for kind in sys.argv[3:] or ("up-stopped", "up-killed", "bare-killed"):
        freeze(str(Path(sys.argv[1]).absolute()), sys.argv[2], kind)
