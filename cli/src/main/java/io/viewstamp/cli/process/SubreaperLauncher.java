package io.viewstamp.cli.process;

import java.util.List;

/**
 * Takes DIRECTORY COMMAND..., and runs it as a child subreaper, which a shell can remain but not become. An empty DIRECTORY
 * keeps the working directory.
 */
final class SubreaperLauncher {
    private SubreaperLauncher() {}

    static void main(String[] arguments) {
        Libc.becomeSubreaper();
        if (!arguments[0].isEmpty()) {
            Libc.changeDirectory(arguments[0]);
        }
        Libc.replaceProcess(List.of(arguments).subList(1, arguments.length));
    }
}
