"""A worker that runs under `viewstamp shards join`. See ../README.md."""

import json
import sys
import threading

STEP_INTERVAL_SECONDS = 0.5

output_lock = threading.Lock()


def print_line(line):
    with output_lock:
        print(line, flush=True)


def process_shard(shard, token, stop_event):
    """Replace this with real work. Pass the token to every other system that the work changes."""
    while not stop_event.is_set():
        print_line(f"working shard={shard} token={token}")
        stop_event.wait(STEP_INTERVAL_SECONDS)


def main():
    tasks_by_shard = {}
    # The input ends after the last shard has been released.
    for line in sys.stdin:
        message = json.loads(line)
        if message["event"] == "acquired":
            shard, token = message["shard"], message["token"]
            print_line(f"acquired shard={shard} token={token}")
            stop_event = threading.Event()
            thread = threading.Thread(target=process_shard, args=(shard, token, stop_event), daemon=True)
            tasks_by_shard[shard] = (thread, stop_event)
            thread.start()
        elif message["event"] == "release":
            shard = message["shard"]
            thread, stop_event = tasks_by_shard.pop(shard)
            stop_event.set()
            # The answer lets the shard move, so the work must have stopped first.
            thread.join()
            print_line(f"released shard={shard} reason={message['reason']}")
            print_line(json.dumps({"event": "released", "shard": shard}))


if __name__ == "__main__":
    main()
