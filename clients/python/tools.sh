# Sets package_directory, root and tools_directory for the scripts of this directory.
package_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
root=${package_directory%/clients/python}
tools_directory=$root/.build/tools/python

require_tools() {
  [[ -x $tools_directory/bin/python ]] && return 0
  echo "the Python tools are not installed; run clients/python/install-tools" >&2
  exit 69
}
