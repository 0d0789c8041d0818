package io.viewstamp.cli.process;

import java.util.List;

/** Runs its arguments as a child subreaper. A shell cannot set that attribute, but keeps it across an exec. */
final class SubreaperLauncher {
    private SubreaperLauncher() {}

    static void main(String[] command) {
        Libc.becomeSubreaper();
        Libc.replaceProcess(List.of(command));
    }
}
