# Runs a command, and exits with its exit code once all its descendants have ended. This process is a child subreaper,
# so each of them remains its descendant, also after the JVM has died.
#
# Arguments: the pid of the JVM, and the command. Follows token.sh.
trap : HUP INT QUIT ABRT USR1 USR2 PIPE ALRM TERM XCPU XFSZ VTALRM PROF IO PWR {34..64}
if ((PPID != $1)); then
  viewstamp_write_token
  exit 1
fi
shift
for VIEWSTAMP_VARIABLE in "${!VIEWSTAMP_SAVED_@}"; do
  export "${VIEWSTAMP_VARIABLE#VIEWSTAMP_SAVED_}=${!VIEWSTAMP_VARIABLE}"
  unset "$VIEWSTAMP_VARIABLE"
done
# The JVM that became this shell has left files open.
for VIEWSTAMP_DESCRIPTOR in /proc/$$/fd/*; do
  VIEWSTAMP_DESCRIPTOR=${VIEWSTAMP_DESCRIPTOR##*/}
  ((VIEWSTAMP_DESCRIPTOR <= 2)) || exec {VIEWSTAMP_DESCRIPTOR}>&-
done

# bash reports on standard error that a signal has ended a child.
exec 3>&2 2>/dev/null
(exec "$@" 2>&3 3>&-)
exit_code=$?

# The JVM reads the exit code from the process name, and ends the remaining descendants.
printf 'exit_code=%d' "$exit_code" >/proc/$$/comm
# A scan of /proc would miss a child that forks and exits meanwhile. This list is never empty in between.
for ((VIEWSTAMP_ROUND = 0; ; VIEWSTAMP_ROUND++)); do
  # Only the end of a list that could be opened proves that it is empty.
  status=unreadable
  {
    read -r -d " " _
    status=$?
  } </proc/$$/task/$$/children
  [[ $status != 1 && $status != unreadable ]] || break
  if ((VIEWSTAMP_ROUND < 50)); then sleep 0.002; else sleep 0.01; fi
done
[[ $status != 1 ]] || viewstamp_write_token
exit "$exit_code"
