"""Three server processes of either system, on the loopback interface."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[2]
VIEWSTAMP = CHECKOUT / "bin/viewstamp"
NODE_NAMES = ("n0", "n1", "n2")


def run_command(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


@contextlib.contextmanager
def start_process(*command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


class Cluster(contextlib.ExitStack):
    def __init__(self, base_port):
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.addresses = {name: f"127.0.0.1:{base_port + index}" for index, name in enumerate(NODE_NAMES)}
        self.processes = {}

    def start_server(self, name, *command):
        log = self.enter_context(open(self.directory / f"{name}.log", "a"))
        self.processes[name] = self.enter_context(start_process(*command, stdout=log, stderr=log))

    def get_cpu_seconds(self):
        stats = [Path(f"/proc/{process.pid}/stat").read_text().split() for process in self.processes.values()]
        return sum(int(fields[13]) + int(fields[14]) for fields in stats) / os.sysconf("SC_CLK_TCK")


class ViewstampCluster(Cluster):
    def __init__(self, base_port, *, uses_tls):
        super().__init__(base_port)
        self.uses_tls = uses_tls
        self.endpoints = ",".join(self.addresses.values())
        self.client_variables = {"VIEWSTAMP_ENDPOINTS": self.endpoints}
        self._runtime_directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))

    def start(self):
        if self.uses_tls:
            node_options = [f"--node={name}" for name in NODE_NAMES]
            run_command(VIEWSTAMP, "certificates", self.directory, "--client=admin", *node_options)
            (self.directory / "access.toml").write_text('[clients.admin]\nadmin = ["*"]\n')
            self.client_variables |= {
                "VIEWSTAMP_TLS_CA": f"{self.directory}/ca.crt",
                "VIEWSTAMP_TLS_CERTIFICATE": f"{self.directory}/client-admin.crt",
                "VIEWSTAMP_TLS_KEY": f"{self.directory}/client-admin.key",
            }
        for name in NODE_NAMES:
            self.start_node(name)
        self.run_cli("init")

    def start_node(self, name):
        options = {
            "name": name,
            "listen": self.addresses[name],
            "seeds": self.endpoints,
            "data-directory": self.directory / name,
            "runtime-directory": self._runtime_directory / name,
        }
        if self.uses_tls:
            options |= {
                "tls-ca": self.directory / "ca.crt",
                "tls-certificate": self.directory / f"node-{name}.crt",
                "tls-key": self.directory / f"node-{name}.key",
                "access-file": self.directory / "access.toml",
            }
        self.start_server(name, VIEWSTAMP, "server", *(f"--{key}={value}" for key, value in options.items()))

    def run_cli(self, *arguments):
        return json.loads(run_command(VIEWSTAMP, *arguments, "--json", env=os.environ | self.client_variables))

    def wait_for_primary(self):
        """Returns the name of the primary of the namespace "default", once all its members are healthy."""
        for _ in range(120):
            status = self.run_cli("status", "--namespace=default")
            (namespace,) = status["namespaces"]
            if namespace["serving"] and all(member["status"] == "normal" for member in namespace["members"]):
                return namespace["primary"]
            time.sleep(0.5)
        raise TimeoutError(f"the namespace is not healthy: {status}")


class EtcdCluster(Cluster):
    def __init__(self, base_port):
        super().__init__(base_port)
        self._peer_urls = {name: f"http://127.0.0.1:{base_port + 3 + index}" for index, name in enumerate(NODE_NAMES)}

    def start(self):
        for name, address in self.addresses.items():
            options = {
                "name": name,
                "data-dir": self.directory / name,
                "listen-client-urls": f"http://{address}",
                "advertise-client-urls": f"http://{address}",
                "listen-peer-urls": self._peer_urls[name],
                "initial-advertise-peer-urls": self._peer_urls[name],
                "initial-cluster": ",".join(f"{member}={url}" for member, url in self._peer_urls.items()),
                # The default of 2 GiB would refuse the puts of large values within a run.
                "quota-backend-bytes": 8 << 30,
            }
            self.start_server(name, "etcd", *(f"--{key}={value}" for key, value in options.items()))

    def wait_for_primary(self):
        for _ in range(120):
            for name, address in self.addresses.items():
                with contextlib.suppress(subprocess.CalledProcessError):
                    output = run_command("etcdctl", "--endpoints", address, "endpoint", "status", "--write-out=json")
                    status = json.loads(output)[0]["Status"]
                    if status.get("leader") == status["header"]["member_id"]:
                        return name
            time.sleep(0.5)
        raise TimeoutError("etcd has no leader")
