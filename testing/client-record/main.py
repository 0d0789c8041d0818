"""Records all clients under faults, checks the record, and tests the checker with corrupted copies of it."""

import argparse
import asyncio
import gc
import os
import random
import sys
import tempfile

from checker import check_record, print_report
from history import load_record
from recorder import record_run
from self_test import run_self_test


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="seeds the random choices, but fixes no schedule")
    parser.add_argument("--duration", type=int, default=120, help="seconds of faults")
    parser.add_argument("--faults", default="nodes,network,workers,agents,admin", help="the kinds of fault")
    parser.add_argument("--fault-interval", type=float, default=4, help="mean seconds between two faults of a kind")
    parser.add_argument("--rate", type=float, default=25, help="key calls per second of each worker in each namespace")
    parser.add_argument("--max-burst", type=int, default=2000, help="calls that a worker starts at once")
    parser.add_argument("--burst-interval", type=float, default=60, help="mean seconds between a worker's bursts in a namespace")
    parser.add_argument("--heap-mb", type=int, default=1200, help="heap of each node")
    parser.add_argument("--event-loops", type=int, default=2, help="event loops of each node")
    parser.add_argument("--node-java-options", default="-XX:TieredStopAtLevel=1", help="the default leaves the cores to the load while nodes restart")
    parser.add_argument("--output-directory", help="gets the record and the logs; by default a temporary directory")
    parser.add_argument("--check-only", action="store_true", help="checks the record in --output-directory again")
    parser.add_argument("--self-test-rounds", type=int, default=1, help="how often each corruption is planted")
    return parser.parse_args()


def main():
    options = parse_options()
    options.output_directory = os.path.abspath(options.output_directory or tempfile.mkdtemp(prefix="client-record-"))
    os.makedirs(options.output_directory, exist_ok=True)
    print(f"output_directory={options.output_directory}", flush=True)
    random.seed(options.seed)
    if not options.check_only:
        asyncio.run(record_run(options))
    gc.disable()
    record = load_record(f"{options.output_directory}/record.jsonl")
    findings = check_record(record)
    is_valid = print_report(record, findings)
    is_checker_valid = run_self_test(record, findings, options.seed, options.self_test_rounds)
    print("PASSED" if is_valid and is_checker_valid else "FAILED")
    return 0 if is_valid and is_checker_valid else 1


if __name__ == "__main__":
    sys.exit(main())
