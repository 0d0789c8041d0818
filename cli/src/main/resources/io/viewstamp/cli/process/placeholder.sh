# Writes the token if the JVM ends, and with it standard input, before it has started a command. Follows token.sh.
# A service manager sends its stop signal to every process, and may use any signal. 17 is SIGCHLD.
trap '' {1..16} {18..64}
read -r _
viewstamp_write_token
