package io.viewstamp.testsupport;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        expectFailure(
                invocation,
                method.getExecutable().getAnnotation(ExpectedFailure.class).value());
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(invocation, method, context);
    }

    static void expectFailure(Invocation<@Nullable Void> invocation, String bug) throws Throwable {
        try {
            invocation.proceed();
        } catch (AssertionError failure) {
            throw new TestAbortedException("expected failure: " + bug, failure);
        }
        throw new AssertionError("the test passed; remove @ExpectedFailure(\"" + bug + "\") and its known issue");
    }
}
