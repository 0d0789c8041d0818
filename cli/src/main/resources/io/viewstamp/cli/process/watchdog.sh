# Kills the process group $1 and the descendants of its leader when standard input ends, or when the
# latest deadline on it passes. A deadline is one line: a value of /proc/uptime in centiseconds.

kill_descendants() {
  local list children child
  for list in /proc/"$1"/task/*/children; do
    children=()
    read -r -a children <"$list"
    for child in "${children[@]}"; do
      kill -STOP "$child"
      kill_descendants "$child"
      kill -KILL "$child"
    done
  done
}

read -r deadline
while [[ -n $deadline ]]; do
  read -r uptime _ </proc/uptime
  remaining=$((deadline - 10#${uptime/./}))
  ((remaining > 0)) || break
  printf -v timeout '%d.%02d' $((remaining / 100)) $((remaining % 100))
  read -r -t "$timeout" deadline || break
done

kill -STOP -- "-$1"
kill_descendants "$1"
kill -KILL -- "-$1"
