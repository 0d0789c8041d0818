"""Measures the rates, the failover and the memory of the Go, Node and Python clients. Start it with ./run."""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from clusters import CHECKOUT, EtcdCluster, ViewstampCluster, run_command, start_process
from failover import WINDOW_SECONDS, AdapterLoad

SOURCE_DIRECTORY = Path(__file__).resolve().parent
LANGUAGES = ("go", "node", "python")
# Debian's interpreter has python-etcd3, so both Python clients run on it.
SYSTEM_PYTHON = "/usr/bin/python3"
TOOLS_PYTHON = CHECKOUT / ".build/tools/python/bin/python"
JAVA_ADAPTER = "io.viewstamp.testkit.conformance.adapter.JavaAdapter"
SERVER_WARM_UP_SECONDS = 3
FAILOVER_WARM_UP_SECONDS = 20
SETTLING_SECONDS = 3


def run_rate_program(options, language, system, cluster, value_bytes, seconds):
    """Returns the calls per second and the client's CPU microseconds per call, by operation."""
    command = {
        "go": [options.programs / f"rate-{system}"],
        "node": [options.programs / "node", options.programs / "rate.mjs", system],
        "python": [SYSTEM_PYTHON, SOURCE_DIRECTORY / "rate.py", system],
    }[language]
    output = run_command(*command, cluster.addresses[cluster.wait_for_primary()], str(value_bytes), str(seconds))
    return {name: (float(rate), float(micros)) for name, rate, micros in map(str.split, output.splitlines())}


def measure_rates(options):
    with ViewstampCluster(options.base_port, uses_tls=False) as viewstamp, EtcdCluster(options.base_port + 10) as etcd:
        clusters = {"viewstamp": viewstamp, "etcd": etcd}
        for cluster in clusters.values():
            cluster.start()
        for value_bytes in options.value_bytes:
            run_rate_program(options, "go", "viewstamp", viewstamp, value_bytes, SERVER_WARM_UP_SECONDS)
            for language in options.languages:
                own, peer = (
                    run_rate_program(options, language, system, cluster, value_bytes, options.seconds)
                    for system, cluster in clusters.items()
                )
                for name, (rate, micros) in own.items():
                    peer_rate, peer_micros = peer[name]
                    print(
                        f"{language} {name} {value_bytes} B: {rate:.0f}/s at {micros:.0f} us,",
                        f"etcd {peer_rate:.0f}/s at {peer_micros:.0f} us, ratio {rate / peer_rate:.2f}",
                    )


def start_loads(options, cluster, stack):
    commands = {"java": [options.java, "-Xmx1g", "-cp", options.class_path, JAVA_ADAPTER]}
    commands |= {language: [CHECKOUT / "clients" / language / "conformance/adapter"] for language in options.languages}
    loads = {}
    for language, command in commands.items():
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        process = stack.enter_context(start_process(*command, text=True, **pipes))
        loads[language] = AdapterLoad(process, language, cluster.client_variables)
        stack.callback(loads[language].stop)
    return loads


def measure_failover(options):
    with ViewstampCluster(options.base_port, uses_tls=True) as cluster:
        cluster.start()
        loads = start_loads(options, cluster, cluster)
        # The Java client opens its standby connection within this time.
        time.sleep(FAILOVER_WARM_UP_SECONDS)
        for fault in (signal.SIGSTOP, signal.SIGKILL) * options.fault_pairs:
            primary = cluster.wait_for_primary()
            time.sleep(SETTLING_SECONDS)
            fault_time = time.monotonic()
            cluster.processes[primary].send_signal(fault)
            time.sleep(WINDOW_SECONDS + 1)
            figures = [f"{language} {load.compute_p99_millis(fault_time):.0f}" for language, load in loads.items()]
            print(f"p99 in ms after {fault.name}:", ", ".join(figures))
            if fault == signal.SIGKILL:
                cluster.processes[primary].wait()
                cluster.start_node(primary)
            else:
                cluster.processes[primary].send_signal(signal.SIGCONT)


def read_resident_megabytes(process):
    """Returns all resident memory, and its anonymous part. The rest is mapped from files, and shared between processes."""
    status = Path(f"/proc/{process.pid}/status").read_text()
    return [int(re.search(rf"{field}:\s*(\d+)", status)[1]) * 1024 / 1e6 for field in ("VmRSS", "RssAnon")]


def measure_memory(options):
    node, sleep_script = options.programs / "node", "import time; time.sleep(3600)"
    commands = {
        "go": ([options.programs / "idle"], [options.programs / "bare"]),
        "node": ([node, options.programs / "idle.mjs"], [node, "--eval", "setTimeout(() => {}, 3_600_000)"]),
        "python-debian": ([SYSTEM_PYTHON, SOURCE_DIRECTORY / "idle.py"], [SYSTEM_PYTHON, "-c", sleep_script]),
        "python-conda": ([TOOLS_PYTHON, SOURCE_DIRECTORY / "idle.py"], [TOOLS_PYTHON, "-c", sleep_script]),
    }
    # An installation has its bytecode, and the compiler's garbage would count otherwise.
    for python in (SYSTEM_PYTHON, TOOLS_PYTHON):
        run_command(python, "-m", "compileall", "-q", os.environ["PYTHONPATH"])
    with ViewstampCluster(options.base_port, uses_tls=True) as cluster:
        cluster.start()
        environment = os.environ | cluster.client_variables
        processes = {
            name: [cluster.enter_context(start_process(*command, env=environment)) for command in ([*idle, name], bare)]
            for name, (idle, bare) in commands.items()
        }
        time.sleep(options.idle_seconds)
        for name, pair in processes.items():
            # This fails unless the worker owns its last shard.
            cluster.run_cli("leader", f"{name}/5")
            (idle, idle_anonymous), (bare, bare_anonymous) = map(read_resident_megabytes, pair)
            print(f"{name}: {idle - bare:.1f} MB above {bare:.1f} MB, {idle_anonymous - bare_anonymous:.1f} MB anonymous")


def parse_options(parts):
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts)
    parser.add_argument("--languages", nargs="+", choices=LANGUAGES, default=LANGUAGES)
    parser.add_argument("--value-bytes", nargs="+", type=int, default=[100, 10_000])
    parser.add_argument("--seconds", type=float, default=2, help="the measured time of each rate")
    parser.add_argument("--fault-pairs", type=int, default=1, help="the number of pauses and of kills")
    parser.add_argument("--idle-seconds", type=float, default=60)
    parser.add_argument("--base-port", type=int, default=14400)
    for name in ("--programs", "--java", "--class-path"):
        parser.add_argument(name, type=Path, required=True, help=argparse.SUPPRESS)
    return parser.parse_args()


def main():
    parts = {"rates": measure_rates, "failover": measure_failover, "memory": measure_memory}
    options = parse_options(list(parts))
    os.environ["PYTHONPATH"] = str(CHECKOUT / "clients/python/src")
    with contextlib.suppress(KeyboardInterrupt):
        for name in options.parts:
            parts[name](options)


main()
