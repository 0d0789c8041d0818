# Kills a command's processes when standard input ends, or when the latest deadline on it passes.
# A deadline is one line: a value of /proc/uptime in centiseconds, and a semicolon.
#
# Arguments: the command's session id, the soft RLIMIT_LOCKS that marks its processes, and the pid of reaper.sh.
# A service manager sends its stop signal to every process, and may use any signal. 17 is SIGCHLD.
trap '' {1..16} {18..64}
session_id=$1 marker=$2 reaper_pid=$3
stopped=()

stop_children() {
  local list children child
  for list in /proc/"$1"/task/*/children; do
    children=()
    read -r -a children <"$list"
    for child in "${children[@]}"; do
      stop_tree "$child"
    done
  done
}

# A stopped process cannot fork, and its children keep their parent.
stop_tree() {
  (($1 != $$)) && [[ -z ${stopped[$1]:-} ]] || return
  kill -STOP "$1" && stopped[$1]=$1
  stop_children "$1"
}

# stop_matching FILE PATTERN stops the tree of each process whose /proc/PID/FILE matches.
stop_matching() {
  local file
  for file in $(LC_ALL=C grep -lsE "$2" /proc/[0-9]*/"$1"); do
    stop_tree "${file//[^0-9]/}"
  done
}

IFS=';' read -r deadline _
buffer=
while read -r uptime _ </proc/uptime; do
  remaining=$((deadline - 10#${uptime/./}))
  ((remaining > 0)) || break
  # The timeout of read does not count a suspension of the host, so it is at most 50 ms.
  # It can interrupt a line, even after the line's last character.
  input=
  read -r -t "0.0$((remaining < 5 ? remaining : 5))" input || (($? > 128)) || break
  buffer+=$input
  [[ $buffer != *';' ]] || deadline=${buffer%;} buffer=
done

kill -STOP -- "-$session_id"
# The scans of /proc below are slow. If the JVM has died long before the deadline, a living reaper's descendants are
# killed first, so that it can tell the agent at once.
if ((remaining > 50)); then
  stop_children "$reaper_pid"
  kill -KILL "${stopped[@]}"
  stopped=()
  for _ in {1..10}; do
    kill -CONT "$reaper_pid" || break
    sleep 0.01
  done
fi

stop_tree "$reaper_pid"
previous_count=-1
while ((${#stopped[@]} > previous_count)); do
  previous_count=${#stopped[@]}
  # A process that exits during the scan passes its children to the reaper, and a fork can overlap SIGSTOP.
  for pid in "${stopped[@]}"; do
    stop_children "$pid"
  done
  stop_matching limits "^Max file locks +$marker "
  stop_matching stat "\) . [0-9]+ [0-9]+ $session_id [^)]*$"
done
unset "stopped[$reaper_pid]"
kill -KILL -- "-$session_id" "${stopped[@]}"
# The reaper exits by itself once it has no descendant.
kill -CONT "$reaper_pid"
