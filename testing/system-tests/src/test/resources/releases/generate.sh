#!/usr/bin/env bash
# Usage: generate.sh CHECKOUT FEATURE_LEVEL BASE_PORT
#
# Writes the fixtures of the release in CHECKOUT with that release's own programs. Needs etcdctl and JDK 25 on PATH.
# Run it once per release: regenerated fixtures would hide the changes that they exist to detect.
set -euo pipefail
checkout=$(readlink -f "$1") feature_level=$2 port=$3
releases=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
viewstamp=$checkout/bin/viewstamp
output=$releases/$("$viewstamp" --version | cut -d ' ' -f 2)
[[ ! -e $output/node.zip ]] || { echo "$output/node.zip exists" >&2 && exit 1; }
mkdir -p "$output"
scratch=$(mktemp -d)
pids=()
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; rm -rf "$scratch"' EXIT
export VIEWSTAMP_ENDPOINTS=127.0.0.1:$port ETCDCTL_ENDPOINTS=127.0.0.1:$((port + 2))

class_path=$scratch/classes:$(find "$checkout"/.build/*/cli -name '*.jar' | paste -sd :)
javac -proc:none -cp "$class_path" -d "$scratch/classes" \
  "$releases"/../../java/io/viewstamp/testkit/release/{LogReplay,RandomLogWriter,RandomShardPlans,GrantHolder}.java

run_class() {
  java -cp "$class_path" "@$(find "$checkout"/.build/*/common.options | head -1)" "io.viewstamp.testkit.release.$1" "${@:2}"
}

# Leaves keys, leases, etcd locks and elections, a native election and a shard set whose names start with $1.
write_state() {
  local lease
  "$viewstamp" put "$1/plain" first
  "$viewstamp" cas "$1/plain" second --expected-revision "$("$viewstamp" put "$1/plain" overwritten)"
  "$viewstamp" put "$1/deleted" value
  "$viewstamp" delete "$1/deleted"
  printf 'value("%s/plain") = "second"\n\nput %s/then yes\nget %s/plain\n\nput %s/else no\n\n' "$1" "$1" "$1" "$1" | etcdctl txn
  printf 'version("%s/plain") = "1"\n\nput %s/never no\n\ndel %s/then\nput %s/else yes\n\n' "$1" "$1" "$1" "$1" | etcdctl txn
  lease=$(etcdctl lease grant 3600 | cut -d ' ' -f 2)
  etcdctl put "$1/leased" value --lease "$lease"
  lease=$(etcdctl lease grant 600 | cut -d ' ' -f 2)
  etcdctl put "$1/revoked" value --lease "$lease"
  etcdctl lease revoke "$lease"
  etcdctl put "$1/expired" value --lease "$(etcdctl lease grant 2 | cut -d ' ' -f 2)"
  etcdctl lock "$1/released-lock" true
  for _ in holder waiter; do
    etcdctl lock --ttl 900 "$1/lock" &
    pids+=($!)
  done
  etcdctl elect "$1/election" candidate &
  pids+=($!)
  run_class GrantHolder "$VIEWSTAMP_ENDPOINTS" "$1"
}

"$viewstamp" dev --nodes 1 --data-directory "$scratch/data" --base-port "$port" --http-base-port $((port + 1)) \
  --etcd-base-port $((port + 2)) &
pids+=($!)
until "$viewstamp" put ready yes; do sleep 1; done
"$viewstamp" backup --follow "$scratch/continuous" &
follower=$!
pids+=("$follower")
write_state checkpointed
# More than 1 MiB of log causes a checkpoint.
head -c 600000 /dev/zero >"$scratch/filler"
for _ in 1 2 3; do "$viewstamp" put filler --value-file "$scratch/filler"; done
earlier_revision=$("$viewstamp" delete filler)
# The follower must read the changes before their compaction.
sleep 3
etcdctl compact "$earlier_revision"
sleep 3
write_state logged
"$viewstamp" namespace set-quota default --quota-bytes 123456789
"$viewstamp" shards configure logged-routes --max-moves 7
"$viewstamp" backup "$output/node.backup"
"$viewstamp" restore "$output/node.backup" -n restored
"$viewstamp" namespace create deleted
"$viewstamp" namespace delete deleted --yes
sleep 3

queries=("list --json" "list --json -n restored")
for prefix in checkpointed logged; do
  queries+=("leader $prefix-billing" "leader $prefix-routes/"{0..3})
done
for query in "${queries[@]}"; do
  echo "\$ $query"
  read -ra arguments <<<"$query"
  "$viewstamp" "${arguments[@]}"
done >"$output/queries.txt"
kill -KILL "$follower"
"$viewstamp" restore "$scratch/continuous" -n latest
"$viewstamp" restore "$scratch/continuous" -n earlier --at-revision "$earlier_revision"
{
  echo "$earlier_revision"
  "$viewstamp" list --json -n earlier
  "$viewstamp" list --json -n latest
} >"$output/continuous.txt"
kill -KILL "${pids[@]}" || true
wait || true

jar --create --no-manifest --file "$output/continuous.zip" -C "$scratch/continuous" default.history
jar --create --no-manifest --file "$output/node.zip" -C "$scratch/data" n1
run_class LogReplay "$scratch/data/n1" >"$output/node.checksums"
run_class RandomLogWriter "$output/random-logs.gz" "$feature_level"
run_class LogReplay "$output/random-logs.gz" >"$output/random-logs.checksums"
