package io.viewstamp.cli.process;

import java.lang.reflect.Proxy;

/** Signals, with their numbers on Linux for x86-64 and AArch64. */
public enum Signal {
    HUP(1),
    INT(2),
    FPE(8),
    KILL(9),
    USR1(10),
    TERM(15),
    CONT(18),
    STOP(19);

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    /** Returns the exit code by which a shell reports that this signal ended a process. */
    public int getExitCode() {
        return 128 + number;
    }

    /** Returns false if the process does not exist. */
    public boolean sendToProcess(long pid) {
        return Libc.kill(checkPid(pid), number);
    }

    /** Returns false if the process group does not exist. */
    public boolean sendToGroup(long groupId) {
        return Libc.kill(-checkPid(groupId), number);
    }

    /** Replaces the JVM's reaction to this signal. The handler runs on a new daemon thread. */
    public void setHandler(Runnable handler) {
        // sun.misc.Signal is a supported API, but a direct reference is a javac warning that cannot be suppressed.
        try {
            Class<?> signalType = Class.forName("sun.misc.Signal");
            Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
            Object proxy = Proxy.newProxyInstance(
                    Signal.class.getClassLoader(), new Class<?>[] {handlerType}, (_, method, arguments) -> {
                        if (method.getDeclaringClass() == Object.class) {
                            return method.invoke(handler, arguments);
                        }
                        handler.run();
                        return null;
                    });
            Object signal = signalType.getConstructor(String.class).newInstance(name());
            signalType.getMethod("handle", signalType, handlerType).invoke(null, signal, proxy);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot install a handler for SIG" + this, e);
        }
    }

    /** To kill(2), 0 and 1 (negated) mean the caller's group and every process. */
    private static int checkPid(long pid) {
        if (pid <= 1) {
            throw new IllegalArgumentException("pid=" + pid + " must exceed 1");
        }
        return Math.toIntExact(pid);
    }
}
