# Locates JDK 25. Sourced by the launchers and by .ci/run.

readonly JDK_VERSION=25
# Where .ci/run installs a JDK on a machine that has none.
readonly CONDA_JDK_PREFIX="${XDG_CACHE_HOME:-${HOME:-/tmp}/.cache}/viewstamp/jdk-$JDK_VERSION"

# Reads the release file instead of starting a JVM, which would double the start-up time of a command.
is_required_jdk() {
  local line
  [[ -x $1/bin/javac && -r $1/release ]] || return 1
  while IFS= read -r line; do
    [[ $line == JAVA_VERSION=\"$JDK_VERSION[.\"-]* ]] && return 0
  done <"$1/release"
  return 1
}

# Exports JAVA_HOME, or returns 1.
find_jdk() {
  local candidate java_on_path home=${HOME:-/nonexistent}
  if is_required_jdk "${JAVA_HOME:-/nonexistent}"; then
    export JAVA_HOME
    return 0
  fi
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || java_on_path=/nonexistent
  for candidate in "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "$home"/.sdkman/candidates/java/* "$home"/.jdks/* "$CONDA_JDK_PREFIX/lib/jvm"; do
    if is_required_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk && return 0
  echo "viewstamp: found no JDK $JDK_VERSION in JAVA_HOME, PATH or /usr/lib/jvm." \
    "Install one (https://adoptium.net, or the package openjdk-$JDK_VERSION-jdk) and set JAVA_HOME." >&2
  exit 2
}
