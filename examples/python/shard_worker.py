"""A worker that runs under `viewstamp shards join`. See ../README.md."""

import json
import sys
import threading

STEP_INTERVAL_SECONDS = 0.5


def log_line(line):
    """Standard output carries the answers, so the log goes to standard error."""
    sys.stderr.write(line + "\n")


def process_shard(shard, token, stop_event):
    """Replace this with real work. Pass the token to every other system that the work changes."""
    while not stop_event.is_set():
        log_line(f"working shard={shard} token={token}")
        stop_event.wait(STEP_INTERVAL_SECONDS)


def main():
    tasks_by_shard = {}
    # The input ends after the last shard has been released.
    for line in sys.stdin:
        message = json.loads(line)
        if message["event"] == "acquired":
            shard, token = message["shard"], message["token"]
            log_line(f"acquired shard={shard} token={token}")
            stop_event = threading.Event()
            thread = threading.Thread(
                target=process_shard, args=(shard, token, stop_event), daemon=True
            )
            tasks_by_shard[shard] = (thread, stop_event)
            thread.start()
        elif message["event"] == "release":
            shard = message["shard"]
            thread, stop_event = tasks_by_shard.pop(shard)
            stop_event.set()
            # The answer lets the shard move, so the work must have stopped first.
            thread.join()
            log_line(f"released shard={shard} reason={message['reason']}")
            print(json.dumps({"event": "released", "shard": shard}), flush=True)


if __name__ == "__main__":
    main()
