# Defines the function that tells the agent that none of the supervisor's commands runs. See TreeToken.
export -n VIEWSTAMP_TREE_TOKEN VIEWSTAMP_TOKEN_PIPE

# Never blocks, also without an agent or with a full FIFO. The first line feed ends another writer's partial line.
viewstamp_write_token() {
  [[ -n $VIEWSTAMP_TREE_TOKEN && -p $VIEWSTAMP_TOKEN_PIPE ]] || return 0
  # The watchdog and the JVM kill every child of the reaper, and so may kill dd.
  until dd "of=$VIEWSTAMP_TOKEN_PIPE" oflag=nonblock conv=nocreat,notrunc <<<$'\n'"$VIEWSTAMP_TREE_TOKEN" 2>/dev/null; do
    (($? > 128)) || break
  done
}
