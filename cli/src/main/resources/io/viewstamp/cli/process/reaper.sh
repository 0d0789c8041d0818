# Runs a command, and exits with its exit code once all its descendants have ended. This process is a child subreaper,
# so each of them remains its descendant, also after the JVM has died.
#
# Arguments: the pid of the JVM, and the command.
trap : HUP INT QUIT ABRT USR1 USR2 PIPE ALRM TERM XCPU XFSZ VTALRM PROF IO PWR {34..64}
((PPID == $1)) || exit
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
while read -r -d " " _ </proc/$$/task/$$/children || (($? > 128)); do
  sleep 0.01
done
exit "$exit_code"
