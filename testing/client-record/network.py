"""One network namespace per host. The driver's own namespace routes between them, and drops packets for a partition."""

import os
import subprocess
import time

ROUTER_ADDRESS = "10.88.0.254"


def run_ip(commands, prefix=()):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    def __init__(self):
        interfaces = subprocess.check_output(["ip", "-oneline", "link", "show", "up"], text=True)
        if os.getpid() != 1 or interfaces:
            raise RuntimeError("the driver needs new pid and network namespaces; start it with the script run")
        self.addresses = {}
        self._holders = {}
        self._last_preference = 100
        run_ip(["link set lo up", f"address add {ROUTER_ADDRESS}/32 dev lo"])
        with open("/proc/sys/net/ipv4/ip_forward", "w") as setting:
            setting.write("1")

    def add_host(self, name):
        address = self.addresses[name] = f"10.88.0.{len(self.addresses) + 1}"
        holder = self._holders[name] = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.002)
        link = self._get_link_name(name)
        run_ip([f"link add {link} type veth peer name eth0 netns {holder.pid}", f"link set {link} up",
                f"route add {address}/32 dev {link} src {ROUTER_ADDRESS}"])
        run_ip(["link set lo up", "link set eth0 up", f"address add {address}/32 dev eth0",
                f"route add default via {ROUTER_ADDRESS} dev eth0 onlink"], self.get_command_prefix(name))

    def _get_link_name(self, host):
        return f"host{list(self.addresses).index(host)}"

    def get_command_prefix(self, host):
        return ["nsenter", f"--net=/proc/{self._holders[host].pid}/ns/net"]

    def drop_packets(self, links):
        """Drops the packets of each (source, target) in links, and returns the function that ends this."""
        self._last_preference += 1
        rules = [f"from {self.addresses[source]} to {self.addresses[target]} blackhole pref {self._last_preference}"
                 for source, target in set(links)]
        run_ip("rule add " + rule for rule in rules)
        return lambda: run_ip("rule del " + rule for rule in rules)

    def limit_rate(self, host, kilobits_per_second):
        """Limits what host receives, and returns the function that ends this."""
        queue = ["dev", self._get_link_name(host), "root"]
        subprocess.run(["tc", "qdisc", "add", *queue, "tbf", "rate", f"{kilobits_per_second}kbit", "burst", "16kb", "latency", "1s"], check=True)
        return lambda: subprocess.run(["tc", "qdisc", "del", *queue], check=True)

    def reset_connections(self, host):
        subprocess.run([*self.get_command_prefix(host), "ss", "--kill", "--tcp", "state", "established"], capture_output=True, check=True)
